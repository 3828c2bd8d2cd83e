package io.schemafence.testkit.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;

/** Converts checked exceptions, which a test harness cannot handle, to unchecked ones. */
public final class Unchecked {
    /** An action that may throw a checked exception. */
    public interface Action {
        void run() throws Exception;
    }

    private Unchecked() {}

    public static <T> T call(Callable<T> callable) {
        try {
            return callable.call();
        } catch (RuntimeException e) {
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the thread was interrupted", e);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    public static void run(Action action) {
        call(() -> {
            action.run();
            return true;
        });
    }
}
