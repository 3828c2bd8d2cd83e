package io.schemafence.manager.restore.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.HostId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerCheckTest {
    private static final List<HostId> NODES = IntStream.range(0, 20)
            .mapToObj(index -> new HostId(new UUID(0, index)))
            .toList();

    @Test
    void aTenthOfTheNodesMayHaveClosedPorts() {
        assertThat(judgeProbes((prober, peer) -> false)).isEqualTo(new PeerCheck(Set.of(), Optional.empty()));
        assertThat(judgeProbes((prober, peer) -> peer < 2))
                .isEqualTo(new PeerCheck(Set.copyOf(NODES.subList(0, 2)), Optional.empty()));
        assertThat(judgeProbes((prober, peer) -> peer < 3).problem()).isPresent();
    }

    @Test
    void nodeThatCannotReachAnOpenPortPreventsTheShuffle() {
        assertThat(judgeProbes((prober, peer) -> prober == 7 || peer == 0).problem())
                .contains("7 to 8");
    }

    private static PeerCheck judgeProbes(BiPredicate<Integer, Integer> isBlocked) {
        List<PeerCheck.Probe> probes = new ArrayList<>();
        for (int prober = 0; prober < NODES.size(); prober++) {
            for (int distance = 1; distance <= 4; distance++) {
                int peer = (prober + distance) % NODES.size();
                probes.add(new PeerCheck.Probe(
                        NODES.get(prober),
                        NODES.get(peer),
                        isBlocked.test(prober, peer) ? prober + " to " + peer : ""));
            }
        }
        return PeerCheck.judgeProbes(probes, List.of(Set.copyOf(NODES)));
    }
}
