package io.schemafence.manager.eventloop;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.protocol.error.AgentException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Combines futures that complete on the thread of one {@link EventLoop}. */
public final class LoopFutures {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private LoopFutures() {}

    /** Runs {@code loop} until {@code future} is complete, and returns its result or throws its exception. */
    @CanIgnoreReturnValue
    public static <T> T awaitResult(EventLoop loop, CompletableFuture<T> future) throws InterruptedException {
        if (!future.isDone()) {
            // This wakes the loop if another thread completes the future.
            loop.onCompletion(future, result -> {}, failure -> {});
            loop.runUntil(future::isDone);
        }
        try {
            return future.get();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }

    /** Returns the results of {@code futures} in order, once all are complete. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Runs {@code loop} for {@code delay}. */
    public static void awaitDelay(EventLoop loop, Duration delay) throws InterruptedException {
        awaitResult(loop, createTimer(loop, delay));
    }

    /** Returns a future that completes with {@code delay} once it has elapsed. */
    public static CompletableFuture<Duration> createTimer(EventLoop loop, Duration delay) {
        CompletableFuture<Duration> timer = new CompletableFuture<>();
        loop.schedule(delay, () -> timer.complete(delay));
        return timer;
    }

    /** Repeats {@code call} after each {@link AgentException} that is not permanent, until {@code timeout} has elapsed. */
    public static <T> CompletableFuture<T> retryCall(
            EventLoop loop, Duration timeout, Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        attemptCall(loop, loop.getTime().plus(timeout), call, result);
        return result;
    }

    /** Repeats {@code call} until its result is final, or it fails. */
    public static <T> CompletableFuture<T> repeatCall(
            EventLoop loop, Supplier<CompletableFuture<T>> call, Predicate<T> isFinal) {
        CompletableFuture<T> result = new CompletableFuture<>();
        continueCalls(loop, call, isFinal, result);
        return result;
    }

    /** Starts {@code task} for each input in order, at most {@code maxConcurrency} at a time, and throws the first failure. */
    public static <T> void runForEach(
            EventLoop loop, List<T> inputs, int maxConcurrency, Function<T, CompletableFuture<?>> task)
            throws InterruptedException {
        List<CompletableFuture<?>> running = new ArrayList<>();
        Iterator<T> remaining = inputs.iterator();
        while (remaining.hasNext() || !running.isEmpty()) {
            while (remaining.hasNext() && running.size() < maxConcurrency) {
                running.add(task.apply(remaining.next()));
            }
            loop.runUntil(() -> running.stream().anyMatch(CompletableFuture::isDone));
            for (int index = running.size() - 1; index >= 0; index--) {
                if (running.get(index).isDone()) {
                    awaitResult(loop, running.remove(index));
                }
            }
        }
    }

    private static <T> void attemptCall(
            EventLoop loop, Duration deadline, Supplier<CompletableFuture<T>> call, CompletableFuture<T> result) {
        loop.onCompletion(call.get(), result::complete, failure -> {
            if (failure instanceof AgentException e
                    && !e.getKind().isPermanent()
                    && loop.getTime().compareTo(deadline) < 0) {
                loop.schedule(RETRY_DELAY, () -> attemptCall(loop, deadline, call, result));
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private static <T> void continueCalls(
            EventLoop loop, Supplier<CompletableFuture<T>> call, Predicate<T> isFinal, CompletableFuture<T> result) {
        loop.onCompletion(
                call.get(),
                value -> {
                    if (isFinal.test(value)) {
                        result.complete(value);
                    } else {
                        continueCalls(loop, call, isFinal, result);
                    }
                },
                result::completeExceptionally);
    }
}
