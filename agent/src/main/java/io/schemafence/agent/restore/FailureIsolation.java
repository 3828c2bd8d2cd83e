package io.schemafence.agent.restore;

import com.google.common.base.Throwables;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.agent.restore.plan.UnbuildableTableException;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.agent.restore.worker.WorkerExitException;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.plugin.PluginException;

/**
 * Decides which failures end only their own table.
 *
 * @param includesStaging false if the manager must learn of a table that cannot be staged before it drops any
 * @param failedAttemptCount how often the restore has already failed on this agent
 */
record FailureIsolation(boolean includesStaging, int failedAttemptCount) {
    private static final int MAX_RETRY_COUNT = 5;

    /** Returns whether {@code failure} comes from a table's data or definition, and no retry is left that could help. */
    boolean isTableFailure(Throwable failure) {
        AgentException.Kind kind = CallErrors.classifyFailure(failure);
        return (kind.isPermanent() || (!kind.isOutage() && failedAttemptCount >= MAX_RETRY_COUNT))
                && Throwables.getCausalChain(failure).stream()
                        .anyMatch(cause -> cause instanceof UnreadableReplicaException
                                || cause instanceof UnbuildableTableException
                                || cause instanceof PluginException
                                || cause instanceof WorkerExitException);
    }
}
