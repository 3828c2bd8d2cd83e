package io.schemafence.manager.operation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking parts of an operation side by side. */
public final class ConcurrentTasks {
    private ConcurrentTasks() {}

    /** The work for one input. */
    @FunctionalInterface
    public interface Task<T> {
        void run(T input) throws InterruptedException;
    }

    /** Starts {@code task} for each input in order. The first failure is rethrown, and interrupts the other tasks. */
    public static <T> void runForEach(List<T> inputs, int maxConcurrency, Task<T> task) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(maxConcurrency);
        try {
            CompletionService<T> completions = new ExecutorCompletionService<>(executor);
            for (T input : inputs) {
                var unused = completions.submit(() -> {
                    task.run(input);
                    return input;
                });
            }
            for (int index = 0; index < inputs.size(); index++) {
                completions.take().get();
            }
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        } finally {
            executor.shutdownNow();
        }
    }
}
