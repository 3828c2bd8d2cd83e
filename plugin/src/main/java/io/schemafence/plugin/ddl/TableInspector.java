package io.schemafence.plugin.ddl;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.transaction.PaxosProposals;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.TableInspection;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.index.Index;
import org.apache.cassandra.index.IndexStatusManager;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.IndexMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.utils.FBUtilities;

/** Reports whether this node's tables hold data, and whether their indexes are built. */
final class TableInspector {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final long PEER_TIMEOUT_MILLIS = 1_000;

    private TableInspector() {}

    static TableInspection inspectTables(InspectTablesRequest request) throws InterruptedException {
        LogCatchUp.awaitEpoch(request.getMinimumEpoch(), WAIT_TIMEOUT);
        // Cassandra publishes an epoch before it revokes the grants of dropped tables and adds the indexes of new ones.
        ClusterMetadataService.instance().log().waitForHighestConsecutive();
        if (request.getAwaitBuilds() && ClusterMetadata.current().isCMSMember()) {
            // A restore awaits every node before and between its schema changes. A plan only inspects them.
            ForwardedCommits.shortenBackoff();
            ForwardedCommits.awaitCompletion();
        }
        List<ColumnFamilyStore> stores = findStores(request.getTableIdsList());
        if (request.getAwaitBuilds()) {
            waitUntil(() -> inspectStores(stores, request).getPendingBuildsCount() == 0
                    && stores.stream().allMatch(TableInspector::isEveryIndexKnownToBeBuilt));
        }
        if (request.getDiscardPurgedWrites()) {
            List<ColumnFamilyStore> emptyStores = stores.stream()
                    .filter(store -> !holdsData(store))
                    .flatMap(TableInspector::streamWithViews)
                    .toList();
            PurgedWrites.discardSegments(emptyStores);
            PurgedWrites.discardCachedCounters(emptyStores);
        }
        Set<org.apache.cassandra.schema.TableId> paxosTableIds = request.getReadPaxosTableIds()
                ? Sets.union(PaxosProposals.listTablesWithState(), PurgedWrites.listReplayableAccordTables(stores))
                : Set.of();
        boolean hasLaggingPeer = false;
        for (ByteString hostId : request.getPeerHostIdsList()) {
            hasLaggingPeer = hasLaggingPeer || isLagging(hostId, Epoch.create(request.getMinimumEpoch()));
        }
        return inspectStores(stores, request).toBuilder()
                .setHasLaggingPeer(hasLaggingPeer)
                .setDropSnapshotBytes(
                        request.hasDropSnapshots() ? DropSnapshots.deleteSnapshots(request.getDropSnapshots()) : 0)
                .addAllPaxosTableIds(
                        paxosTableIds.stream().map(SchemaConverter::convertId).toList())
                .build();
    }

