package io.schemafence.protocol.plugin;

import com.google.protobuf.MessageLite;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The handlers of a {@link PluginServer}. Thread-safe, so handlers can be added while the server runs. */
public final class MethodTable {
    private final Map<String, Handler<byte[], Reply>> handlers = new ConcurrentHashMap<>();
    private volatile Function<String, PluginException> refusal = MethodTable::createUnimplementedError;

    /**
     * Answers one call. Calls run concurrently and are never interrupted. The client sees a {@link PluginException}'s
     * code, {@code INVALID_ARGUMENT} for an {@link IllegalArgumentException}, and {@code INTERNAL} for anything else.
     */
    @FunctionalInterface
    public interface Handler<Q, R> {
        R handle(Q request) throws Exception;
    }

    /** {@code release} runs once {@code message} is no longer read. */
    record Reply(MessageLite message, Runnable release) {}

    /** Sets the handler of {@code method}, in place of any earlier one. */
    public <Q extends MessageLite, R extends MessageLite> void register(
            PluginMethod<Q, R> method, Handler<Q, R> handler) {
        handlers.put(
                method.name(),
                bytes -> new Reply(handler.handle(method.requestParser().parseFrom(bytes)), () -> {}));
    }

    /** Like {@link #register}. The handler gets an empty buffer that no other call uses until its response has been sent. */
    public <Q extends MessageLite, R extends MessageLite> void registerWithBuffer(
            PluginMethod<Q, R> method, BiFunction<Q, ReusableBuffer, R> handler) {
        // Two, because a client can send its next call before the previous one has released its buffer.
        Queue<ReusableBuffer> spares = new ArrayBlockingQueue<>(2);
        handlers.put(method.name(), bytes -> {
            ReusableBuffer buffer = Objects.requireNonNullElseGet(spares.poll(), ReusableBuffer::new);
            return new Reply(handler.apply(method.requestParser().parseFrom(bytes), buffer), () -> {
                buffer.clearContent();
                var unused = spares.offer(buffer);
            });
        });
    }

    /** Sets the function from the name of a method without a handler to the error that its caller gets. */
    public void setRefusal(Function<String, PluginException> refusal) {
        this.refusal = refusal;
    }

    /** The default refusal. */
    public static PluginException createUnimplementedError(String methodName) {
        return new PluginException(
                CallStatus.Code.UNIMPLEMENTED,
                "The plugin has no method " + methodName + ": its version differs from the agent's");
    }

    Reply invoke(String methodName, byte[] request) throws Exception {
        // Read first: the refusal can be replaced after the handlers that it stood in for are registered.
        Function<String, PluginException> currentRefusal = refusal;
        Handler<byte[], Reply> handler = handlers.get(methodName);
        if (handler == null) {
            throw currentRefusal.apply(methodName);
        }
        return handler.handle(request);
    }
}
