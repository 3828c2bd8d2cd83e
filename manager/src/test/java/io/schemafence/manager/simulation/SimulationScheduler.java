package io.schemafence.manager.simulation;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs events and blocking tasks in virtual time. Each task has a real thread, but only one thread runs at a time, and
 * only the event queue decides which, so a run is a function of its seed.
 */
public final class SimulationScheduler implements AutoCloseable {
    private static final Executor THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("simulation-%d")
            .build());
    private static final long MAX_TIME_MILLIS = Duration.ofHours(2).toMillis();

    private record Event(long timeMillis, long sequence, Runnable action) {}

    /** Unwinds the tasks of a crashed process or a finished simulation. */
    static final class Termination extends Error {
        Termination() {
            super("The simulated process has ended", null, false, false);
        }
    }

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
    private final Set<Semaphore> taskPermits = ConcurrentHashMap.newKeySet();
    private final Semaphore mainPermit = new Semaphore(0);
    private Semaphore runningPermit = mainPermit;
    private long timeMillis;
    private long eventCount;
    private Throwable failure;
    private volatile boolean closed;

    public long getTimeMillis() {
        return timeMillis;
    }

    long getEventCount() {
        return eventCount;
    }

    boolean isClosed() {
        return closed;
    }

    /** Runs {@code action}, which must not block, after a delay. */
    public void schedule(long delayMillis, Runnable action) {
        if (!closed) {
            events.add(new Event(timeMillis + delayMillis, eventCount++, action));
        }
    }

    /** Starts a task that may block. Any exception from it fails the simulation. */
    public void startTask(Runnable task) {
        schedule(0, () -> {
            Semaphore permit = new Semaphore(0);
            taskPermits.add(permit);
            runningPermit = permit;
            THREADS.execute(() -> runTask(permit, task));
        });
    }

    public void sleep(long millis) {
        suspendTask(wakeUp -> schedule(millis, wakeUp));
    }

    /** Blocks the calling task until an event runs the action that is passed to {@code subscriber}. */
    void suspendTask(Consumer<Runnable> subscriber) {
        checkOpen();
        Semaphore permit = runningPermit;
        AtomicBoolean isWaiting = new AtomicBoolean(true);
        subscriber.accept(() -> runningPermit = isWaiting.getAndSet(false) ? permit : null);
        runEvents();
        permit.acquireUninterruptibly();
        checkOpen();
        if (failure != null) {
            throw new AssertionError("At " + timeMillis + " ms: " + failure, failure);
        }
    }

    /** Fails the simulation from anywhere. An exception could be swallowed by the code under test. */
    void reportFailure(Throwable cause) {
        failure = failure == null ? cause : failure;
    }

    @Override
    public void close() {
        closed = true;
        taskPermits.forEach(Semaphore::release);
    }

    private void checkOpen() {
        if (closed) {
            throw new Termination();
        }
    }

    private void runTask(Semaphore permit, Runnable task) {
        permit.acquireUninterruptibly();
        runGuarded(task);
        taskPermits.remove(permit);
        if (!closed) {
            runEvents();
        }
    }

    /** Runs events on the calling thread until one wakes a task, so a task that wakes itself needs no thread switch. */
    private void runEvents() {
        runningPermit = null;
        while (runningPermit == null && failure == null) {
            Event event = events.poll();
            if (event == null || event.timeMillis() > MAX_TIME_MILLIS) {
                reportFailure(new AssertionError("The simulation does not end"));
            } else {
                timeMillis = event.timeMillis();
                runGuarded(event.action());
            }
        }
        (failure == null ? runningPermit : mainPermit).release();
    }

    private void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            if (!(Throwables.getRootCause(e) instanceof Termination)) {
                reportFailure(e);
            }
        }
    }
}
