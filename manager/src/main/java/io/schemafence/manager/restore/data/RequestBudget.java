package io.schemafence.manager.restore.data;

import com.google.protobuf.MessageLite;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Bounds the bytes of the requests in flight. gRPC copies a plan of megabytes into direct memory for each node. */
final class RequestBudget {
    static final int MAX_BYTES = 64 << 20;

    private final Semaphore availableBytes = new Semaphore(MAX_BYTES, true);

    /** Waits until {@code request} fits, and passes it to {@code call}. A larger request than the budget is sent alone. */
    <Q extends MessageLite, R> R sendRequest(Q request, Function<Q, R> call) throws InterruptedException {
        int byteCount = Math.min(MAX_BYTES, request.getSerializedSize());
        availableBytes.acquire(byteCount);
        try {
            return call.apply(request);
        } finally {
            availableBytes.release(byteCount);
        }
    }
}
