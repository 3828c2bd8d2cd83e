package io.schemafence.agent.restore.plan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.SkippedReplica;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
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
    private final boolean allowsIncomplete;
    private final Map<List<Object>, SkippedReplica> replicas = new LinkedHashMap<>();
    private final Set<String> damagedKeys = new LinkedHashSet<>();

    public SkippedReplicas(SourceNodes sources) {
        this(sources, false);
    }

    /** With {@code allowsIncomplete}, a table is staged from the readable files even where they lack rows. */
    public SkippedReplicas(SourceNodes sources, boolean allowsIncomplete) {
        this.sources = sources;
        this.allowsIncomplete = allowsIncomplete;
    }

    /**
     * Returns the table to stage from all other replicas.
     *
     * @throws AgentException unless they still intersect every write quorum in the ranges of the failure, or rows may be missing
     */
    public synchronized PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        recordDamage(failure);
        PlannedTable remaining = skipRanges(table, failure);
        ImmutableRangeSet<Long> uncovered = findUncoveredRanges(remaining);
        if (!uncovered.isEmpty() && !allowsIncomplete) {
            throw new AgentException(
                    AgentException.Kind.REFUSED,
                    failure.getMessage() + ". Without it, too few saved replicas hold the tokens "
                            + Iterables.limit(uncovered.asRanges(), 3),
                    failure);
        }
        recordReplica(
                table, failure, !uncovered.intersection(failure.getRanges()).isEmpty());
        return remaining;
    }

    /**
     * Returns the tokens in which the caller must use the readable files of the damaged replicas, because the others do not
     * suffice. There are none unless rows may be missing.
     */
    public synchronized ImmutableRangeSet<Long> acceptLoss(
            PlannedTable table, List<UnreadableReplicaException> failures) {
        if (!allowsIncomplete || failures.isEmpty()) {
            return ImmutableRangeSet.of();
        }
        PlannedTable remaining = table;
        for (UnreadableReplicaException failure : failures) {
            remaining = skipRanges(remaining, failure);
        }
        ImmutableRangeSet<Long> uncovered = findUncoveredRanges(remaining);
        ImmutableRangeSet<Long> lost = ImmutableRangeSet.of();
        for (UnreadableReplicaException failure : failures) {
            ImmutableRangeSet<Long> ranges = uncovered.intersection(failure.getRanges());
            if (!ranges.isEmpty()) {
                recordDamage(failure);
                recordReplica(table, failure, true);
                lost = lost.union(ranges);
            }
        }
        return lost;
    }

    /** Returns the reports of the table's missing rows. */
    public synchronized List<SkippedReplica> listLosses(TableId tableId) {
        return replicas.values().stream()
                .filter(replica ->
                        replica.getRowsMissing() && replica.getSourceTableId().equals(tableId.toBytes()))
                .toList();
    }

    /** Repeats the reports of an earlier job, which has imported their table. */
    public synchronized void addLosses(List<SkippedReplica> losses) {
        losses.forEach(loss -> replicas.put(List.of(loss), loss));
    }

    public synchronized void addReports(NodeRestoreProgress.Builder progress) {
        progress.addAllSkippedReplicas(replicas.values()).addAllDamagedObjectKeys(damagedKeys);
    }

    private PlannedTable skipRanges(PlannedTable table, UnreadableReplicaException failure) {
        return table.skipReplica(
                failure.getHostId(),
                failure.getRanges(),
                sources.findReplicas(table.sourceKeyspace(), table.targetRanges(), Optional.empty()));
    }

    private void recordDamage(UnreadableReplicaException failure) {
        failure.findDamagedKey()
                .filter(key -> damagedKeys.size() < MAX_REPORT_COUNT)
                .ifPresent(damagedKeys::add);
    }

    /** Missing rows have a limit of their own, so that harmless reports do not displace them. */
    private void recordReplica(PlannedTable table, UnreadableReplicaException failure, boolean areRowsMissing) {
        LOG.warn(
                "Restoring {} {}. {}",
                table.getQualifiedName(),
                areRowsMissing ? "without some of its rows" : "from its other replicas",
                failure.getMessage());
        if (replicas.values().stream()
                        .filter(replica -> replica.getRowsMissing() == areRowsMissing)
                        .count()
                < MAX_REPORT_COUNT) {
            replicas.putIfAbsent(
                    List.of(table.id(), failure.getHostId(), areRowsMissing ? failure.findDamagedKey() : false),
                    SkippedReplica.newBuilder()
                            .setSourceTableId(table.id().toBytes())
                            .setSourceHostId(failure.getHostId().toBytes())
                            .setReason(String.valueOf(failure.getMessage()))
                            .setRowsMissing(areRowsMissing)
                            .build());
        }
    }

    private ImmutableRangeSet<Long> findUncoveredRanges(PlannedTable table) {
        return findUncoveredRanges(table.skippedRanges(), nodes -> sources.findRangesAtRisk(table, nodes));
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
