package io.schemafence.plugin.transaction;

import java.time.Duration;
import org.apache.cassandra.service.paxos.AbstractPaxosRepair.State;
import org.jspecify.annotations.Nullable;

/** Decides when to restart the Paxos repair of one key, for which the table's other proposals wait. Not thread-safe. */
final class RepairStepTimeout {
    private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(5);

    private long timeoutNanos = INITIAL_TIMEOUT.toNanos();
    private @Nullable State lastState;
    private long stepStartNanos;

    /**
     * Returns whether the repair has been in {@code state} for the timeout, and if so doubles the timeout. Cassandra
     * creates a state for each round trip.
     */
    boolean pollExpiry(State state, long nowNanos) {
        if (!state.equals(lastState)) {
            lastState = state;
            stepStartNanos = nowNanos;
        }
        if (nowNanos - stepStartNanos < timeoutNanos) {
            return false;
        }
        timeoutNanos *= 2;
        return true;
    }
}
