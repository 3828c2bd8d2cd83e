package io.schemafence.plugin.spool;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A directory of append-only temporary files, each deleted when its last region is released. Thread-safe. */
public final class Spool {
    private static final long TOLERATED_DEAD_BYTES = 32 << 20;

    private final Path directory;
    private final AtomicLong fileCount = new AtomicLong();
    private final Set<SpoolFile> files = ConcurrentHashMap.newKeySet();

    public Spool(Path directory) {
        this.directory = directory;
    }

    /** Returns whether released regions take so much space that the owners of sparse regions should release them. */
    public boolean needsCompaction() {
        return files.stream().mapToLong(SpoolFile::getExcessDeadBytes).sum() > TOLERATED_DEAD_BYTES;
    }

    /** Returns whether someone else has deleted a file that is completely written and in use. */
    public boolean hasMissingFile() {
        return files.stream().anyMatch(SpoolFile::isMissing);
    }

    SpoolFile allocateFile(String extension) {
        SpoolFile file = new SpoolFile(directory.resolve(fileCount.incrementAndGet() + "." + extension), files::remove);
        files.add(file);
        return file;
    }
}
