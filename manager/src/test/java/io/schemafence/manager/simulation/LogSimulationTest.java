package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the random scenario with continuous backup: the real sessions, pins and cleanup, and a model of the agents. */
class LogSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seed.count", 200);

    @Test
    void everyPromiseHoldsWithBasesAndRuns() {
        Map<String, Long> counts = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> RandomScenario.runSeed(seed, PlantedBug.NONE, RandomScenario.Variant.CONTINUOUS))
                .flatMap(seedCounts -> seedCounts.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new));

        System.out.println(SEED_COUNT + " seeds: " + counts);
        assertThat(counts)
                .containsKeys(
                        "cut",
                        "fallback",
                        "log gap",
                        "session_closed",
                        "late session write",
                        "deleted base manifest",
                        "incremental cleanup");
    }

    @ParameterizedTest
    @CsvSource({
        "LOG_GAP_IGNORED, lacks row",
        "BASES_MIXED, lacks row",
        "CUT_WITHOUT_SYNC, lacks row",
        "CUT_IGNORES_PINS, /session-",
        "NEEDED_SESSION_CLOSED, stored their bases again"
    })
    void plantedBugIsCaught(PlantedBug bug, String expectedViolation) {
        assertThatThrownBy(() -> LongStream.range(0, SEED_COUNT)
                        .forEach(seed -> RandomScenario.runSeed(seed, bug, RandomScenario.Variant.CONTINUOUS)))
                .hasMessageContaining(expectedViolation)
                .satisfies(violation -> System.out.println(bug + ": " + violation.getMessage()));
    }
}
