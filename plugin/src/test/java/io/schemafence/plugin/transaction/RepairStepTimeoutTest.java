package io.schemafence.plugin.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.apache.cassandra.service.paxos.AbstractPaxosRepair.State;
import org.junit.jupiter.api.Test;

class RepairStepTimeoutTest {
    private final RepairStepTimeout timeout = new RepairStepTimeout();
    private long nowSeconds;

    @Test
    void slowRepairThatAdvancesIsNotRestarted() {
        assertThat(runRepair(4, 4, 4, 4)).isTrue();
    }

    @Test
    void stalledRepairIsRestartedFiveSecondsAfterItsLastStep() {
        assertThat(runRepair(2, 3_600)).isFalse();
        assertThat(nowSeconds).isEqualTo(7);
        assertThat(runRepair(2, 2)).isTrue();
    }

    @Test
    void stepThatAlwaysExceedsTheInitialTimeoutFinishesAfterRestarts() {
        assertThat(runRepair(12)).isFalse();
        assertThat(runRepair(12)).isFalse();
        assertThat(runRepair(12)).isTrue();
    }

    /** Polls each second, and returns whether all steps have finished without an expiry. */
    private boolean runRepair(int... stepSeconds) {
        for (int seconds : stepSeconds) {
            State state = new State();
            for (long endSeconds = nowSeconds + seconds; nowSeconds < endSeconds; nowSeconds++) {
                if (timeout.pollExpiry(state, TimeUnit.SECONDS.toNanos(nowSeconds))) {
                    return false;
                }
            }
        }
        return true;
    }
}
