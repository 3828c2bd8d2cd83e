package io.schemafence.plugin.transaction;

import accord.local.DurableBefore;
import accord.local.durability.DurabilityService.SyncLocal;
import accord.local.durability.DurabilityService.SyncRemote;
import accord.primitives.Ranges;
import accord.primitives.Timestamp;
import accord.primitives.TxnId;
import accord.utils.async.AsyncChain;
import accord.utils.async.AsyncChains;
import io.schemafence.plugin.node.ClusterMembers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.accord.AccordService;
import org.apache.cassandra.service.accord.topology.AccordTopology;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Ensures that a quorum has applied one table's acknowledged Accord transactions in the ranges that this node
 * replicates. A quorum reports the newest transaction that it has witnessed, and a sync point after that one is applied
 * only once all earlier ones are.
 *
 * <p>Concurrent sync points of one range reject each other. So a range's first live replica runs one, and the others
 * only if Accord has not told them of its success in time. Not thread-safe.
 */
final class AccordSync implements TableCompletion {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Lets the other replicas read their bounds first, so that one sync point covers them all. */
    private static final Duration FIRST_DELAY = Duration.ofMillis(500);

    private static final Duration DELAY_PER_RANK = Duration.ofSeconds(8);
    private static final int MAX_RANK = 2;

    private final TableId tableId;
    private final long epoch;
    private final long startNanos = System.nanoTime();
    private final long deadlineNanos;
    private final List<RangeSync> pendingRanges = new ArrayList<>();
    private @Nullable Future<TxnId> bound;
    private long nextPollNanos = startNanos;
    private String failure = "no quorum applied Accord's sync point in time";

    private static final class RangeSync {
        final Ranges range;
        final Duration delay;

        @Nullable
        Future<Void> result;

        RangeSync(Ranges range, int rank) {
            this.range = range;
            delay = FIRST_DELAY.plus(DELAY_PER_RANK.multipliedBy(Math.min(rank, MAX_RANK)));
        }
    }

    AccordSync(ClusterMetadata metadata, TableMetadata table, long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
        tableId = table.id;
        epoch = metadata.epoch.getEpoch();
        metadata.placements()
                .get(metadata.schema.getKeyspaceMetadata(table.keyspace).params.replication)
                .reads
                .forEach((range, replicas) -> {
                    List<InetAddressAndPort> liveReplicas = new ArrayList<>(replicas.get().endpoints().stream()
                            .filter(ClusterMembers::isAlive)
                            .sorted()
                            .toList());
                    Collections.rotate(liveReplicas, range.right.hashCode());
                    int rank = liveReplicas.indexOf(FBUtilities.getBroadcastAddressAndPort());
                    if (rank >= 0) {
                        pendingRanges.add(new RangeSync(AccordTopology.toAccordRanges(table.id, List.of(range)), rank));
                    }
                });
    }

    @Override
    public TableId getTableId() {
        return tableId;
    }

    @Override
    public Optional<String> endCompletion() {
        return pendingRanges.isEmpty() ? Optional.empty() : Optional.of(failure);
    }

    @Override
    public boolean pollCompletion() {
        TableMetadata table = ClusterMetadata.current().schema.getTableMetadata(tableId);
        // A migration to Paxos ends only after a sync point.
        if (pendingRanges.isEmpty() || table == null || !table.requiresAccordSupport()) {
            pendingRanges.clear();
            return true;
        }
        if (System.nanoTime() - nextPollNanos < 0) {
            return false;
        }
        nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
        try {
            if (bound == null || hasFailed(bound)) {
                bound = AccordService.toFuture(
                        readBound(pendingRanges.stream().map(sync -> sync.range).reduce(Ranges.EMPTY, Ranges::with)));
            } else if (bound.isSuccess()) {
                TxnId newest = bound.getNow();
                pendingRanges.removeIf(sync -> isApplied(sync.range, newest) || pollOwnSyncPoint(sync, newest));
            }
        } catch (RuntimeException e) {
            failure = "Accord's sync point failed: " + e;
        }
        return pendingRanges.isEmpty();
    }

    private boolean pollOwnSyncPoint(RangeSync sync, TxnId ownBound) {
        if (System.nanoTime() - startNanos < sync.delay.toNanos()) {
            return false;
        }
        if (sync.result == null || hasFailed(sync.result)) {
            AsyncChain<TxnId> syncBound =
                    sync.delay.equals(FIRST_DELAY) ? readBound(sync.range) : AsyncChains.success(ownBound);
            sync.result = AccordService.toFuture(syncBound.flatMap(newest -> AccordService.instance()
                    .sync(
                            "schemafence",
                            newest,
                            sync.range,
                            /* include= */ null,
                            SyncLocal.NoLocal,
                            SyncRemote.Quorum,
                            Math.max(1, deadlineNanos - System.nanoTime()),
                            TimeUnit.NANOSECONDS)
                    .chain()));
        }
        return sync.result.isSuccess();
    }

    /** Returns an ID at or after that of every transaction in {@code ranges} that was acknowledged before the call. */
    private AsyncChain<TxnId> readBound(Ranges ranges) {
        return AccordService.instance()
                .maxConflict(ranges)
                .map(newest -> Timestamp.mergeMax(TxnId.atLeast(newest), TxnId.minForEpoch(epoch), TxnId::fromValues));
    }

    private static boolean isApplied(Ranges range, TxnId newest) {
        return AccordService.instance()
                .node()
                .durableBefore()
                .foldlWithDefault(
                        range,
                        (entry, applied, id, unused) -> applied && id.compareTo(entry.quorum) <= 0,
                        DurableBefore.Entry.NONE,
                        true,
                        newest,
                        null);
    }

    private boolean hasFailed(Future<?> future) {
        Throwable cause = future.cause();
        if (cause != null) {
            failure = "Accord's sync point failed: " + cause;
        }
        return cause != null;
    }
}
