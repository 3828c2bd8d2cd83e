package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Keeps concurrent tasks from filling a disk that has room for each of them alone. Thread-safe. */
final class DiskReservations {
    private final Map<FileStore, Long> reservedBytes = new HashMap<>();
    private final Map<Path, FileStore> fileStores = new HashMap<>();

    /** Waits until {@code byteCount} fits beside the other reservations on the directory's disk, or there are none. */
    synchronized Closeable reserveSpace(Path dataDirectory, long byteCount) throws IOException, InterruptedException {
        if (!fileStores.containsKey(dataDirectory)) {
            fileStores.put(dataDirectory, Files.getFileStore(dataDirectory));
        }
        FileStore disk = requireNonNull(fileStores.get(dataDirectory));
        while (reservedBytes.getOrDefault(disk, 0L)
                > Math.max(0, RestoreSpaceGuard.getAvailableBytes(dataDirectory) - byteCount)) {
            wait();
        }
        addBytes(disk, byteCount);
        return () -> addBytes(disk, -byteCount);
    }

    private synchronized void addBytes(FileStore disk, long byteCount) {
        reservedBytes.merge(disk, byteCount, Long::sum);
        notifyAll();
    }
}
