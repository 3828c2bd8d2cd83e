package io.schemafence.agent.restore.stream;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An unlinked temporary file for the extent lists of large saved files. It is created on first use. Thread-safe. */
public final class ExtentSpool implements Closeable {
    private final Path directory;

    /** Not a channel, which the interrupt of one reader would close for all. */
    private @Nullable RandomAccessFile file;

    /** Where a list is stored. */
    record Location(long offset, int length) {}

    public ExtentSpool(Path directory) {
        this.directory = directory;
    }

    synchronized Location writeExtents(List<Extent> extents) {
        byte[] bytes = StoredFile.newBuilder().addAllExtents(extents).build().toByteArray();
        try {
            if (file == null) {
                Path path = Files.createTempFile(directory, "extents-", ".tmp");
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            Location location = new Location(file.length(), bytes.length);
            file.seek(location.offset());
            file.write(bytes);
            return location;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write a temporary file in " + directory + ": " + e, e);
        }
    }

    synchronized List<Extent> readExtents(Location location) {
        try {
            byte[] bytes = new byte[location.length()];
            requireNonNull(file).seek(location.offset());
            file.readFully(bytes);
            return StoredFile.parseFrom(bytes).getExtentsList();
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
