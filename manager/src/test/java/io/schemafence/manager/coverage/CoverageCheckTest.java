package io.schemafence.manager.coverage;

import static io.schemafence.protocol.format.CoverageLevel.COVERAGE_LEVEL_ALL;
import static io.schemafence.protocol.format.CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT;
import static io.schemafence.protocol.format.CoverageLevel.COVERAGE_LEVEL_QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.PlacementNode;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import io.schemafence.repository.coverage.SavedCoverage;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CoverageCheckTest {
    private static final int NODE_COUNT = 6;
    private static final Map<String, Integer> THREE_REPLICAS = Map.of("", 3);

    @Property(seed = "1")
    void coverageHoldsExactlyWhenEveryWriteQuorumHasASavedReplica(@ForAll long seed) {
        Random random = new Random(seed);
        int replicationFactor = 1 + random.nextInt(5);
        List<Integer> lower = pickNodes(random, replicationFactor);
        List<Integer> upper = pickNodes(random, replicationFactor);
        List<Integer> saved = pickNodes(random, random.nextInt(NODE_COUNT + 1));
        boolean losesWrite = Stream.of(lower, upper)
                .flatMap(replicas -> Sets.combinations(Set.copyOf(replicas), replicationFactor / 2 + 1).stream())
                .anyMatch(quorum -> Collections.disjoint(quorum, saved));
        CoverageLevel intactLevel =
                saved.containsAll(lower) && saved.containsAll(upper) ? COVERAGE_LEVEL_ALL : COVERAGE_LEVEL_QUORUM;

        PlacementHistory history = createHistory(createPlacement(1, Map.of("", replicationFactor), 0, lower, upper));

        assertThat(computeCoverage(history, 1, saved).getLevel())
                .isEqualTo(losesWrite ? COVERAGE_LEVEL_INSUFFICIENT : intactLevel);
    }

    @Test
    void eachDatacenterNeedsItsOwnQuorum() {
        List<Integer> replicas = List.of(0, 1, 2, 3, 4, 5);
        PlacementHistory history = createHistory(createPlacement(1, Map.of("dc0", 3, "dc1", 3), 0, replicas, replicas));
        assertThat(computeCoverage(history, 1, List.of(0, 1, 3, 4)).getLevel()).isEqualTo(COVERAGE_LEVEL_QUORUM);
        assertThat(computeCoverage(history, 1, List.of(0, 1, 2, 3)).getLevel()).isEqualTo(COVERAGE_LEVEL_INSUFFICIENT);
    }

    @Test
    void movedRangeNeedsAQuorumInBothPlacements() {
        PlacementHistory history = createHistory(
                createPlacement(1, THREE_REPLICAS, 0, List.of(0, 1, 2), List.of(0, 1, 2)),
                createPlacement(5, THREE_REPLICAS, 100, List.of(0, 1, 2), List.of(0, 1, 3)));
        for (long snapshotEpoch : List.of(0L, 4L, 5L)) {
            assertThat(computeCoverage(history, snapshotEpoch, List.of(0, 1, 2, 3))
                            .getLevel())
                    .isEqualTo(COVERAGE_LEVEL_QUORUM);
            assertThat(computeCoverage(history, snapshotEpoch, List.of(1, 2, 3)).getRangesAtRiskList())
                    .containsExactly(TokenRange.newBuilder()
                            .setStart(100)
                            .setEnd(Long.MAX_VALUE)
                            .build());
        }
    }

    @Test
    void gapMattersOnlyInItsKeyspaceAndRangesAndWhenAReplicaIsMissing() {
        List<Integer> replicas = List.of(0, 1, 2);
        CoverageCheck check =
                new CoverageCheck(createHistory(createPlacement(1, THREE_REPLICAS, 0, replicas, replicas).toBuilder()
                        .addKeyspaces("other")
                        .build()));
        DataGap gap = DataGap.newBuilder()
                .setCause(DataGap.Cause.FILES_LOST)
                .addKeyspaces("shop")
                .addRanges(TokenRanges.createRange(5, 6))
                .build();

        List<KeyspaceCoverage> coverages = check.computeCoverage(List.of("shop", "other"), saveNodes(2, 1, gap));

        assertThat(coverages.get(0).getKeyspacesList()).containsExactly("shop");
        assertThat(coverages.get(0).getRangesAtRiskList()).containsExactly(TokenRanges.createRange(0, Long.MAX_VALUE));
        assertThat(coverages.get(1).getLevel()).isEqualTo(COVERAGE_LEVEL_QUORUM);
        assertThat(check.computeCoverage(List.of("shop"), saveNodes(3, 3, gap))
                        .get(0)
                        .getLevel())
                .isEqualTo(COVERAGE_LEVEL_ALL);
    }

    @Test
    void quorumNeedsOneReplicaWithTheRepairedData() {
        List<Integer> replicas = List.of(0, 1, 2);
        CoverageCheck check =
                new CoverageCheck(createHistory(createPlacement(1, THREE_REPLICAS, 0, replicas, replicas)));
        DataGap gap = DataGap.newBuilder()
                .setCause(DataGap.Cause.REPAIRED_DATA_MISSING)
                .build();

        assertThat(check.computeCoverage(List.of("shop"), saveNodes(2, 1, gap))
                        .get(0)
                        .getLevel())
                .isEqualTo(COVERAGE_LEVEL_QUORUM);
        assertThat(check.computeCoverage(List.of("shop"), saveNodes(2, 2, gap))
                        .get(0)
                        .getLevel())
                .isEqualTo(COVERAGE_LEVEL_INSUFFICIENT);
    }

    @Test
    void crashedReplicaCountsTowardNoQuorum() {
        List<Integer> replicas = List.of(0, 1, 2);
        CoverageCheck check =
                new CoverageCheck(createHistory(createPlacement(1, THREE_REPLICAS, 0, replicas, replicas)));
        DataGap gap = DataGap.newBuilder().setCause(DataGap.Cause.CRASHED).build();
        RootManifest root = RootManifest.newBuilder()
                .addAllOwnership(check.computeOwnership(List.of("shop")))
                .addAllKeyspaceCoverage(check.computeCoverage(List.of("shop"), saveNodes(3, 1, gap)))
                .build();

        assertThat(CoverageCheck.getLowestLevel(check.computeCoverage(List.of("shop"), saveNodes(2, 1, gap))))
                .isEqualTo(COVERAGE_LEVEL_INSUFFICIENT);
        assertThat(root.getKeyspaceCoverage(0).getLevel()).isEqualTo(COVERAGE_LEVEL_ALL);
        assertThat(replicas)
                .as("whether a restore can do without each replica")
                .map(index -> SavedCoverage.findRangesAtRisk(
                                root, "shop", new TableId(new UUID(0, 1)), Set.of(getHostId(index)))
                        .isEmpty())
                .containsExactly(true, false, false);
    }

    @Test
    void datacenterThatCrashedNeedsEveryReplicaOfTheOthers() {
        List<Integer> replicas = List.of(0, 1, 2, 3, 4, 5);
        CoverageCheck check =
                new CoverageCheck(createHistory(createPlacement(1, Map.of("dc0", 3, "dc1", 3), 0, replicas, replicas)));
        DataGap gap = DataGap.newBuilder().setCause(DataGap.Cause.CRASHED).build();

        assertThat(CoverageCheck.getLowestLevel(check.computeCoverage(List.of("shop"), saveNodes(5, 3, gap))))
                .isEqualTo(COVERAGE_LEVEL_INSUFFICIENT);
        assertThat(CoverageCheck.getLowestLevel(check.computeCoverage(List.of("shop"), saveNodes(6, 3, gap))))
                .isEqualTo(COVERAGE_LEVEL_ALL);
    }

    @Property(seed = "1")
    void rootManifestTellsWhichSavedNodeARestoreCanDoWithout(@ForAll long seed, @ForAll boolean recordsQuorums) {
        Random random = new Random(seed);
        int replicationFactor = 1 + random.nextInt(5);
        CoverageCheck check = new CoverageCheck(createHistory(createPlacement(
                1,
                Map.of("", replicationFactor),
                0,
                pickNodes(random, replicationFactor),
                pickNodes(random, replicationFactor))));
        Map<HostId, SavedReplica> saved =
                saveNodes(NODE_COUNT, recordsQuorums ? random.nextInt(3) : 0, SavedReplica.UNCHECKED);
        RootManifest.Builder root = RootManifest.newBuilder().addAllOwnership(check.computeOwnership(List.of("shop")));
        KeyspaceCoverage.Builder coverage = check.computeCoverage(List.of("shop"), saved).get(0).toBuilder();
        root.addKeyspaceCoverage(recordsQuorums ? coverage : coverage.clearQuorums());
        saved.keySet().forEach(hostId -> root.addNodesBuilder().getNodeBuilder().setHostId(hostId.toBytes()));
        HostId excluded = getHostId(random.nextInt(NODE_COUNT));

        assertThat(SavedCoverage.findRangesAtRisk(root.build(), "shop", new TableId(new UUID(0, 1)), Set.of(excluded)))
                .isEqualTo(check.computeCoverage(
                                List.of("shop"), Maps.filterKeys(saved, hostId -> !hostId.equals(excluded)))
                        .get(0)
                        .getRangesAtRiskList());
    }

    @Test
    void incompleteHistoryIsInsufficient() {
        List<Integer> replicas = List.of(0, 1, 2);
        PlacementHistory history = createHistory(createPlacement(1, THREE_REPLICAS, 0, replicas, replicas)).toBuilder()
                .setComplete(false)
                .build();
        assertThat(computeCoverage(history, 1, replicas).getLevel()).isEqualTo(COVERAGE_LEVEL_INSUFFICIENT);
        assertThat(new CoverageCheck(history).computeOwnership(List.of("shop"))).isEmpty();
    }

    private static KeyspaceCoverage computeCoverage(
            PlacementHistory history, long snapshotEpoch, List<Integer> savedNodes) {
        return new CoverageCheck(history)
                .computeCoverage(
                        List.of("shop"),
                        savedNodes.stream()
                                .collect(Collectors.toMap(
                                        CoverageCheckTest::getHostId,
                                        index -> new SavedReplica(new Epoch(snapshotEpoch), List.of()))))
                .get(0);
    }

    /** Returns the first {@code savedCount} nodes, of which the first {@code gapCount} have {@code gap}. */
    private static Map<HostId, SavedReplica> saveNodes(int savedCount, int gapCount, DataGap gap) {
        return IntStream.range(0, savedCount)
                .boxed()
                .collect(Collectors.toMap(
                        CoverageCheckTest::getHostId,
                        index -> new SavedReplica(new Epoch(1), index < gapCount ? List.of(gap) : List.of())));
    }

    private static PlacementHistory createHistory(ReplicaPlacement... placements) {
        PlacementHistory.Builder history =
                PlacementHistory.newBuilder().setComplete(true).addAllPlacements(List.of(placements));
        for (int index = 0; index < NODE_COUNT; index++) {
            history.addNodes(PlacementNode.newBuilder()
                    .setHostId(getHostId(index).toBytes())
                    .setDatacenter("dc" + index / 3));
        }
        return history.build();
    }

    private static ReplicaPlacement createPlacement(
            long firstEpoch, Map<String, Integer> factors, long boundary, List<Integer> lower, List<Integer> upper) {
        return ReplicaPlacement.newBuilder()
                .setFirstEpoch(firstEpoch)
                .addKeyspaces("shop")
                .putAllReplicationFactors(factors)
                .addRanges(RangeReplicas.newBuilder()
                        .setRange(
                                TokenRange.newBuilder().setStart(Long.MIN_VALUE).setEnd(boundary))
                        .addAllNodeIndexes(lower))
                .addRanges(RangeReplicas.newBuilder()
                        .setRange(TokenRange.newBuilder().setStart(boundary).setEnd(Long.MAX_VALUE))
                        .addAllNodeIndexes(upper))
                .build();
    }

    private static List<Integer> pickNodes(Random random, int count) {
        return random.ints(0, NODE_COUNT).distinct().limit(count).boxed().toList();
    }

    private static HostId getHostId(int index) {
        return new HostId(new UUID(0, index));
    }
}
