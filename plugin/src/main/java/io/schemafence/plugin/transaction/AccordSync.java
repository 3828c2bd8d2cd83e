package io.schemafence.plugin.transaction;

import accord.local.durability.DurabilityService.SyncLocal;
import accord.local.durability.DurabilityService.SyncRemote;
import accord.primitives.Ranges;
import accord.primitives.Timestamp;
import accord.primitives.TxnId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.service.accord.AccordService;
import org.apache.cassandra.service.accord.IAccordService;
import org.apache.cassandra.service.accord.topology.AccordTopology;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.concurrent.Future;
import org.apache.cassandra.utils.concurrent.ImmediateFuture;

/**
 * Runs Accord's sync points over the ranges that this node replicates, as a repair does. A quorum reports the newest
 * transaction that it has witnessed, and a sync point after that one is applied only once all earlier ones are. All tables
 * run concurrently, on Accord's threads. Not thread-safe.
 */
final class AccordSync {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final Map<TableId, Future<Void>> pendingSyncs = new HashMap<>();
    private final long deadlineNanos;

    private AccordSync(long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
    }

    static AccordSync start(List<TableMetadata> tables, long deadlineNanos) {
        AccordSync sync = new AccordSync(deadlineNanos);
        tables.forEach(table -> sync.pendingSyncs.put(table.id, sync.syncTable(table.id)));
        return sync;
    }

    /** Repeats failed syncs until the deadline, and returns the reason for each table that is unfinished by then. */
    Map<TableId, String> awaitFailures() throws InterruptedException {
        Map<TableId, String> reasons = new HashMap<>();
        pendingSyncs.keySet().forEach(tableId -> reasons.put(tableId, "no quorum applied Accord's sync point in time"));
        while (!pendingSyncs.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            pendingSyncs.replaceAll((tableId, sync) -> {
                if (sync.cause() != null) {
                    reasons.put(tableId, "Accord's sync point failed: " + sync.cause());
                }
                return sync.cause() != null || !isManagedByAccord(ClusterMetadata.current(), tableId)
                        ? syncTable(tableId)
                        : sync;
            });
            Thread.sleep(POLL_INTERVAL.toMillis());
            pendingSyncs.values().removeIf(Future::isSuccess);
        }
        reasons.keySet().retainAll(pendingSyncs.keySet());
        return reasons;
    }

    private Future<Void> syncTable(TableId tableId) {
        ClusterMetadata metadata = ClusterMetadata.current();
        if (!isManagedByAccord(metadata, tableId)) {
            // Both a drop and the end of a migration to Paxos wait for a sync point.
            return ImmediateFuture.success(null);
        }
        try {
            String keyspace = metadata.schema.getTableMetadata(tableId).keyspace;
            Ranges ranges = AccordTopology.toAccordRanges(
                    tableId, StorageService.instance.getLocalReplicas(keyspace).ranges());
            return ranges.isEmpty() ? ImmediateFuture.success(null) : syncRanges(ranges, metadata.epoch.getEpoch());
        } catch (RuntimeException e) {
            return ImmediateFuture.failure(e);
        }
    }

    private Future<Void> syncRanges(Ranges ranges, long epoch) {
        IAccordService accord = AccordService.instance();
        return AccordService.toFuture(accord.maxConflict(ranges)
                .flatMap(newest -> accord.sync(
                                "schemafence",
                                Timestamp.mergeMax(TxnId.atLeast(newest), TxnId.minForEpoch(epoch), TxnId::fromValues),
                                ranges,
                                /* include= */ null,
                                SyncLocal.NoLocal,
                                SyncRemote.Quorum,
                                Math.max(1, deadlineNanos - System.nanoTime()),
                                TimeUnit.NANOSECONDS)
                        .chain()));
    }

    private static boolean isManagedByAccord(ClusterMetadata metadata, TableId tableId) {
        TableMetadata table = metadata.schema.getTableMetadata(tableId);
        return table != null && table.requiresAccordSupport();
    }
}
