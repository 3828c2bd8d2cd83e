package io.schemafence.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.plugin.TaskState;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Lets a test decide when background tasks run. Thread-safe. */
final class ControlledTimer implements BackgroundTasks.Timer {
    enum Command {
        SUSPEND,
        RESUME,
        RUN
    }

    private final Map<String, TaskState> waitingTasks = new HashMap<>();
    private final Set<String> suspendedNames = new HashSet<>();
    private final Set<String> dueNames = new HashSet<>();

    @Override
    public synchronized void awaitNextRun(TaskState task, Duration delay) throws InterruptedException {
        String name = task.getName();
        long dueNanos = System.nanoTime() + delay.toNanos();
        waitingTasks.put(name, task);
        notifyAll();
        while (!dueNames.contains(name) && (suspendedNames.contains(name) || System.nanoTime() - dueNanos < 0)) {
            TimeUnit.NANOSECONDS.timedWait(
                    this, suspendedNames.contains(name) ? Long.MAX_VALUE : dueNanos - System.nanoTime());
        }
        dueNames.remove(name);
        waitingTasks.remove(name);
    }

    /** Returns the error, or an empty string. */
    synchronized String executeCommand(Command command, String name) throws InterruptedException {
        boolean wasRunning = suspendedNames.add(name);
        TaskState task = awaitTask(name);
        if (command == Command.RUN) {
            dueNames.add(name);
            notifyAll();
            task = awaitTask(name);
        }
        if (command == Command.RESUME || (command == Command.RUN && wasRunning)) {
            suspendedNames.remove(name);
            notifyAll();
        }
        return command == Command.RUN ? task.getLastError() : "";
    }

    private TaskState awaitTask(String name) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + Polling.TIMEOUT.toNanos();
        while (dueNames.contains(name) || !waitingTasks.containsKey(name)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IllegalStateException(
                        "task " + name + " has not ended a run; these have: " + waitingTasks.keySet());
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return requireNonNull(waitingTasks.get(name));
    }
}
