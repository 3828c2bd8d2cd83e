package io.schemafence.manager.restore.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import io.schemafence.protocol.id.HostId;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IsolatedTargetsTest {
    private static final HostId A = new HostId(new UUID(0, 1));
    private static final HostId B = new HostId(new UUID(0, 2));
    private static final HostId C = new HostId(new UUID(0, 3));

    @Test
    void aNodeThatIsCutOffInBothDirectionsIsTheOnlyIsolatedOne() {
        assertThat(select(ImmutableSetMultimap.of(A, B, A, C, B, A, C, A), 3)).containsExactly(A);
    }

    @Test
    void aClosedPortIsolatesNoTarget() {
        assertThat(select(ImmutableSetMultimap.of(B, A, C, A), 3)).isEmpty();
    }

    @Test
    void aSingleFailedConnectionIsolatesItsTarget() {
        assertThat(select(ImmutableSetMultimap.of(A, B), 1)).containsExactly(A);
    }

    @Test
    void aQuorumRemains() {
        ImmutableSetMultimap<HostId, HostId> allFailed = ImmutableSetMultimap.<HostId, HostId>builder()
                .putAll(A, B, C)
                .putAll(B, A, C)
                .putAll(C, A, B)
                .build();

        assertThat(select(allFailed, 1)).hasSize(1);
        assertThat(select(allFailed, 0)).isEmpty();
    }

    private static Set<HostId> select(ImmutableSetMultimap<HostId, HostId> failedReaders, int dispensableCount) {
        return IsolatedTargets.selectIsolatedTargets(failedReaders, omitted -> omitted.size() <= dispensableCount);
    }
}
