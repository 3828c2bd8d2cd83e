package io.schemafence.manager.restore.node;

import io.schemafence.manager.eventloop.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the bytes of the requests in flight. gRPC copies a plan of megabytes into direct memory for each node. */
public final class RequestBudget {
    static final int MAX_BYTES = 64 << 20;

    private record Request(int byteCount, Runnable sender) {}

    private final Queue<Request> waitingRequests = new ArrayDeque<>();
    private final EventLoop loop;
    private int usedBytes;

    public RequestBudget(EventLoop loop) {
        this.loop = loop;
    }

    /** Starts {@code call} once {@code requestBytes} fit. A larger request than the budget is sent alone. */
    public <T> CompletableFuture<T> sendRequest(int requestBytes, Supplier<CompletableFuture<T>> call) {
        int byteCount = Math.min(MAX_BYTES, requestBytes);
        CompletableFuture<T> result = new CompletableFuture<>();
        waitingRequests.add(new Request(
                byteCount, () -> loop.onCompletion(call.get(), result::complete, result::completeExceptionally)));
        sendWaitingRequests();
        return result.whenComplete((response, failure) -> {
            usedBytes -= byteCount;
            sendWaitingRequests();
        });
    }

    private void sendWaitingRequests() {
        while (!waitingRequests.isEmpty()
                && usedBytes + waitingRequests.element().byteCount() <= MAX_BYTES) {
            Request request = waitingRequests.remove();
            usedBytes += request.byteCount();
            request.sender().run();
        }
    }
}
