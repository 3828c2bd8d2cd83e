package io.schemafence.manager;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a task on its own thread, through failures, until it is closed. */
final class BackgroundTask implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundTask.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** One iteration, which returns the delay before the next. */
    @FunctionalInterface
    interface Iteration {
        Duration runOnce() throws InterruptedException;
    }

    private final Thread thread;
    private final Iteration iteration;
    private boolean failing;

    private BackgroundTask(String name, Iteration iteration) {
        this.iteration = iteration;
        thread = new Thread(this::repeatIterations, name);
        thread.setDaemon(true);
    }

    static BackgroundTask start(String name, Iteration iteration) {
        BackgroundTask task = new BackgroundTask(name, iteration);
        task.thread.start();
        return task;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void repeatIterations() {
        try {
            while (!Thread.interrupted()) {
                TimeUnit.NANOSECONDS.sleep(runIteration().toNanos());
            }
        } catch (InterruptedException e) {
            LOGGER.debug("Task {} was stopped", thread.getName());
        }
    }

    private Duration runIteration() throws InterruptedException {
        try {
            Duration delay = iteration.runOnce();
            failing = false;
            return delay;
        } catch (RuntimeException e) {
            if (!failing) {
                LOGGER.warn("Task {} failed, and is retried until it succeeds: {}", thread.getName(), e.toString());
            }
            failing = true;
            return RETRY_DELAY;
        }
    }
}
