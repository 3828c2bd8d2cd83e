package io.schemafence.agent.restore.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** An unlinked temporary file for the extent lists of large saved files and of logs. It is created on first use. Thread-safe. */
public final class ExtentSpool implements Closeable {
    /** An hour of log can have millions of small messages. */
    private static final int BUFFER_BYTES = 64 << 10;

    private final Path directory;
    private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
    private long writtenBytes;

    /** Not a channel, which the interrupt of one reader would close for all. */
    private @Nullable RandomAccessFile file;

    public ExtentSpool(Path directory) {
        this.directory = directory;
    }

    /** Appends {@code message}, and returns its offset. */
    public synchronized long writeMessage(MessageLite message) {
        long offset = writtenBytes + unwritten.size();
        unwritten.writeBytes(Ints.toByteArray(message.getSerializedSize()));
        unwritten.writeBytes(message.toByteArray());
        if (unwritten.size() >= BUFFER_BYTES) {
            flushBuffer();
        }
        return offset;
    }

    public synchronized <T> T readMessage(long offset, Parser<T> parser) {
        if (offset >= writtenBytes) {
            flushBuffer();
        }
        try {
            byte[] length = new byte[Integer.BYTES];
            requireNonNull(file).seek(offset);
            file.readFully(length);
            byte[] bytes = new byte[Ints.fromByteArray(length)];
            file.readFully(bytes);
            return parser.parseFrom(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read a temporary file in " + directory + ": " + e, e);
        }
    }

    private void flushBuffer() {
        try {
            if (file == null) {
                Path path = Files.createTempFile(directory, "extents-", ".tmp");
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            file.seek(writtenBytes);
            file.write(unwritten.toByteArray());
            writtenBytes += unwritten.size();
            unwritten.reset();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a temporary file in " + directory + ": " + e, e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
