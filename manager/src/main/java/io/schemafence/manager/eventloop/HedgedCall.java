package io.schemafence.manager.eventloop;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks equivalent targets in turn, without waiting for a slow one to fail. */
public final class HedgedCall<C, T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final List<Throwable> failures = new ArrayList<>();
    private final EventLoop loop;
    private final List<C> targets;
    private final Duration hedgeDelay;
    private final Function<C, CompletableFuture<T>> call;
    private int startedCount;

    private HedgedCall(EventLoop loop, List<C> targets, Duration hedgeDelay, Function<C, CompletableFuture<T>> call) {
        this.loop = loop;
        this.targets = targets;
        this.hedgeDelay = hedgeDelay;
        this.call = call;
    }

    /**
     * Calls the next of {@code targets} when the previous call fails or has taken {@code hedgeDelay}.
     *
     * @return completes on the loop's thread with the first success, or with the first failure once all have failed
     */
    public static <C, T> CompletableFuture<T> start(
            EventLoop loop, List<C> targets, Duration hedgeDelay, Function<C, CompletableFuture<T>> call) {
        if (targets.isEmpty()) {
            throw new IllegalArgumentException("targets must not be empty");
        }
        HedgedCall<C, T> hedgedCall = new HedgedCall<>(loop, targets, hedgeDelay, call);
        hedgedCall.callTarget(0);
        return hedgedCall.result;
    }

    private void callTarget(int index) {
        if (result.isDone() || index != startedCount || index == targets.size()) {
            return;
        }
        startedCount++;
        loop.schedule(hedgeDelay, () -> callTarget(index + 1));
        loop.onCompletion(call.apply(targets.get(index)), result::complete, failure -> {
            failures.add(failure);
            if (failures.size() == targets.size()) {
                result.completeExceptionally(failures.get(0));
            }
            callTarget(index + 1);
        });
    }
}
