package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.schemafence.plugin.replica.ReplicationChange.Effect;
import java.util.Collections;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicationChangeTest {
    @Test
    void newReplicaNeedsNoDataExactlyWhenEverySavedQuorumHasEachOldWrite() {
        for (int oldFactor = 1; oldFactor < 7; oldFactor++) {
            for (int newFactor = oldFactor + 1; newFactor < 8; newFactor++) {
                Set<Set<Integer>> savedQuorums = Sets.combinations(createNodes(newFactor), (newFactor + 1) / 2);
                boolean losesWrite = Sets.combinations(createNodes(oldFactor), oldFactor / 2 + 1).stream()
                        .anyMatch(written ->
                                savedQuorums.stream().anyMatch(saved -> Collections.disjoint(written, saved)));

                Effect effect = ReplicationChange.classifyChange(
                        newFactor - 1, createNodes(oldFactor), createNodes(newFactor), node -> true);

                assertThat(effect == Effect.GAINED_BESIDE_QUORUM)
                        .as("%d to %d", oldFactor, newFactor)
                        .isEqualTo(!losesWrite);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, 3, NONE",
        "1, 1, 2, GAINED_FROM_SOLE_REPLICA",
        "1, 1, 3, GAINED",
        "3, 3, 4, GAINED",
        "0, 3, 2, PEER_REMOVED"
    })
    void classifiesChangeOfFactor(int replica, int oldFactor, int newFactor, Effect expected) {
        assertThat(ReplicationChange.classifyChange(
                        replica, createNodes(oldFactor), createNodes(newFactor), node -> true))
                .isEqualTo(expected);
    }

    @Test
    void newDatacenterNeedsARepairOnlyIfTheOldOneIsRemoved() {
        Predicate<Integer> isNew = node -> node >= 3;

        assertThat(ReplicationChange.classifyChange(3, createNodes(3), createNodes(6), isNew))
                .isEqualTo(Effect.GAINED_BESIDE_QUORUM);
        assertThat(ReplicationChange.classifyChange(3, createNodes(3), Set.of(3, 4, 5), isNew))
                .isEqualTo(Effect.GAINED);
    }

    private static Set<Integer> createNodes(int count) {
        return IntStream.range(0, count).boxed().collect(Collectors.toSet());
    }
}
