package io.schemafence.plugin.node;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/** Creates the plugin's threads. They are daemons, and their failures never reach Cassandra's handler, which can exit. */
public final class PluginThreads {
    private PluginThreads() {}

    public static ThreadFactory createFactory(String purpose) {
        AtomicInteger threadCount = new AtomicInteger();
        return task -> {
            Thread thread = new Thread(task, "schemafence-" + purpose + "-" + threadCount.incrementAndGet());
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((failed, error) -> logFailure(failed.getName() + " failed", error));
            return thread;
        };
    }

    /** Logs to Cassandra's log. The logger is not a constant, because Cassandra must initialize logging first. */
    public static void logFailure(String message, Throwable cause) {
        LoggerFactory.getLogger(PluginThreads.class).warn(message, cause);
    }
}
