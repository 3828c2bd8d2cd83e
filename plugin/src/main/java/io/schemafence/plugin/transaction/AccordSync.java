package io.schemafence.plugin.transaction;

import accord.local.durability.DurabilityService.SyncLocal;
import accord.local.durability.DurabilityService.SyncRemote;
import accord.primitives.Ranges;
import accord.primitives.Timestamp;
import accord.primitives.TxnId;
import accord.utils.async.AsyncChain;
import com.google.common.base.Stopwatch;
import io.schemafence.plugin.node.ClusterMembers;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.accord.AccordService;
import org.apache.cassandra.service.accord.topology.AccordTopology;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ensures that a quorum has applied one table's acknowledged Accord transactions in the ranges that this node
 * replicates. A quorum reports the newest transaction that it has witnessed, and a sync point after that one is applied
 * only once all earlier ones are.
 *
 * <p>Concurrent sync points of one range reject each other, so its replicas start one after another. Accord holds a sync point
 * back until it is older than a lag, so that it rejects no client's transaction, and meanwhile runs no other for that range.
 * DROP TABLE needs one, so the lag passes here instead. Not thread-safe.
 */
final class AccordSync implements TableCompletion {
    private static final Logger LOGGER = LoggerFactory.getLogger(AccordSync.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final Duration DELAY_PER_RANK = Duration.ofSeconds(1);

    private final TableId tableId;
    private final long epoch;
    private final long deadlineNanos;
    private final List<RangeSync> pendingRanges = new ArrayList<>();
    private @Nullable Future<TxnId> bound;
    private boolean hasLoggedDelay;

    /** Runs from the time at which the bound is older than the lag. */
    private final Stopwatch turnStopwatch = Stopwatch.createUnstarted();

    private long nextPollNanos = System.nanoTime();
    private String failure = "no quorum applied Accord's sync point in time";

    /** The ranges among whose live replicas this node has one rank. */
    private static final class RangeSync {
        final Ranges ranges;
        final Duration delay;

        @Nullable
        Future<Void> result;

        RangeSync(Ranges ranges, int rank) {
            this.ranges = ranges;
            delay = DELAY_PER_RANK.multipliedBy(rank);
        }
    }

    AccordSync(ClusterMetadata metadata, TableMetadata table, long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
        tableId = table.id;
        epoch = metadata.epoch.getEpoch();
        Map<Integer, List<Range<Token>>> rangesByRank = new TreeMap<>();
        metadata.placements()
                .get(metadata.schema.getKeyspaceMetadata(table.keyspace).params.replication)
                .reads
                .forEach((range, replicas) -> {
                    int rank = replicas.get().endpoints().stream()
                            .filter(ClusterMembers::isAlive)
                            .sorted()
                            .toList()
                            .indexOf(FBUtilities.getBroadcastAddressAndPort());
                    if (rank >= 0) {
                        rangesByRank
                                .computeIfAbsent(rank, unused -> new ArrayList<>())
                                .add(range);
                    }
                });
        rangesByRank.forEach((rank, ranges) ->
                pendingRanges.add(new RangeSync(AccordTopology.toAccordRanges(table.id, ranges), rank)));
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
                bound = AccordService.toFuture(readBound(
                        pendingRanges.stream().map(sync -> sync.ranges).reduce(Ranges.EMPTY, Ranges::with)));
            } else if (bound.isSuccess()) {
                TxnId newest = bound.getNow();
                Duration age = Duration.of(AccordService.instance().node().now() - newest.hlc(), ChronoUnit.MICROS);
                if (age.compareTo(getLag()) > 0) {
                    if (!turnStopwatch.isRunning()) {
                        turnStopwatch.start();
                    }
                    pendingRanges.removeIf(sync -> pollSyncPoint(sync, newest));
                } else if (!hasLoggedDelay) {
                    hasLoggedDelay = true;
                    LOGGER.info(
                            "The sync point of table {} starts in {} ms",
                            table,
                            getLag().minus(age).toMillis());
                }
            }
        } catch (RuntimeException e) {
            failure = "Accord's sync point failed: " + e;
        }
        return pendingRanges.isEmpty();
    }

    private static Duration getLag() {
        return Duration.ofNanos(DatabaseDescriptor.getAccordScheduleDurabilityTxnIdLag(TimeUnit.NANOSECONDS));
    }

    private boolean pollSyncPoint(RangeSync sync, TxnId newest) {
        if (turnStopwatch.elapsed().compareTo(sync.delay) < 0) {
            return false;
        }
        if (sync.result == null || hasFailed(sync.result)) {
            sync.result = AccordService.toFuture(AccordService.instance()
                    .sync(
                            "schemafence",
                            newest,
                            sync.ranges,
                            /* include= */ null,
                            SyncLocal.NoLocal,
                            SyncRemote.Quorum,
                            Math.max(1, deadlineNanos - System.nanoTime()),
                            TimeUnit.NANOSECONDS));
        }
        return sync.result.isSuccess();
    }

    /** Returns an ID at or after that of every transaction in {@code ranges} that was acknowledged before the call. */
    private AsyncChain<TxnId> readBound(Ranges ranges) {
        return AccordService.instance()
                .maxConflict(ranges)
                .map(newest -> Timestamp.mergeMax(TxnId.atLeast(newest), TxnId.minForEpoch(epoch), TxnId::fromValues));
    }

    private boolean hasFailed(Future<?> future) {
        Throwable cause = future.cause();
        if (cause != null) {
            failure = "Accord's sync point failed: " + cause;
        }
        return cause != null;
    }
}
