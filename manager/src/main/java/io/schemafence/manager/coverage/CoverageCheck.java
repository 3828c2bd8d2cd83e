package io.schemafence.manager.coverage;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Counts the saved replicas of every token range in every placement of a history. docs/coverage.md has the rules.
 */
public final class CoverageCheck {

    /** Keyspaces that have had the same placements, given as indexes into the history. */
    private record KeyspaceGroup(List<Integer> placementIndexes, boolean system) {}

    private final PlacementHistory history;
    private final Map<String, List<Integer>> placementIndexesByKeyspace = new HashMap<>();

    /** Prepares checks against {@code history}. If it is not complete, every coverage is insufficient. */
    public CoverageCheck(PlacementHistory history) {
        this.history = history;
        for (int index = 0; history.getComplete() && index < history.getPlacementsCount(); index++) {
            for (String keyspace : history.getPlacements(index).getKeyspacesList()) {
                placementIndexesByKeyspace
                        .computeIfAbsent(keyspace, name -> new ArrayList<>())
                        .add(index);
            }
        }
    }

    /** Returns the lowest level of the keyspaces that decide a backup's status. */
    public static CoverageLevel getLowestLevel(List<KeyspaceCoverage> coverages) {
        return coverages.stream()
                .filter(coverage -> !coverage.getSystem())
                .map(KeyspaceCoverage::getLevel)
                .min(Comparator.naturalOrder())
                .orElse(CoverageLevel.COVERAGE_LEVEL_ALL);
    }

    /**
     * Returns the coverage of {@code keyspaces}.
     *
     * @param saved the nodes that were ready throughout their snapshot and have finished their upload
     */
    public List<KeyspaceCoverage> computeCoverage(Collection<String> keyspaces, Map<HostId, SavedReplica> saved) {
        Map<String, Map<HostId, List<DataGap>>> gapsByKeyspace = indexGaps(keyspaces, saved);
        List<KeyspaceCoverage> coverages = new ArrayList<>();
        groupKeyspaces(keyspaces)
                .forEach((group, groupNames) -> Multimaps.index(
                                groupNames, name -> gapsByKeyspace.getOrDefault(name, Map.of()))
                        .asMap()
                        .forEach((gaps, names) -> coverages.add(RingCoverage.computeCoverage(
                                        history.getNodesList(),
                                        getPlacements(group),
                                        Maps.transformEntries(
                                                saved,
                                                (hostId, replica) -> new SavedReplica(
                                                        Objects.requireNonNull(replica)
                                                                .snapshotEpoch(),
                                                        gaps.getOrDefault(hostId, List.of()))))
                                .toBuilder()
                                .addAllKeyspaces(names)
                                .setSystem(group.system())
                                .build())));
        return coverages;
    }

    /** Returns each keyspace's gaps without their lists of keyspaces, so that keyspaces with equal gaps share a ring. */
    private static Map<String, Map<HostId, List<DataGap>>> indexGaps(
            Collection<String> keyspaces, Map<HostId, SavedReplica> saved) {
        Map<String, Map<HostId, List<DataGap>>> gapsByKeyspace = new HashMap<>();
        saved.forEach((hostId, replica) -> replica.gaps().forEach(gap -> {
            DataGap anonymous = gap.toBuilder().clearKeyspaces().build();
            for (String keyspace : gap.getKeyspacesCount() == 0 ? keyspaces : gap.getKeyspacesList()) {
                gapsByKeyspace
                        .computeIfAbsent(keyspace, name -> new HashMap<>())
                        .computeIfAbsent(hostId, id -> new ArrayList<>())
                        .add(anonymous);
            }
        }));
        return gapsByKeyspace;
    }

    /** Returns the ranges that each node replicated in any placement. Keyspaces without a known history are left out. */
    public List<KeyspaceOwnership> computeOwnership(Collection<String> keyspaces) {
        List<KeyspaceOwnership> ownership = new ArrayList<>();
        groupKeyspaces(keyspaces).forEach((group, names) -> {
            if (!group.placementIndexes().isEmpty()) {
                ownership.add(RingOwnership.computeOwnership(history.getNodesList(), getPlacements(group)).toBuilder()
                        .addAllKeyspaces(names)
                        .build());
            }
        });
        return ownership;
    }

    private Map<KeyspaceGroup, List<String>> groupKeyspaces(Collection<String> keyspaces) {
        return keyspaces.stream()
                .collect(Collectors.groupingBy(
                        name -> new KeyspaceGroup(
                                placementIndexesByKeyspace.getOrDefault(name, List.of()),
                                SystemKeyspaces.contains(name)),
                        LinkedHashMap::new,
                        Collectors.toList()));
    }

    private List<ReplicaPlacement> getPlacements(KeyspaceGroup group) {
        return group.placementIndexes().stream()
                .map(history::getPlacements)
                .sorted(Comparator.comparingLong(ReplicaPlacement::getFirstEpoch))
                .toList();
    }
}
