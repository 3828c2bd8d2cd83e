package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.node.ClientLatency;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.utils.NativeLibrary;

/** Spreads one capturing thread's processor time and disk writes while the node serves clients. Not thread-safe. */
final class CaptureThrottle {
    private static final long MAX_DIRTY_BYTES = 1 << 20;

    private final CapturePacer pacer;
    private final Set<Path> dirtyFiles = new HashSet<>();
    private long dirtyBytes;

    CaptureThrottle(Duration pacingDelay) {
        pacer = new CapturePacer(ClientLatency::countRequests, System.nanoTime() + pacingDelay.toNanos());
    }

    void pauseIfDue() {
        LockSupport.parkNanos(pacer.reservePauseNanos(System.nanoTime()));
    }

    /**
     * Left alone, the kernel writes a whole capture back at once, and the syncs of a schema change wait behind it.
     * POSIX_FADV_DONTNEED starts the writeback without waiting, and evicts the pages that are already written.
     */
    void recordWrite(Path file, int byteCount) {
        pacer.recordWrite(byteCount);
        dirtyFiles.add(file);
        dirtyBytes += byteCount;
        if (dirtyBytes >= MAX_DIRTY_BYTES && pacer.isServingClients()) {
            dirtyFiles.forEach(path -> NativeLibrary.trySkipCache(path.toString(), 0, 0));
            dirtyFiles.clear();
            dirtyBytes = 0;
        }
    }
}
