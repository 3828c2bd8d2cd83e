package io.schemafence.plugin.ddl;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Gives priority to the schema changes that other nodes have forwarded to this CMS member. On default settings, one that
 * loses the race for an epoch sleeps for up to its whole timeout. See journal/bulk-schema-creation.md.
 */
final class ForwardedCommits {
    private static final long POLL_INTERVAL_MILLIS = 2;
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SHORT_BACKOFF_MILLIS = 50;
    private static final long RESET_DELAY_SECONDS = 30;

    private static long configuredBackoffMillis;
    private static @Nullable Future<?> scheduledReset;

    private ForwardedCommits() {}

    /** Lowers {@code cms_commit_retry_initial_delay} to 50 ms until 30 s after the last call. */
    static synchronized void shortenBackoff() {
        if (getBackoffMillis() > SHORT_BACKOFF_MILLIS) {
            configuredBackoffMillis = getBackoffMillis();
            DatabaseDescriptor.setCmsCommitRetryInitialDelay(SHORT_BACKOFF_MILLIS);
        } else if (scheduledReset == null) {
            return;
        }
        if (scheduledReset != null) {
            scheduledReset.cancel(false);
        }
        scheduledReset = ScheduledExecutors.scheduledTasks.schedule(
                ForwardedCommits::resetBackoff, RESET_DELAY_SECONDS, TimeUnit.SECONDS);
    }

    /** Keeps a value that an operator has set meanwhile. */
    private static synchronized void resetBackoff() {
        scheduledReset = null;
        if (getBackoffMillis() == SHORT_BACKOFF_MILLIS) {
            DatabaseDescriptor.setCmsCommitRetryInitialDelay(configuredBackoffMillis);
        }
    }

    private static long getBackoffMillis() {
        return DatabaseDescriptor.getCmsCommitRetryInitialDelay().to(TimeUnit.MILLISECONDS);
    }

    /** Returns when this node handles no forwarded commit, or after 10 s, so that a restore cannot starve. */
    static void awaitCompletion() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + MAX_WAIT_NANOS;
        while (Stage.INTERNAL_METADATA.executor().getActiveTaskCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
