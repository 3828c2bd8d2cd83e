package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.agent.upload.RepackPolicy.Occupancy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepackPolicyTest {
    private static final long MIB = 1 << 20;

    @Test
    void repacksAPackOnceKeepingItHasCostAsMuchAsASecondCopy() {
        List<Occupancy<String>> packs = List.of(
                new Occupancy<>("sparse", 16 * MIB, 2 * MIB), new Occupancy<>("mostly live", 16 * MIB, 10 * MIB));

        Duration retention = Duration.ofDays(30);
        assertThat(RepackPolicy.selectPacks(packs, pack -> Duration.ofHours(1), retention))
                .isEmpty();
        assertThat(RepackPolicy.selectPacks(packs, pack -> Duration.ofDays(5), retention))
                .containsOnly("sparse");
        assertThat(RepackPolicy.selectPacks(packs, pack -> Duration.ofDays(50), retention))
                .containsOnly("sparse", "mostly live");
    }

    @Test
    void staysWithinTheBudgetOfOneBackup() {
        List<Occupancy<Integer>> packs = IntStream.range(0, 100)
                .mapToObj(number -> new Occupancy<>(number, 16 * MIB, 4 * MIB))
                .toList();

        assertThat(RepackPolicy.selectPacks(packs, pack -> Duration.ofDays(1), Duration.ofDays(1)))
                .hasSize(16);
    }
}
