package io.schemafence.repository.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs one task for each node or backup, a few at a time. */
final class NodeTasks {
    private static final int THREAD_COUNT = 8;

    private NodeTasks() {}

    /** Returns when {@code task} has run for every input, or throws the failure of the first input that has one. */
    static <T> void runForEach(Collection<T> inputs, Consumer<T> task) {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            inputs.stream()
                    .map(input -> CompletableFuture.runAsync(() -> task.accept(input), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        } finally {
            executor.shutdownNow();
        }
    }
}
