package io.schemafence.manager.eventloop;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An event loop's only source of time and of blocking. A simulation replaces it to run in virtual time. */
public interface TaskQueue {
    /** Returns the monotonic time since an arbitrary origin. */
    Duration getTime();

    /** Adds a task. Any thread may call this. */
    void addTask(Runnable task);

    /** Removes the oldest task, or returns null if there is none within {@code timeout}. */
    @Nullable
    Runnable pollTask(Duration timeout) throws InterruptedException;
}
