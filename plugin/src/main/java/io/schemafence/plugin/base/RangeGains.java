package io.schemafence.plugin.base;

import com.google.common.collect.RangeSet;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.format.TokenRanges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ownership.DataPlacement;
import org.apache.cassandra.tcm.ownership.ReplicaGroups;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Finds the epochs at which this node gains token ranges. A base keeps the rows that a cleanup removes, and a restore drops
 * them only while their ranges are another node's. Thread-safe. See journal/cleanup-keeps-bases.md.
 */
final class RangeGains {
    private static final long NO_GAIN = Long.MIN_VALUE;

    /** The last gain that a running cleanup may have missed. One that preceded the plugin is unknown. */
    private final AtomicLong missedEpoch = new AtomicLong(0);

    /** Returns the keyspaces of both epochs in which the node replicates a range only at {@code next}. */
    List<KeyspaceMetadata> recordEpoch(ClusterMetadata previous, ClusterMetadata next) {
        Map<List<ReplicationParams>, Boolean> gains = new HashMap<>();
        List<KeyspaceMetadata> keyspaces = next.schema.getKeyspaces().stream()
                .filter(after -> {
                    KeyspaceMetadata before = previous.schema.getKeyspaces().getNullable(after.name);
                    return before != null
                            && TableStores.isReplicated(after)
                            && gains.computeIfAbsent(
                                    List.of(before.params.replication, after.params.replication),
                                    unused -> gainsRange(previous, before, next, after));
                })
                .toList();
        if (!keyspaces.isEmpty()) {
            missedEpoch.accumulateAndGet(next.epoch.getEpoch(), Math::max);
        }
        return keyspaces;
    }

    private static boolean gainsRange(
            ClusterMetadata previous, KeyspaceMetadata before, ClusterMetadata next, KeyspaceMetadata after) {
        DataPlacement placementBefore = previous.placement(before.params.replication);
        DataPlacement placementAfter = next.placement(after.params.replication);
        // The cleanup of named files keeps only the ranges that the node reads.
        return !placementBefore.equals(placementAfter)
                && (gainsRange(placementBefore.writes, placementAfter.writes)
                        || gainsRange(placementBefore.reads, placementAfter.reads));
    }

    private static boolean gainsRange(ReplicaGroups before, ReplicaGroups after) {
        return !readRanges(before).enclosesAll(readRanges(after));
    }

    private static RangeSet<Long> readRanges(ReplicaGroups replicas) {
        return TokenRanges.toRangeSet(
                replicas.byEndpoint().get(FBUtilities.getBroadcastAddressAndPort()).onlyFull().ranges().stream()
                        .map(range -> TokenRanges.createRange(range.left.getLongValue(), range.right.getLongValue()))
                        .toList());
    }

    /** A cleanup reads the node's ranges at its start, and can run for hours. */
    boolean mayCleanupMissGain() {
        return missedEpoch.get() != NO_GAIN;
    }

    /** Must be called regularly. It stops the JVM at a safepoint only while {@link #mayCleanupMissGain}. */
    void pollCleanups() {
        long epoch = missedEpoch.get();
        if (epoch != NO_GAIN && ClusterMetadata.current().epoch.getEpoch() >= epoch && !isCleanupRunning()) {
            missedEpoch.compareAndSet(epoch, NO_GAIN);
        }
    }

    /** Cassandra lists a cleanup among its operations only while that rewrites a file. */
    private static boolean isCleanupRunning() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getClassName().startsWith(CompactionManager.class.getName())
                        && frame.getMethodName().contains("Cleanup"));
    }
}
