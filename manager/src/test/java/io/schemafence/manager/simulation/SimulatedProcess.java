package io.schemafence.manager.simulation;

import io.schemafence.manager.eventloop.TaskQueue;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A process that can crash or pause wherever one of its tasks blocks. */
public final class SimulatedProcess {
    private final SimulationScheduler scheduler;
    private long resumeTimeMillis;
    private boolean crashed;

    SimulatedProcess(SimulationScheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void crash() {
        crashed = true;
    }

    public void pause(long millis) {
        resumeTimeMillis = scheduler.getTimeMillis() + millis;
    }

    boolean isAlive() {
        return !crashed && !scheduler.isClosed();
    }

    void checkAlive() {
        if (!isAlive()) {
            throw new SimulationScheduler.Termination();
        }
    }

    void sleep(long millis) {
        checkAlive();
        scheduler.sleep(millis);
        awaitResumption();
    }

    TaskQueue createTaskQueue() {
        return new TaskQueue() {
            private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
            private Runnable wakeUp = () -> {};

            @Override
            public Duration getTime() {
                return Duration.ofMillis(scheduler.getTimeMillis());
            }

            @Override
            public void addTask(Runnable task) {
                tasks.add(task);
                scheduler.schedule(0, wakeUp);
            }

            @Override
            public Runnable pollTask(Duration timeout) {
                checkAlive();
                if (tasks.isEmpty() && timeout.compareTo(Duration.ZERO) > 0) {
                    scheduler.suspendTask(action -> {
                        wakeUp = action;
                        scheduler.schedule(Math.max(1, timeout.toMillis()), action);
                    });
                    awaitResumption();
                }
                return tasks.poll();
            }
        };
    }

    private void awaitResumption() {
        while (scheduler.getTimeMillis() < resumeTimeMillis) {
            scheduler.sleep(resumeTimeMillis - scheduler.getTimeMillis());
        }
        checkAlive();
    }
}
