package io.schemafence.manager.status;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Bounds the store calls of one monitoring request, because the store client retries a silent server for minutes, and a
 * hung mount never returns. After one timeout, the other calls fail at once. For one thread only.
 */
public final class TimedStoreCalls {
    /** Limits the threads that a hung mount, which ignores interrupts, can hold. */
    private static final int MAX_THREAD_COUNT = 256;

    private static final ExecutorService EXECUTOR = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new ThreadFactoryBuilder()
                    .setNameFormat("status-store-%d")
                    .setDaemon(true)
                    .build());

    private final Duration timeout;
    private boolean hasTimedOut;

    /** Waits up to {@code timeout} for each call. */
    public TimedStoreCalls(Duration timeout) {
        this.timeout = timeout;
    }

    /**
     * Returns the result of {@code call}, or throws its exception.
     *
     * @throws StoreException if this call or an earlier one has timed out
     */
    public <T> T runCall(Supplier<T> call) {
        FutureTask<T> task = new FutureTask<>(call::get);
        try {
            if (!hasTimedOut) {
                EXECUTOR.execute(task);
                return task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(StoreErrorKind.TRANSIENT, "Interrupted while waiting for the store");
        } catch (TimeoutException | RejectedExecutionException e) {
            hasTimedOut = true;
        } finally {
            task.cancel(true);
        }
        throw new StoreException(
                StoreErrorKind.TRANSIENT, "The store did not answer within " + timeout.toSeconds() + " s");
    }
}
