package io.schemafence.agent.restore.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** An unlinked temporary file for the extent lists of large saved files and of logs. It is created on first use. Thread-safe. */
public final class ExtentSpool implements Closeable {
    private final Path directory;

    /** Not a channel, which the interrupt of one reader would close for all. */
    private @Nullable RandomAccessFile file;

    public ExtentSpool(Path directory) {
        this.directory = directory;
    }

    /** Appends {@code message}, and returns its offset. */
    public synchronized long writeMessage(MessageLite message) {
        byte[] bytes = message.toByteArray();
        try {
            if (file == null) {
                Path path = Files.createTempFile(directory, "extents-", ".tmp");
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            long offset = file.length();
            file.seek(offset);
            file.write(Bytes.concat(Ints.toByteArray(bytes.length), bytes));
            return offset;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a temporary file in " + directory + ": " + e, e);
        }
    }

    public synchronized <T> T readMessage(long offset, Parser<T> parser) {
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

    @Override
    public synchronized void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
