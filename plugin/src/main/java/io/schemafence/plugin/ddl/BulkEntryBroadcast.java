package io.schemafence.plugin.ddl;

import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.schema.BulkEntry;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.io.IVersionedSerializer;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.tcm.log.LocalLog;
import org.apache.cassandra.tcm.log.LogState;
import org.apache.cassandra.tcm.serialization.MessageSerializers;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Sends a committed bulk entry to the other nodes in Cassandra's own replication message. Cassandra would serialize the whole
 * metadata for each node, and drop the messages that exceed its send queue. A node that misses the message fetches the entry
 * when gossip tells it of the epoch. That message is not compressed, so the manager passes a large entry on instead.
 * See journal/schema-creation-at-scale.md.
 */
final class BulkEntryBroadcast {
    /** The messages take at most this fraction of the send queue that all of the node's traffic shares. */
    private static final int QUEUE_CAPACITY_DIVISOR = 4;

    /** About 250 tables. Sending 9,000 to 119 nodes took a node with two cores 25 s, and they compress over 30 times. */
    private static final int MAX_BROADCAST_ENTRY_BYTES = 256 << 10;

    /** The longest wait for space in the queue, for each node. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final Field SERIALIZER_FIELD = FBUtilities.getProtectedField(Message.class, "payloadSerializer");

    private BulkEntryBroadcast() {}

    /**
     * Sends {@code entry} to the live nodes of {@code metadata}, first to the CMS members, which other clients' commits need. If it
     * is large, only they get it, and this returns it for the others.
     */
    static Optional<BulkEntry> sendEntry(ClusterMetadata metadata, Entry entry) throws InterruptedException {
        List<InetAddressAndPort> peers = metadata.directory.peerIds().stream()
                .filter(id -> metadata.directory.version(id).isUpgraded())
                .map(metadata.directory::endpoint)
                .filter(peer -> !peer.equals(FBUtilities.getBroadcastAddressAndPort()) && ClusterMembers.isAlive(peer))
                .sorted(Comparator.comparing(peer -> !metadata.fullCMSMembers().contains(peer)))
                .toList();
        if (peers.isEmpty()) {
            return Optional.empty();
        }
        LogState payload = LogState.of(entry);
        SerializedPayload serializer = serializePayload(payload);
        List<InetAddressAndPort> recipients = peers.stream()
                .filter(peer -> serializer.bytes.length <= MAX_BROADCAST_ENTRY_BYTES
                        || metadata.fullCMSMembers().contains(peer))
                .toList();
        for (InetAddressAndPort peer : recipients) {
            awaitQueueSpace();
            Message<LogState> message = Message.out(Verb.TCM_REPLICATION, payload);
            try {
                SERIALIZER_FIELD.set(message, serializer);
            } catch (IllegalAccessException e) {
                throw new LinkageError("The field payloadSerializer of a Message cannot be set", e);
            }
            MessagingService.instance().send(message, peer);
        }
        return recipients.size() == peers.size()
                ? Optional.empty()
                : Optional.of(BulkEntry.newBuilder()
                        .setEpoch(entry.epoch.getEpoch())
                        .setMetadataIdentifier(metadata.metadataIdentifier)
                        .setCompressedLogState(compressBytes(serializer.bytes))
                        .build());
    }

    /** Does what Cassandra does with a replication message, unless the node has the entry already. */
    static void appendEntry(BulkEntry entry) throws IOException {
        ClusterMetadata metadata = ClusterMetadata.current();
        if (entry.getMetadataIdentifier() != metadata.metadataIdentifier) {
            throw new IllegalArgumentException("The entry has the metadata_identifier " + entry.getMetadataIdentifier()
                    + ", but this node's cluster has " + metadata.metadataIdentifier);
        }
        LocalLog log = ClusterMetadataService.instance().log();
        if (metadata.epoch.getEpoch() >= entry.getEpoch()
                || log.highestPending()
                        .filter(pending -> pending.getEpoch() == entry.getEpoch())
                        .isPresent()) {
            return;
        }
        // Inflating to the end verifies the checksum.
        try (InputStream input =
                new InflaterInputStream(entry.getCompressedLogState().newInput())) {
            log.append(MessageSerializers.logStateSerializer()
                    .deserialize(new DataInputBuffer(input.readAllBytes()), MessagingService.current_version));
        }
    }

    private static ByteString compressBytes(byte[] bytes) {
        ByteString.Output compressed = ByteString.newOutput();
        try (OutputStream output = new DeflaterOutputStream(compressed)) {
            output.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteString();
    }

    private static SerializedPayload serializePayload(LogState payload) {
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            // The encoding depends on the cluster's metadata version, and not on the messaging version.
            MessageSerializers.logStateSerializer().serialize(payload, output, MessagingService.current_version);
            return new SerializedPayload(output.toByteArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void awaitQueueSpace() throws InterruptedException {
        long limit = DatabaseDescriptor.getInternodeApplicationSendQueueReserveGlobalCapacityInBytes()
                / QUEUE_CAPACITY_DIVISOR;
        long startNanos = System.nanoTime();
        while (sumQueuedBytes() > limit && System.nanoTime() - startNanos < QUEUE_TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }

    private static long sumQueuedBytes() {
        return MessagingService.instance().channelManagers.values().stream()
                .mapToLong(connections -> connections.large.pendingBytes())
                .sum();
    }

    /** Writes the same bytes for each message that has it as its serializer. */
    private static final class SerializedPayload implements IVersionedSerializer<LogState> {
        private final byte[] bytes;

        SerializedPayload(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public void serialize(LogState payload, DataOutputPlus output, int version) throws IOException {
            output.write(bytes);
        }

        @Override
        public long serializedSize(LogState payload, int version) {
            return bytes.length;
        }

        @Override
        public LogState deserialize(DataInputPlus input, int version) {
            throw new UnsupportedOperationException("The receiver uses Cassandra's serializer");
        }
    }
}
