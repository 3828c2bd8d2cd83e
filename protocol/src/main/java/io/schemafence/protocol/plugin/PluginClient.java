package io.schemafence.protocol.plugin;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;

/** Calls the plugin. Thread-safe. Each call has its own connection, so a client outlives restarts of the node. */
public final class PluginClient {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

    private final Path socketPath;

    @FunctionalInterface
    private interface ResponseReader<R> {
        R readResponse(MessageChannel channel) throws IOException;
    }

    public PluginClient(Path socketPath) {
        this.socketPath = socketPath;
    }

    /** Calls {@code method} with a timeout of one minute. */
    public <Q extends MessageLite, R extends MessageLite> R call(PluginMethod<Q, R> method, Q request) {
        return call(method, request, DEFAULT_TIMEOUT);
    }

    /**
     * Calls {@code method} once.
     *
     * @throws PluginException with the handler's code; or with {@code UNAVAILABLE} if the connection fails, {@code
     *     DEADLINE_EXCEEDED} after {@code timeout}, or {@code CANCELLED} if the thread is interrupted. In these three
     *     cases the handler may still run to its end.
     */
    public <Q extends MessageLite, R extends MessageLite> R call(
            PluginMethod<Q, R> method, Q request, Duration timeout) {
        return sendRequest(method, request, timeout, channel -> channel.read(method.responseParser()));
    }

    /** Calls {@code method} with a timeout of one minute. The response's {@code bytes} fields are valid until {@code buffer} is used again. */
    public <Q extends MessageLite, R extends MessageLite> R callWithBuffer(
            PluginMethod<Q, R> method, Q request, ReusableBuffer buffer) {
        return sendRequest(method, request, DEFAULT_TIMEOUT, channel -> channel.read(method.responseParser(), buffer));
    }

    private <Q extends MessageLite, R extends MessageLite> R sendRequest(
            PluginMethod<Q, R> method, Q request, Duration timeout, ResponseReader<R> reader) {
        try (SocketChannel socket = SocketChannel.open(StandardProtocolFamily.UNIX);
                MessageChannel channel = new MessageChannel(socket)) {
            channel.startTimeout(timeout);
            socket.connect(UnixDomainSocketAddress.of(socketPath));
            channel.write(CallHeader.newBuilder().setMethod(method.name()).build(), request);
            CallStatus status = channel.read(CallStatus.parser());
            if (status.getCode() != CallStatus.Code.OK) {
                throw new PluginException(status.getCode(), status.getMessage());
            }
            return reader.readResponse(channel);
        } catch (ClosedByInterruptException e) {
            throw new PluginException(
                    CallStatus.Code.CANCELLED, "Plugin call " + method.name() + " was interrupted", e);
        } catch (ClosedChannelException e) {
            throw new PluginException(
                    CallStatus.Code.DEADLINE_EXCEEDED,
                    "Plugin call %s timed out after %d ms".formatted(method.name(), timeout.toMillis()),
                    e);
        } catch (IOException e) {
            throw new PluginException(
                    CallStatus.Code.UNAVAILABLE,
                    "The plugin does not answer at %s (%s): Cassandra is down, or the plugin is not loaded"
                            .formatted(socketPath, e.getMessage()),
                    e);
        }
    }
}