    /** Returns whether the node {@code hostId} is up and does not confirm {@code epoch}. The request makes it fetch the log. */
    private static boolean isLagging(ByteString hostId, Epoch epoch) throws InterruptedException {
        ClusterMetadata metadata = ClusterMetadata.current();
        Optional<InetAddressAndPort> peer = metadata.directory.peerIds().stream()
                .filter(id -> ClusterMembers.getHostId(metadata, id).equals(hostId))
                .map(metadata.directory::endpoint)
                .filter(ClusterMembers::isAlive)
                .findFirst();
        try {
            return peer.isPresent()
                    && MessagingService.instance()
                            .<Epoch, Epoch>sendWithResult(Message.out(Verb.TCM_CURRENT_EPOCH_REQ, epoch), peer.get())
                            .get(PEER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                            .payload
                            .isBefore(epoch);
        } catch (ExecutionException | TimeoutException e) {
            return true;
        }
    }

    private static TableInspection inspectStores(List<ColumnFamilyStore> stores, InspectTablesRequest request) {
        TableInspection.Builder inspection = TableInspection.newBuilder();
        for (ColumnFamilyStore store : stores) {
            org.apache.cassandra.db.lifecycle.View data = store.getTracker().getView();
            if (holdsData(store)) {
                inspection.addNonEmptyTableIds(SchemaConverter.convertId(store.metadata.id));
            }
            LongStream.concat(
                            data.liveSSTables().stream().mapToLong(SSTableReader::getMinTimestamp),
                            Streams.stream(data.getAllMemtables())
                                    .filter(memtable -> !memtable.isClean())
                                    .mapToLong(Memtable::getMinTimestamp)
                                    .filter(timestamp -> timestamp != Memtable.NO_MIN_TIMESTAMP))
                    .min()
                    .ifPresent(timestamp ->
                            inspection.putMinTimestamps(store.getKeyspaceName() + "." + store.name, timestamp));
            store.metadata().indexes.forEach(index -> inspectIndex(store, index, request.getAwaitBuilds(), inspection));
            if (request.getIncludeViewBuilds()) {
                store.viewManager.stream()
                        .filter(view -> !SystemKeyspace.isViewBuilt(store.getKeyspaceName(), view.name))
                        .forEach(view -> inspection.addPendingBuilds(store.getKeyspaceName() + "." + view.name));
            }
        }
        return inspection.build();
    }

    /** The tombstones of a view or a legacy index can outlast those of its table, and would hide the restored rows. */
    private static boolean holdsData(ColumnFamilyStore table) {
        return Stream.concat(streamWithViews(table), table.indexManager.getAllIndexColumnFamilyStores().stream())
                .map(store -> store.getTracker().getView())
                .anyMatch(data ->
                        !data.liveSSTables().isEmpty() || !Iterables.all(data.getAllMemtables(), Memtable::isClean));
    }

    private static Stream<ColumnFamilyStore> streamWithViews(ColumnFamilyStore table) {
        // A view that is being created or dropped can lack a store.
        return Stream.concat(
                Stream.of(table),
                table.viewManager.stream()
                        .map(view -> ColumnFamilyStore.getIfExists(view.getDefinition().metadata.id))
                        .filter(Objects::nonNull));
    }

    /** A coordinator avoids replicas whose build it has seen start, until gossip tells it that the build has ended. */
    private static boolean isEveryIndexKnownToBeBuilt(ColumnFamilyStore store) {
        return store.metadata().indexes.stream()
                .allMatch(index -> ClusterMetadata.current().directory.allJoinedEndpoints().stream()
                        .filter(ClusterMembers::isAlive)
                        .allMatch(peer ->
                                IndexStatusManager.instance.getIndexStatus(peer, store.getKeyspaceName(), index.name)
                                        == Index.Status.BUILD_SUCCEEDED));
    }

    private static void inspectIndex(
            ColumnFamilyStore store, IndexMetadata definition, boolean mayRetry, TableInspection.Builder inspection) {
        String keyspace = store.getKeyspaceName();
        Index index = store.indexManager.getIndexByName(definition.name);
        boolean hasFailed;
        // Cassandra holds this monitor while it adds or removes an index, and while it starts or ends a build.
        synchronized (store.indexManager) {
            hasFailed = hasFailedLegacyBuild(store, definition.name)
                    && !(mayRetry && LegacyIndexRetries.retryBuild(store, definition.name));
        }
        if (hasFailed || getLocalStatus(store, definition.name) == Index.Status.BUILD_FAILED) {
            inspection.addFailedBuilds(keyspace + "." + definition.name);
        } else if (index == null || !store.indexManager.isIndexQueryable(index)) {
            inspection.addPendingBuilds(keyspace + "." + definition.name);
        }
    }

    /**
     * Cassandra keeps the status FULL_REBUILD_STARTED when the initial build of a legacy index fails. An interrupted
     * build for an import leaves the index queryable, and a build that a drain interrupts is repeated at startup.
     */
    private static boolean hasFailedLegacyBuild(ColumnFamilyStore store, String indexName) {
        Index index = store.indexManager.getIndexByName(indexName);
        return index != null
                && !index.isSSTableAttached()
                && !store.indexManager.isIndexBuilding(indexName)
                && !store.indexManager.isIndexQueryable(index)
                && getLocalStatus(store, indexName) == Index.Status.FULL_REBUILD_STARTED
                && !StorageService.instance.isDraining()
                && !StorageService.instance.isDrained();
    }

    private static Index.Status getLocalStatus(ColumnFamilyStore store, String indexName) {
        return IndexStatusManager.instance.getIndexStatus(
                FBUtilities.getBroadcastAddressAndPort(), store.getKeyspaceName(), indexName);
    }

    private static List<ColumnFamilyStore> findStores(List<ByteString> tableIds) {
        return tableIds.stream()
                .map(id -> ColumnFamilyStore.getIfExists(org.apache.cassandra.schema.TableId.fromUUID(
                        TableId.fromBytes(id).value())))
                .filter(Objects::nonNull)
                .toList();
    }

    private static boolean waitUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return true;
    }
}
