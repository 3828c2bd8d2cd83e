package io.schemafence.manager.eventloop;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A task queue in real time. */
public final class SystemTaskQueue implements TaskQueue {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    @Override
    public Duration getTime() {
        return Duration.ofNanos(System.nanoTime());
    }

    @Override
    public void addTask(Runnable task) {
        tasks.add(task);
    }

    @Override
    public @Nullable Runnable pollTask(Duration timeout) throws InterruptedException {
        return tasks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
}
