package io.schemafence.plugin.fill;

import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.Objects;
import org.apache.cassandra.concurrent.DebuggableTask;
import org.apache.cassandra.concurrent.SharedExecutorPool;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.utils.MonotonicClock;

/** Waits for the writes that began before a {@link WriteBlock} took effect on this node. */
final class ClientRequests {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long POLL_INTERVAL_MILLIS = 10;

    private ClientRequests() {}

    static void requireTriggers() {
        if (DatabaseDescriptor.getTriggersPolicy() == Config.TriggersPolicy.disabled) {
            throw new PluginException(
                    CallStatus.Code.FAILED_PRECONDITION,
                    "triggers_policy is disabled, so writes cannot be blocked during the safety backup;"
                            + " set it to enabled or forbidden, or stop the writers, back up the tables and use --skip-safety-backup");
        }
    }

    /** A coordinator's thread runs a request from the evaluation of its triggers to its response. */
    static void drainRequests(long epoch) throws InterruptedException {
        LogCatchUp.awaitEpoch(epoch, TIMEOUT);
        // Prepared statements, which hold the earlier definition, are invalidated after the epoch is published.
        ClusterMetadataService.instance().log().waitForHighestConsecutive();
        long startNanos = MonotonicClock.Global.preciseTime.now();
        while (SharedExecutorPool.SHARED
                .workers()
                .filter(Objects::nonNull)
                .map(DebuggableTask.DebuggableTaskRunner::running)
                .anyMatch(task -> task != null && task.creationTimeNanos() - startNanos < 0)) {
            if (MonotonicClock.Global.preciseTime.now() - startNanos > TIMEOUT.toNanos()) {
                throw new PluginException(
                        CallStatus.Code.DEADLINE_EXCEEDED,
                        "A client request has been running for more than " + TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
