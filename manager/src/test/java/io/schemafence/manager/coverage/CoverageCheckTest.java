package io.schemafence.manager.coverage;

import static io.schemafence.protocol.format.CoverageLevel.COVERAGE_LEVEL_ALL;
import static io.schemafence.protocol.format.CoverageLevel.COVERAGE_LEVEL_INSUFFICIENT;
import static io.schemafence.protocol.format.CoverageLevel.COVERAGE_LEVEL_QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.PlacementNode;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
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
                                        CoverageCheckTest::getHostId, index -> new Epoch(snapshotEpoch))))
                .get(0);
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
