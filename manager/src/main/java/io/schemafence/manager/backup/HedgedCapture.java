package io.schemafence.manager.backup;

import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.id.Epoch;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Asks one node after another for the metadata, at growing intervals and without waiting for the previous one, which may be
 * paused or cut off. A metadata with an incomplete placement or fill history is the result only once each of the first few
 * nodes has answered or failed. Runs on the event loop.
 */
final class HedgedCapture {
    private static final Duration FIRST_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_DELAY = Duration.ofSeconds(1);
    private static final int FIRST_NODE_COUNT = 5;

    /** Bounds the load on a CMS that is slow rather than down. */
    private static final int MAX_PENDING_COUNT = 4;

    record Capture(String endpoint, CapturedMetadata metadata) {}

    private final CompletableFuture<Capture> result = new CompletableFuture<>();
    private final Set<String> pendingEndpoints = new HashSet<>();
    private final Set<String> endedEndpoints = new HashSet<>();
    private final EventLoop loop;
    private final List<String> endpoints;
    private final Epoch fillHistoryStart;
    private final Function<String, CompletableFuture<CapturedMetadata>> call;
    private final BiConsumer<HedgedCapture, Throwable> failureListener;
    private Optional<Capture> withoutHistory = Optional.empty();
    private int nextIndex;

    private HedgedCapture(
            EventLoop loop,
            List<String> endpoints,
            Epoch fillHistoryStart,
            Function<String, CompletableFuture<CapturedMetadata>> call,
            BiConsumer<HedgedCapture, Throwable> failureListener) {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("endpoints must not be empty");
        }
        this.loop = loop;
        this.endpoints = endpoints;
        this.fillHistoryStart = fillHistoryStart;
        this.call = call;
        this.failureListener = failureListener;
    }

    /** Tries all {@code endpoints} repeatedly, until one succeeds or the caller cancels the result. */
    static CompletableFuture<Capture> captureWithRetries(
            EventLoop loop,
            List<String> endpoints,
            Epoch fillHistoryStart,
            Function<String, CompletableFuture<CapturedMetadata>> call,
            Consumer<Throwable> failureListener) {
        return new HedgedCapture(
                        loop, endpoints, fillHistoryStart, call, (capture, failure) -> failureListener.accept(failure))
                .startCalls();
    }

    /** Fails once the first few {@code endpoints} have failed. */
    static CompletableFuture<Capture> captureOnce(
            EventLoop loop,
            List<String> endpoints,
            Epoch fillHistoryStart,
            Function<String, CompletableFuture<CapturedMetadata>> call) {
        return new HedgedCapture(loop, endpoints, fillHistoryStart, call, (capture, failure) -> {
                    if (capture.haveFirstNodesEnded()) {
                        capture.result.completeExceptionally(failure);
                    }
                })
                .startCalls();
    }

    private CompletableFuture<Capture> startCalls() {
        callAndRepeat(FIRST_DELAY);
        return result;
    }

    private void callAndRepeat(Duration delay) {
        if (!result.isDone()) {
            loop.schedule(delay, () -> callAndRepeat(Collections.min(List.of(delay.multipliedBy(2), MAX_DELAY))));
            callNextNode();
        }
    }

    private void callNextNode() {
        if (result.isDone() || pendingEndpoints.size() >= Math.min(MAX_PENDING_COUNT, endpoints.size())) {
            return;
        }
        while (pendingEndpoints.contains(endpoints.get(nextIndex % endpoints.size()))) {
            nextIndex++;
        }
        String endpoint = endpoints.get(nextIndex++ % endpoints.size());
        pendingEndpoints.add(endpoint);
        loop.onCompletion(
                call.apply(endpoint),
                metadata -> {
                    Capture capture = new Capture(endpoint, metadata);
                    if (metadata.response().getPlacementHistory().getComplete()
                            && metadata.hasFillHistory(fillHistoryStart)) {
                        result.complete(capture);
                    }
                    withoutHistory = withoutHistory.or(() -> Optional.of(capture));
                    endCall(endpoint);
                },
                failure -> {
                    endCall(endpoint);
                    failureListener.accept(this, failure);
                });
    }

    private void endCall(String endpoint) {
        pendingEndpoints.remove(endpoint);
        endedEndpoints.add(endpoint);
        if (haveFirstNodesEnded()) {
            withoutHistory.ifPresent(result::complete);
        } else if (nextIndex < countFirstNodes()) {
            callNextNode();
        }
    }

    private boolean haveFirstNodesEnded() {
        return endedEndpoints.containsAll(endpoints.subList(0, countFirstNodes()));
    }

    private int countFirstNodes() {
        return Math.min(FIRST_NODE_COUNT, endpoints.size());
    }
}
