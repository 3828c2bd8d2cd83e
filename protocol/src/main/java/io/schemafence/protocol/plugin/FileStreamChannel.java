package io.schemafence.protocol.plugin;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * A connection over which the plugin reads saved files from the agent, so that a merge needs no copy of its inputs on
 * disk. A request is a stream ID (8 bytes), an offset (8) and a maximum length (4). The reply is a length (4) and that
 * many bytes. A maximum length of 0 closes the stream, and has no reply.
 * The agent reports a failure by closing the connection. Not thread-safe.
 */
public final class FileStreamChannel implements Closeable {
    private static final int MAX_READ_LENGTH = 1 << 20;

    private final SocketChannel channel;
    private final ByteBuffer request = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
    private final ByteBuffer replyLength = ByteBuffer.allocate(Integer.BYTES);

    public FileStreamChannel(SocketChannel channel) {
        this.channel = channel;
    }

    /** The agent's source of bytes. */
    public interface Handler {
        /** Returns between 1 and {@code maxLength} bytes from {@code offset}. */
        ByteBuffer readBytes(long streamId, long offset, int maxLength) throws IOException;

        void closeStream(long streamId) throws IOException;
    }

    /** Reads at least one byte into {@code destination}. */
    public void readBytes(long streamId, long offset, ByteBuffer destination) throws IOException {
        request.clear().putLong(streamId).putLong(offset).putInt(Math.min(destination.remaining(), MAX_READ_LENGTH));
        writeFully(request.flip());
        readFully(replyLength.clear());
        int length = replyLength.getInt(0);
        readFully(destination.slice(destination.position(), length));
        destination.position(destination.position() + length);
    }

    /** Tells the agent that no more of the file will be read. */
    public void closeStream(long streamId) throws IOException {
        writeFully(request.clear().putLong(streamId).putLong(0).putInt(0).flip());
    }

    /** Answers requests until the peer closes the connection. */
    public void serveRequests(Handler handler) throws IOException {
        while (channel.read(request.clear()) >= 0) {
            readFully(request);
            long streamId = request.flip().getLong();
            long offset = request.getLong();
            int maxLength = request.getInt();
            if (offset < 0 || maxLength < 0 || maxLength > MAX_READ_LENGTH) {
                throw new IOException("Invalid read of " + maxLength + " bytes at offset " + offset);
            }
            if (maxLength == 0) {
                handler.closeStream(streamId);
            } else {
                ByteBuffer bytes = handler.readBytes(streamId, offset, maxLength);
                writeFully(replyLength.clear().putInt(0, bytes.remaining()), bytes);
            }
        }
    }

    private void readFully(ByteBuffer destination) throws IOException {
        while (destination.hasRemaining()) {
            if (channel.read(destination) < 0) {
                throw new EOFException("The peer has closed the file stream");
            }
        }
    }

    private void writeFully(ByteBuffer... buffers) throws IOException {
        while (buffers[buffers.length - 1].hasRemaining()) {
            channel.write(buffers);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
