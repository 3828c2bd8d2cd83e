package io.schemafence.plugin.ddl;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.InspectTablesRequest;
import io.schemafence.protocol.schema.RebuildViewsRequest;
import io.schemafence.protocol.schema.TableInspection;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.view.View;
import org.apache.cassandra.index.Index;
import org.apache.cassandra.index.IndexStatusManager;
import org.apache.cassandra.schema.IndexMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.TimeUUID;

/** Reports whether this node's tables hold data, and whether their indexes and views are built. */
final class TableInspector {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);
    private static final long POLL_INTERVAL_MILLIS = 50;

    private TableInspector() {}

    static TableInspection inspectTables(InspectTablesRequest request) throws InterruptedException {
        LogCatchUp.awaitEpoch(request.getMinimumEpoch(), WAIT_TIMEOUT);
        // Cassandra publishes an epoch before it revokes the grants of dropped tables and adds the indexes of new ones.
        ClusterMetadataService.instance().log().waitForHighestConsecutive();
        if (ClusterMetadata.current().isCMSMember()) {
            // A restore inspects every node before and between its schema changes.
            ForwardedCommits.shortenBackoff();
            ForwardedCommits.awaitCompletion();
        }
        List<ColumnFamilyStore> stores = findStores(request.getTableIdsList());
        if (request.getAwaitBuilds()) {
            waitUntil(() -> inspectStores(stores).getPendingBuildsCount() == 0
                    && stores.stream().allMatch(TableInspector::isEveryIndexKnownToBeBuilt));
        }
        TableInspection inspection = inspectStores(stores);
        if (request.getAwaitBuilds()
                && stores.stream().anyMatch(store -> !store.viewManager.isEmpty())
                && inspection.getPendingBuildsCount() == 0
                && !awaitBatchlog()) {
            return inspection.toBuilder().addPendingBuilds("system.batches").build();
        }
        return inspection;
    }

    static void rebuildViews(RebuildViewsRequest request) {
        for (ColumnFamilyStore store : findStores(request.getBaseTableIdsList())) {
            store.viewManager.stopBuild();
            for (View view : store.viewManager) {
                SystemKeyspace.setViewRemoved(store.getKeyspaceName(), view.name);
                view.build();
            }
        }
    }

    private static TableInspection inspectStores(List<ColumnFamilyStore> stores) {
        TableInspection.Builder inspection = TableInspection.newBuilder();
        for (ColumnFamilyStore store : stores) {
            org.apache.cassandra.db.lifecycle.View data = store.getTracker().getView();
            if (!data.liveSSTables().isEmpty() || !Iterables.all(data.getAllMemtables(), Memtable::isClean)) {
                inspection.addNonEmptyTableIds(SchemaConverter.convertId(store.metadata.id));
            }
            store.metadata().indexes.forEach(index -> inspectIndex(store, index, inspection));
            store.viewManager.stream()
                    .filter(view -> !SystemKeyspace.isViewBuilt(store.getKeyspaceName(), view.name))
                    .forEach(view -> inspection.addPendingBuilds(store.getKeyspaceName() + "." + view.name));
        }
        return inspection.build();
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
            ColumnFamilyStore store, IndexMetadata definition, TableInspection.Builder inspection) {
        String keyspace = store.getKeyspaceName();
        Index index = store.indexManager.getIndexByName(definition.name);
        if (IndexStatusManager.instance.getIndexStatus(
                        FBUtilities.getBroadcastAddressAndPort(), keyspace, definition.name)
                == Index.Status.BUILD_FAILED) {
            inspection.addFailedBuilds(keyspace + "." + definition.name);
        } else if (index == null || !store.indexManager.isIndexQueryable(index)) {
            inspection.addPendingBuilds(keyspace + "." + definition.name);
        }
    }

    /**
     * A view counts as built once its rows are sent. A node that has not yet created the view discards them, and they
     * stay in the sender's batchlog until it is replayed. Returns whether every batch logged so far has left it.
     */
    private static boolean awaitBatchlog() throws InterruptedException {
        TimeUUID lastBatchId = TimeUUID.Generator.nextTimeUUID();
        return waitUntil(() -> QueryProcessor.executeInternal(
                        "SELECT id FROM system.batches WHERE token(id) <= token(?) LIMIT 1", lastBatchId)
                .isEmpty());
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
