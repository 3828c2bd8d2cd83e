package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.memtable.MemtableImageHeader;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.HeaderConverter;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.ReadRolesRequest;
import io.schemafence.protocol.plugin.ReadRolesResponse;
import io.schemafence.protocol.plugin.TableImage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.DataRange;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.PartitionRangeReadCommand;
import org.apache.cassandra.db.ReadCommand;
import org.apache.cassandra.db.ReadResponse;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.filter.ColumnFilter;
import org.apache.cassandra.db.filter.DataLimits;
import org.apache.cassandra.db.filter.RowFilter;
import org.apache.cassandra.db.partitions.ImmutableBTreePartition;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.SerializationHelper;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.gms.EndpointState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ownership.ReplicaGroups;
import org.apache.cassandra.transport.Dispatcher;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.Clock;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.concurrent.Future;

/**
 * Reads another node's replica of system_auth into memtable images. It asks that replica alone, as a coordinator would,
 * so the result keeps its tombstones and causes no read repair.
 */
public final class PeerRoleReader {
    private static final Version VERSION = BigFormat.getInstance().getLatestVersion();
    private static final Duration HEARTBEAT_CHECK_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_HEARTBEAT_AGE = Duration.ofSeconds(5);

    private PeerRoleReader() {}

    /** Fails with {@code UNAVAILABLE} if Cassandra cannot read the ranges from that node. */
    public static ReadRolesResponse readRoles(ReadRolesRequest request) throws IOException, InterruptedException {
        ImmutableRangeSet<Long> ranges = TokenRanges.toRangeSet(request.getRangesList());
        InetAddressAndPort replica = findReplica(request, ranges);
        ReadRolesResponse.Builder response = ReadRolesResponse.newBuilder();
        for (TableMetadata table : getAuthKeyspace(ClusterMetadata.current()).tables) {
            List<ImmutableBTreePartition> partitions = new ArrayList<>();
            for (TokenRange range : TokenRanges.toRanges(ranges)) {
                partitions.addAll(readPartitions(replica, table, range));
            }
            if (!partitions.isEmpty()) {
                response.addImages(createImage(table, partitions));
            }
        }
        return response.build();
    }

    private static InetAddressAndPort findReplica(ReadRolesRequest request, ImmutableRangeSet<Long> ranges) {
        ClusterMetadata metadata = ClusterMetadata.current();
        ReplicaGroups groups = metadata.placement(getAuthKeyspace(metadata).params.replication).reads;
        return ClusterMembers.streamMemberIds(metadata)
                .filter(id -> ClusterMembers.getHostId(metadata, id).equals(request.getHostId()))
                .map(metadata.directory::endpoint)
                .filter(endpoint -> ClusterMembers.isAlive(endpoint)
                        && LocalReplica.findRanges(groups.endpoints.stream(), endpoint)
                                .enclosesAll(ranges))
                .findAny()
                .orElseThrow(() -> new PluginException(
                        CallStatus.Code.UNAVAILABLE,
                        "Node " + HostId.fromBytes(request.getHostId())
                                + " is down or no longer replicates its ranges of system_auth"));
    }

    private static KeyspaceMetadata getAuthKeyspace(ClusterMetadata metadata) {
        return metadata.schema.getKeyspaceMetadata(SchemaConstants.AUTH_KEYSPACE_NAME);
    }

    private static List<ImmutableBTreePartition> readPartitions(
            InetAddressAndPort replica, TableMetadata table, TokenRange range) throws InterruptedException {
        ReadCommand command = PartitionRangeReadCommand.create(
                table,
                FBUtilities.nowInSeconds(),
                ColumnFilter.all(table),
                RowFilter.none(),
                DataLimits.NONE,
                DataRange.forTokenRange(new Range<>(
                        new Murmur3Partitioner.LongToken(range.getStart()),
                        new Murmur3Partitioner.LongToken(range.getEnd()))));
        List<ImmutableBTreePartition> partitions = new ArrayList<>();
        try (UnfilteredPartitionIterator iterator = sendRead(replica, command).makeIterator(command)) {
            while (iterator.hasNext()) {
                try (UnfilteredRowIterator partition = iterator.next()) {
                    partitions.add(ImmutableBTreePartition.create(partition));
                }
            }
        } catch (ExecutionException e) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE,
                    "Cannot read " + table + " from node " + replica + ": " + e.getCause(),
                    e);
        }
        return partitions;
    }

    /**
     * A paused or killed node counts as alive for about 20 s, and the backup waits for this read. So it fails as soon as
     * the replica neither answers nor gossips.
     */
    public static ReadResponse sendRead(InetAddressAndPort replica, ReadCommand command)
            throws InterruptedException, ExecutionException {
        Future<Message<ReadResponse>> response = MessagingService.instance()
                .sendWithResult(command.createMessage(false, Dispatcher.RequestTime.forImmediateExecution()), replica);
        while (!response.await(HEARTBEAT_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
            EndpointState state = Gossiper.instance.getEndpointStateForEndpoint(replica);
            if (state == null || Clock.Global.nanoTime() - state.getUpdateTimestamp() > MAX_HEARTBEAT_AGE.toNanos()) {
                throw new PluginException(
                        CallStatus.Code.UNAVAILABLE,
                        "Node " + replica + " does not answer, and has sent no heartbeat for "
                                + MAX_HEARTBEAT_AGE.toSeconds() + " s");
            }
        }
        return response.get().payload;
    }

    private static TableImage createImage(TableMetadata table, List<ImmutableBTreePartition> partitions)
            throws IOException {
        SerializationHeader header = SerializationHeader.makeWithoutStats(table);
        SerializationHelper helper = new SerializationHelper(header);
        try (DataOutputBuffer output = new DataOutputBuffer()) {
            new MemtableImageHeader(VERSION, header.toComponent(), partitions.size()).write(output);
            for (ImmutableBTreePartition partition : partitions) {
                // No table of system_auth has a static column.
                output.writeBoolean(true);
                ByteBufferUtil.writeWithShortLength(partition.partitionKey().getKey(), output);
                DeletionTime.getSerializer(VERSION).serialize(partition.partitionLevelDeletion(), output);
                try (UnfilteredRowIterator rows = partition.unfilteredIterator()) {
                    while (rows.hasNext()) {
                        UnfilteredSerializer.serializer.serialize(
                                rows.next(), helper, output, 0, VERSION.correspondingMessagingVersion());
                    }
                }
                UnfilteredSerializer.serializer.writeEndOfPartition(output);
            }
            output.writeBoolean(false);
            return TableImage.newBuilder()
                    .setEntry(DataEntry.newBuilder()
                            .setKind(DataEntry.Kind.MEMTABLE_IMAGE)
                            .setTableId(SchemaConverter.convertId(table.id))
                            .setFirstToken(
                                    partitions.get(0).partitionKey().getToken().getLongValue())
                            .setLastToken(Iterables.getLast(partitions)
                                    .partitionKey()
                                    .getToken()
                                    .getLongValue())
                            .setHeader(HeaderConverter.convertHeader(header)))
                    .setContent(ByteString.copyFrom(output.buffer()))
                    .build();
        }
    }
}
