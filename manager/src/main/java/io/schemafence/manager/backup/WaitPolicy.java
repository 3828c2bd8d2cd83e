package io.schemafence.manager.backup;

import com.google.common.collect.Comparators;
import io.schemafence.manager.continuous.LogPolicies;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Pins;
import java.time.Duration;

/**
 * How long one backup waits for nodes that coverage does not need, and for the barrier (journal/continuous-waits.md).
 *
 * @param shortWaits true for a continuous backup, unless it requires all replicas or is a safety backup
 */
record WaitPolicy(BackupSettings settings, boolean shortWaits) {
    /** About what a node uploads within {@link #getSlowNodeTimeout}. */
    static final long MAX_PIN_BYTES = 64 << 20;

    private static final int SHORT_TIMEOUT_DIVISOR = 5;
    private static final int SLOW_NODE_TIMEOUT_DIVISOR = 20;

    /** Returns {@code shortWaits} for the running backup {@code id}. */
    static boolean hasShortWaits(CatalogState state, BackupId id) {
        BackupEntry backup = state.getBackup(id);
        return !state.reuse().pins().getOrDefault(id, Pins.NONE).sessions().isEmpty()
                && !backup.parameters().requireAllReplicas()
                && !backup.isSafetyBackup();
    }

    /** Returns whether the snapshots of backup {@code id} may omit large tables, and precede its start record. */
    static boolean hasOptionalCuts(CatalogState state, BackupId id) {
        return !id.isPoint()
                && hasShortWaits(state, id)
                && LogPolicies.combinePolicies(state.managerPolicies()).isPresent()
                // While renewals are paused, only a backup stores a table that has no base.
                && !state.schedulePaused();
    }

    /** Returns how long the {@link SlowNodeRule} waits once the other nodes give coverage. */
    Duration getSlowNodeTimeout() {
        return settings.unreachableNodeTimeout().dividedBy(SLOW_NODE_TIMEOUT_DIVISOR);
    }

    /** Returns how long to wait for a node that Cassandra has marked down. It may have restarted since. */
    Duration getMarkedDownTimeout(boolean previouslyMissing) {
        return Duration.ofMillis(shortWaits && previouslyMissing ? 50 : 1000);
    }

    /** Returns how long to wait for a node that does not answer, where the {@link SlowNodeRule} does not apply. */
    Duration getOptionalNodeTimeout() {
        return settings.unreachableNodeTimeout().dividedBy(shortWaits ? SHORT_TIMEOUT_DIVISOR : 1);
    }

    /** Returns the delay between the calls that show a busy node to be alive. */
    Duration getProbeInterval() {
        return Duration.ofMillis(shortWaits ? 250 : 1000);
    }

    /** Returns the delay from a snapshot to the first call for its progress. A cut usually has its manifest by then. */
    Duration getFirstProgressDelay() {
        return shortWaits ? getProbeInterval() : Duration.ZERO;
    }

    /**
     * Returns how long to retry a barrier that starts {@code startTime} after the request. With short waits, a tenth of
     * the timeout is left for storing a data-only backup, and slow snapshots leave the barrier a quarter.
     */
    Duration getBarrierTimeout(Duration startTime) {
        Duration timeout = settings.barrierTimeout();
        return shortWaits
                ? Comparators.max(timeout.minus(timeout.dividedBy(10)).minus(startTime), timeout.dividedBy(4))
                : timeout;
    }
}
