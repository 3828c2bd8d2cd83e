package io.schemafence.manager.api;

import com.google.common.base.Throwables;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Bounds the wait for the record of a cancellation. */
final class Cancellations {
    /** Below the timeout of a command's second attempt. */
    private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(15);

    private Cancellations() {}

    /** Returns the result of {@code cancellation}. After a timeout it keeps running, so that it takes effect if the store returns soon. */
    static <T> T awaitCancellation(String operationId, Callable<T> cancellation)
            throws InterruptedException, ExecutionException {
        FutureTask<T> task = new FutureTask<>(cancellation);
        Thread thread = new Thread(task, "cancellation");
        thread.setDaemon(true);
        thread.start();
        try {
            return task.get(RECORD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw e;
        } catch (TimeoutException e) {
            throw new StoreException(
                    StoreErrorKind.UNKNOWN_OUTCOME,
                    "The store has not confirmed the cancellation of " + operationId + " within "
                            + RECORD_TIMEOUT.toSeconds()
                            + " s, so the operation may continue. Repeat the command until it succeeds");
        }
    }
}
