package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.SkippedReplica;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a restore can go on without an unreadable replica, and records each case for the manager. Thread-safe. */
public final class SkippedReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(SkippedReplicas.class);
    private static final int MAX_REPORT_COUNT = 100;

    private final SourceNodes sources;
    private final Map<List<Object>, SkippedReplica> replicas = new LinkedHashMap<>();
    private final Set<String> damagedKeys = new LinkedHashSet<>();

    public SkippedReplicas(SourceNodes sources) {
        this.sources = sources;
    }

    /**
     * Returns the table to stage from all other replicas.
     *
     * @throws AgentException unless they still intersect every write quorum in the ranges of the failure
     */
    public synchronized PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        failure.findDamagedKey()
                .filter(key -> damagedKeys.size() < MAX_REPORT_COUNT)
                .ifPresent(damagedKeys::add);
        PlannedTable remaining = table.skipReplica(
                failure.getHostId(),
                failure.getRanges(),
                sources.findReplicas(table.sourceKeyspace(), table.targetRanges(), Optional.empty()));
        ImmutableRangeSet<Long> uncovered =
                findUncoveredRanges(remaining.skippedRanges(), nodes -> sources.findRangesAtRisk(table, nodes));
        if (!uncovered.isEmpty()) {
            throw new AgentException(
                    AgentException.Kind.REFUSED,
                    failure.getMessage() + ". Without it, too few saved replicas hold the tokens "
                            + Iterables.limit(uncovered.asRanges(), 3),
                    failure);
        }
        LOG.warn("Restoring {} from its other replicas. {}", table.getQualifiedName(), failure.getMessage());
        if (replicas.size() < MAX_REPORT_COUNT) {
            replicas.putIfAbsent(
                    List.of(table.id(), failure.getHostId()),
                    SkippedReplica.newBuilder()
                            .setSourceTableId(table.id().toBytes())
                            .setSourceHostId(failure.getHostId().toBytes())
                            .setReason(String.valueOf(failure.getMessage()))
                            .build());
        }
        return remaining;
    }

    public synchronized void addReports(NodeRestoreProgress.Builder progress) {
        progress.addAllSkippedReplicas(replicas.values()).addAllDamagedObjectKeys(damagedKeys);
    }

    /**
     * Returns the skipped tokens that lack coverage without the nodes that are skipped at that token.
     *
     * @param rangesAtRisk returns the tokens that lack coverage without the given nodes
     */
    static ImmutableRangeSet<Long> findUncoveredRanges(
            Map<HostId, ImmutableRangeSet<Long>> skipped, Function<Set<HostId>, ImmutableRangeSet<Long>> rangesAtRisk) {
        Map<Set<HostId>, ImmutableRangeSet<Long>> segments = Map.of(Set.of(), TokenRanges.WHOLE_RING);
        for (Map.Entry<HostId, ImmutableRangeSet<Long>> node : skipped.entrySet()) {
            Map<Set<HostId>, ImmutableRangeSet<Long>> divided = new HashMap<>();
            segments.forEach((nodes, ranges) -> {
                divided.put(nodes, ranges.difference(node.getValue()));
                divided.put(Set.copyOf(Sets.union(nodes, Set.of(node.getKey()))), ranges.intersection(node.getValue()));
            });
            divided.values().removeIf(ImmutableRangeSet::isEmpty);
            segments = divided;
        }
        return segments.entrySet().stream()
                .filter(segment -> !segment.getKey().isEmpty())
                .map(segment -> rangesAtRisk.apply(segment.getKey()).intersection(segment.getValue()))
                .reduce(ImmutableRangeSet.of(), ImmutableRangeSet::union);
    }
}
