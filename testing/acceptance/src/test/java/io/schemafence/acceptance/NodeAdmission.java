package io.schemafence.acceptance;

import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Bounds the Cassandra nodes that the test JVMs of one build run together. Each node holds a lock on one byte of a file, which
 * the kernel releases with the JVM.
 *
 * <p>Only a JVM's first cluster waits. Later ones take the locks that are free, because two JVMs that each wait for a second
 * cluster would deadlock, and a test may have started its timeouts.
 */
final class NodeAdmission {
    private static final long POLL_MILLIS = 200;

    private final FileChannel file;
    private final int capacity;
    private final BitSet heldIndexes = new BitSet();
    private boolean isAdmitted;

    NodeAdmission(Path path, int capacity) {
        file = Unchecked.call(() -> FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        this.capacity = capacity;
    }

    /** Closing the result releases the nodes. It may be closed more than once. */
    synchronized AutoCloseable admitNodes(int nodeCount) throws IOException, InterruptedException {
        List<FileLock> locks = new ArrayList<>();
        if (!isAdmitted) {
            // One JVM collects locks at a time, so that small clusters cannot starve a large one.
            try (FileLock queue = file.lock(capacity, 1, false)) {
                while (!acquireFreeLocks(locks, Math.min(nodeCount, capacity))) {
                    Thread.sleep(POLL_MILLIS);
                }
            }
            isAdmitted = true;
        }
        acquireFreeLocks(locks, nodeCount);
        return () -> releaseLocks(locks);
    }

    /** Returns whether {@code locks} has {@code count} elements. */
    private boolean acquireFreeLocks(List<FileLock> locks, int count) throws IOException {
        for (int index = 0; index < capacity && locks.size() < count; index++) {
            FileLock lock = heldIndexes.get(index) ? null : file.tryLock(index, 1, false);
            if (lock != null) {
                heldIndexes.set(index);
                locks.add(lock);
            }
        }
        return locks.size() == count;
    }

    private synchronized void releaseLocks(List<FileLock> locks) throws IOException {
        for (FileLock lock : locks) {
            lock.release();
            heldIndexes.clear((int) lock.position());
        }
        locks.clear();
    }
}
