package io.schemafence.testkit.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.bench.GarbageCollector;
import io.schemafence.testkit.dataset.Dataset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingLayoutTest {
    @Test
    void randomTokensAreDistinctAndDependOnlyOnTheSeed() {
        assertThat(listTokens(1))
                .hasSize(120 * 16)
                .doesNotHaveDuplicates()
                .isEqualTo(listTokens(1))
                .doesNotContainAnyElementsOf(listTokens(2));
    }

    private static List<Long> listTokens(long tokenSeed) {
        RingLayout layout = new RingLayout(
                List.of("127.0.10.1"),
                120,
                16,
                tokenSeed,
                "256m",
                false,
                GarbageCollector.G1,
                new Dataset(30, 1, false));
        return IntStream.range(0, layout.countNodes())
                .mapToObj(layout::computeTokens)
                .flatMap(List::stream)
                .toList();
    }
}
