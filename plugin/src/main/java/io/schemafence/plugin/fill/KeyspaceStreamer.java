package io.schemafence.plugin.fill;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.fill.KeyspaceStream;
import io.schemafence.protocol.fill.KeyspaceTables;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.RangesAtEndpoint;
import org.apache.cassandra.locator.Replica;
import org.apache.cassandra.streaming.StreamOperation;
import org.apache.cassandra.streaming.StreamPlan;
import org.apache.cassandra.streaming.StreamResultFuture;
import org.apache.cassandra.streaming.StreamSession;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;

/** Copies token ranges of some tables from other replicas, as {@code nodetool rebuild} does for whole keyspaces. */
final class KeyspaceStreamer {
    private static final long POLL_INTERVAL_MILLIS = 100;

    private KeyspaceStreamer() {}

    /** Returns once the rows are durable and readable on this node. */
    static void streamKeyspace(KeyspaceStream stream) throws IOException, InterruptedException {
        ClusterMetadata metadata = ClusterMetadata.current();
        List<ColumnFamilyStore> stores = findStores(metadata, stream.getTables()).stream()
                .filter(store -> stream.getViewSyncHostIdsCount() == 0
                        || store.metadata().isView())
                .toList();
        if (stores.isEmpty() || stream.getSourcesCount() == 0) {
            return;
        }
        try (Closer closer = Closer.create()) {
            List<StreamTarget> targets = stores.stream()
                    .map(store -> closer.register(StreamTarget.open(store)))
                    .toList();
            StreamPlan plan = createPlan(metadata, stream, stores);
            List<StreamSession> sessions = List.copyOf(plan.getCoordinator().getAllStreamSessions());
            StreamResultFuture result = plan.execute();
            closer.register(() -> sessions.forEach(StreamSession::abort));
            boolean isDone;
            do {
                isDone = result.await(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                targets.forEach(StreamTarget::requireNotTruncated);
            } while (!isDone
                    && sessions.stream()
                            .allMatch(session -> session.isSuccess() || ClusterMembers.isAlive(session.peer)));
            // The future also succeeds if a session was aborted.
            List<String> failedPeers = sessions.stream()
                    .filter(session -> !session.isSuccess())
                    .map(session -> session.peer.getHostAddress(false))
                    .toList();
            if (!failedPeers.isEmpty()) {
                throw new PluginException(
                        CallStatus.Code.UNAVAILABLE,
                        "Streaming keyspace " + stream.getTables().getKeyspace() + " from " + failedPeers
                                + " failed; the nodes' logs give the cause under Stream #" + plan.planId());
            }
        }
        // For a view that a client created while this node was pending, the paired replicas lack the streamed rows.
        stores.forEach(ViewBuilds::restartBuilds);
    }

    private static List<ColumnFamilyStore> findStores(ClusterMetadata metadata, KeyspaceTables tables) {
        Keyspace keyspace = metadata.schema.getKeyspace(tables.getKeyspace());
        if (keyspace == null) {
            return List.of();
        }
        Set<ByteString> tableIds = Set.copyOf(tables.getTableIdsList());
        List<ColumnFamilyStore> stores = new ArrayList<>();
        for (ColumnFamilyStore store : keyspace.getColumnFamilyStores()) {
            if (tableIds.contains(SchemaConverter.convertId(store.metadata.id))) {
                stores.add(store);
                store.viewManager.allViewsCfs().forEach(stores::add);
            }
        }
        return stores;
    }

    private static StreamPlan createPlan(
            ClusterMetadata metadata, KeyspaceStream stream, List<ColumnFamilyStore> stores) {
        InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
        String[] tableNames = stores.stream().map(store -> store.name).toArray(String[]::new);
        StreamPlan plan = new StreamPlan(StreamOperation.REBUILD);
        for (KeyspaceStream.Source source : stream.getSourcesList()) {
            RangesAtEndpoint ranges = source.getRangesList().stream()
                    .map(range -> Replica.fullReplica(self, convertRange(range)))
                    .collect(RangesAtEndpoint.collector(self));
            plan.requestRanges(
                    findEndpoint(metadata, source.getHostId()),
                    stream.getTables().getKeyspace(),
                    ranges,
                    RangesAtEndpoint.empty(self),
                    tableNames);
        }
        return plan;
    }

    private static Range<Token> convertRange(TokenRange range) {
        return new Range<>(
                new Murmur3Partitioner.LongToken(range.getStart()), new Murmur3Partitioner.LongToken(range.getEnd()));
    }

    static InetAddressAndPort findEndpoint(ClusterMetadata metadata, ByteString hostId) {
        return metadata.directory.peerIds().stream()
                .filter(id -> ClusterMembers.getHostId(metadata, id).equals(hostId))
                .map(metadata.directory::endpoint)
                .findFirst()
                .orElseThrow(() -> new PluginException(
                        CallStatus.Code.UNAVAILABLE, "Node " + HostId.fromBytes(hostId) + " has left the cluster"));
    }
}
