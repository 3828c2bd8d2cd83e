package io.schemafence.agent.upload;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.schemafence.agent.source.SourceReader;
import java.io.IOException;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Runs the tasks of one upload. Each task holds one of the agent's readers, whose number therefore bounds the memory of
 * all uploads together. Only the thread that created the group may call it.
 */
final class WorkerGroup implements AutoCloseable {
    private final BlockingDeque<SourceReader> readers;
    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("upload-%d")
            .setDaemon(true)
            .build());
    private final Semaphore finishedTasks = new Semaphore(0);
    private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
    private int startedTaskCount;

    interface Task {
        void run(SourceReader reader) throws IOException, InterruptedException;
    }

    WorkerGroup(BlockingDeque<SourceReader> readers) {
        this.readers = readers;
    }

    /** Blocks until a reader is free. Throws the failure of an earlier task. */
    void submitTask(Task task) throws IOException, InterruptedException {
        throwIfFailed();
        SourceReader reader = readers.take();
        startedTaskCount++;
        threads.execute(() -> {
            try {
                task.run(reader);
            } catch (Throwable e) {
                firstFailure.compareAndSet(null, e);
            } finally {
                // A reader allocates its buffer at its first use, so the most recent one is preferred.
                readers.addFirst(reader);
                finishedTasks.release();
            }
        });
    }

    /** Waits for every submitted task, and throws the first failure. */
    void awaitTasks() throws IOException, InterruptedException {
        while (startedTaskCount > 0) {
            finishedTasks.acquire();
            startedTaskCount--;
            throwIfFailed();
        }
    }

    /** Interrupts the tasks that still run. */
    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void throwIfFailed() throws IOException {
        Throwable failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfInstanceOf(failure, IOException.class);
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("an upload worker was interrupted", failure);
        }
    }
}
