package io.schemafence.protocol.plugin;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Length-delimited messages on a blocking socket. Not thread-safe. */
final class MessageChannel implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 * 1024;

    /** A channel copies each transfer through a direct buffer of its size, which the thread keeps. */
    private static final int MAX_TRANSFER_BYTES = 256 * 1024;

    private final SocketChannel socket;
    private final InputStream input;
    private final OutputStream output;
    private final CompletableFuture<Boolean> timedOut = new CompletableFuture<>();

    MessageChannel(SocketChannel socket) {
        this.socket = socket;
        input = new BufferedInputStream(Channels.newInputStream(socket), BUFFER_BYTES);
        output = new BufferedOutputStream(Channels.newOutputStream(socket), BUFFER_BYTES) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int sentCount = 0; sentCount < length; sentCount += MAX_TRANSFER_BYTES) {
                    super.write(bytes, offset + sentCount, Math.min(MAX_TRANSFER_BYTES, length - sentCount));
                }
            }
        };
    }

    /** Closes the socket after {@code timeout}, so that blocked operations throw {@code ClosedChannelException}. */
    void startTimeout(Duration timeout) {
        var unused = timedOut.completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(expired -> {
                    if (expired) {
                        close();
                    }
                });
    }

    void cancelTimeout() {
        timedOut.complete(false);
    }

    void write(MessageLite... messages) throws IOException {
        for (MessageLite message : messages) {
            message.writeDelimitedTo(output);
        }
        output.flush();
    }

    <T> T read(Parser<T> parser) throws IOException {
        return parser.parseFrom(readBytes(Integer.MAX_VALUE));
    }

    /** Replaces the content of {@code buffer}. The result's fields of type {@code bytes} are views of it. */
    <T> T read(Parser<T> parser, ReusableBuffer buffer) throws IOException {
        int length = readLength();
        if (length < 0) {
            throw new IOException("a message has the length " + length);
        }
        buffer.clearContent();
        readFully(buffer.reserveBytes(length), length);
        CodedInputStream message = buffer.wrapContent().newCodedInput();
        message.enableAliasing(true);
        return parser.parseFrom(message);
    }

    /** Skips a message longer than {@code maximumBytes}, so that its sender can go on to read the refusal. */
    byte[] readBytes(int maximumBytes) throws IOException {
        int length = readLength();
        if (length < 0 || length > maximumBytes) {
            input.skipNBytes(length);
            throw new PluginException(
                    CallStatus.Code.RESOURCE_EXHAUSTED,
                    "A message of %d bytes exceeds the plugin's limit of %d bytes"
                            .formatted(Integer.toUnsignedLong(length), maximumBytes));
        }
        ByteBuffer bytes = ByteBuffer.allocate(length);
        readFully(bytes, length);
        return bytes.array();
    }

    private int readLength() throws IOException {
        int firstByte = input.read();
        if (firstByte < 0) {
            throw new EOFException("the connection was closed");
        }
        return CodedInputStream.readRawVarint32(firstByte, input);
    }

    private void readFully(ByteBuffer target, int length) throws IOException {
        while (target.position() < length) {
            int count = input.read(
                    target.array(),
                    target.arrayOffset() + target.position(),
                    Math.min(MAX_TRANSFER_BYTES, length - target.position()));
            if (count < 0) {
                throw new EOFException("the connection was closed within a message");
            }
            target.position(target.position() + count);
        }
    }

    @Override
    public void close() {
        cancelTimeout();
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
