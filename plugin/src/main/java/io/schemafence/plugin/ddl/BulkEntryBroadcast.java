package io.schemafence.plugin.ddl;

import io.schemafence.plugin.node.ClusterMembers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.io.IVersionedSerializer;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.log.Entry;
import org.apache.cassandra.tcm.log.LogState;
import org.apache.cassandra.tcm.serialization.MessageSerializers;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Sends a committed bulk entry to the other nodes in Cassandra's own replication message. Cassandra would serialize the whole
 * metadata for each node, and drop the messages that exceed its send queue. A node that misses the message fetches the entry
 * when gossip tells it of the epoch. See journal/schema-creation-at-scale.md.
 */
final class BulkEntryBroadcast {
    /** The messages take at most this fraction of the send queue that all of the node's traffic shares. */
    private static final int QUEUE_CAPACITY_DIVISOR = 4;

    /** The longest wait for space in the queue, for each node. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final Field SERIALIZER_FIELD = FBUtilities.getProtectedField(Message.class, "payloadSerializer");

    private BulkEntryBroadcast() {}

    /** Sends {@code entry} to the live nodes of {@code metadata}, first to the CMS members, which other clients' commits need. */
    static void sendEntry(ClusterMetadata metadata, Entry entry) throws InterruptedException {
        List<InetAddressAndPort> peers = metadata.directory.peerIds().stream()
                .filter(id -> metadata.directory.version(id).isUpgraded())
                .map(metadata.directory::endpoint)
                .filter(peer -> !peer.equals(FBUtilities.getBroadcastAddressAndPort()) && ClusterMembers.isAlive(peer))
                .sorted(Comparator.comparing(peer -> !metadata.fullCMSMembers().contains(peer)))
                .toList();
        if (peers.isEmpty()) {
            return;
        }
        LogState payload = LogState.of(entry);
        SerializedPayload serializer = serializePayload(payload);
        for (InetAddressAndPort peer : peers) {
            awaitQueueSpace();
            Message<LogState> message = Message.out(Verb.TCM_REPLICATION, payload);
            try {
                SERIALIZER_FIELD.set(message, serializer);
            } catch (IllegalAccessException e) {
                throw new LinkageError("The field payloadSerializer of a Message cannot be set", e);
            }
            MessagingService.instance().send(message, peer);
        }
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
