package io.schemafence.plugin.node;

import org.apache.cassandra.service.StorageService;

/** Runs an action once the node has drained, as it does for {@code nodetool drain} and for SIGTERM. Thread-safe. */
public final class DrainHook implements AutoCloseable {
    private final Runnable hook;
    private volatile boolean closed;

    /** {@code action} can run on a thread of Cassandra's, and concurrently with {@link #close}. */
    public DrainHook(Runnable action) {
        hook = () -> {
            // Cassandra also runs its hooks after a drain that has failed.
            if (StorageService.instance.isDrained()) {
                action.run();
            }
        };
    }

    public void registerHook() {
        updateRegistration();
    }

    /** Takes another thread, because Cassandra holds the monitor of its hooks throughout a bootstrap or a drain. */
    private void updateRegistration() {
        Runnable update = () -> {
            synchronized (StorageService.instance) {
                if (closed) {
                    StorageService.instance.removePostShutdownHook(hook);
                } else if (!StorageService.instance.addPostShutdownHook(hook)) {
                    hook.run();
                }
            }
        };
        PluginThreads.createFactory("shutdown-hook").newThread(update).start();
    }

    @Override
    public void close() {
        closed = true;
        updateRegistration();
    }
}
