package io.schemafence.plugin.node;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.cassandra.service.StorageService;

/** Runs an action before or after the node drains, as it does for {@code nodetool drain} and for SIGTERM. Thread-safe. */
public final class DrainHook implements AutoCloseable {
    private final Runnable hook;
    private final Predicate<Runnable> addHook;
    private final Consumer<Runnable> removeHook;
    private volatile boolean closed;

    /** Runs {@code action} after a drain. It can run on a thread of Cassandra's, and concurrently with {@link #close}. */
    public DrainHook(Runnable action) {
        this(
                () -> {
                    // Cassandra also runs its hooks after a drain that has failed.
                    if (StorageService.instance.isDrained()) {
                        action.run();
                    }
                },
                hook -> StorageService.instance.addPostShutdownHook(hook),
                hook -> StorageService.instance.removePostShutdownHook(hook));
    }

    private DrainHook(Runnable hook, Predicate<Runnable> addHook, Consumer<Runnable> removeHook) {
        this.hook = hook;
        this.addHook = addHook;
        this.removeHook = removeHook;
    }

    /** Runs {@code action} as the first step of a drain, while Cassandra still deletes obsolete SSTables. */
    public static DrainHook createPreDrainHook(Runnable action) {
        return new DrainHook(
                action, StorageService.instance::addPreShutdownHook, StorageService.instance::removePreShutdownHook);
    }

    public void registerHook() {
        updateRegistration();
    }

    /** Takes another thread, because Cassandra holds the monitor of its hooks throughout a bootstrap or a drain. */
    private void updateRegistration() {
        Runnable update = () -> {
            synchronized (StorageService.instance) {
                if (closed) {
                    removeHook.accept(hook);
                } else if (!addHook.test(hook)) {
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
