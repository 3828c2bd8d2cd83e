package io.schemafence.plugin.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Runs a task every second and on request, and logs a failure once however often it repeats. Thread-safe. */
public final class PollingThread implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    @FunctionalInterface
    public interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final Semaphore requests = new Semaphore(0);
    private final AtomicReference<CountDownLatch> nextRun = new AtomicReference<>(new CountDownLatch(1));
    private final Thread thread;
    private volatile boolean closed;
    private volatile boolean isFailing;
    private volatile long lastSuccessNanos = System.nanoTime();

    public PollingThread(String purpose, Task task) {
        thread = PluginThreads.createFactory(purpose).newThread(() -> repeatTask(task));
    }

    public void start() {
        thread.start();
    }

    /** Returns false if the last run failed, or if none has ended for {@code timeout} because the thread hangs or has died. */
    public boolean isHealthy(Duration timeout) {
        return !isFailing && System.nanoTime() - lastSuccessNanos < timeout.toNanos();
    }

    /** Returns a latch that opens at the end of a run that starts after this call. */
    public CountDownLatch requestRun() {
        CountDownLatch run = Objects.requireNonNull(nextRun.get());
        requests.release();
        return run;
    }

    /** A long task calls this between its steps. An interrupt could close a file that Cassandra shares with the task. */
    public void pause(Duration duration) throws InterruptedException {
        if (closed) {
            throw new InterruptedException(thread.getName() + " is closed");
        }
        Thread.sleep(duration.toMillis());
    }

    private void repeatTask(Task task) {
        while (!closed) {
            CountDownLatch run = Objects.requireNonNull(nextRun.getAndSet(new CountDownLatch(1)));
            try {
                try {
                    task.run();
                    lastSuccessNanos = System.nanoTime();
                    isFailing = false;
                } catch (IOException | RuntimeException | AssertionError e) {
                    if (!isFailing) {
                        PluginThreads.logFailure(thread.getName() + " failed, and tries again", e);
                    }
                    isFailing = true;
                }
                run.countDown();
                if (requests.tryAcquire(INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                    requests.drainPermits();
                }
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    /** Waits for the task, so that it writes no file after another plugin instance has started. */
    @Override
    public void close() {
        closed = true;
        requests.release();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
