package io.schemafence.plugin.snapshot;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.plugin.memtable.CaptureOutput;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.node.PluginThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;

/** Pins the tables of one snapshot at a time, on at most a quarter of the node's processors. Thread-safe. */
final class CaptureWorkers implements AutoCloseable {
    private static final int THREAD_COUNT =
            Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));

    private final ExecutorService executor =
            Executors.newFixedThreadPool(THREAD_COUNT, PluginThreads.createFactory("capture"));
    /** Held while tables are captured or images removed. */
    private final Semaphore permit = new Semaphore(1);

    private final AtomicBoolean imagesInvalid = new AtomicBoolean();
    private final MemtableCapture memtables;
    private final TablePinner pinner;

    CaptureWorkers(MemtableCapture memtables, SstablePinner sstables) {
        this.memtables = memtables;
        pinner = new TablePinner(memtables, sstables);
    }

    /** Returns the tables that were left out because they are being dropped. Any failure ends the snapshot. */
    List<TableId> pinTables(Snapshot snapshot, List<TableMetadata> tables) {
        Queue<TableMetadata> pendingTables = new ConcurrentLinkedQueue<>(tables);
        Queue<TableId> droppedTables = new ConcurrentLinkedQueue<>();
        while (!Uninterruptibles.tryAcquireUninterruptibly(permit, Duration.ofSeconds(1))) {
            snapshot.checkActive();
        }
        try {
            removeImages();
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(
                                    () -> runWorker(snapshot, pendingTables, droppedTables), executor))
                            .limit(THREAD_COUNT)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            permit.release();
        }
        snapshot.checkActive();
        return List.copyOf(droppedTables);
    }

    private void runWorker(Snapshot snapshot, Queue<TableMetadata> pendingTables, Queue<TableId> droppedTables) {
        CaptureThrottle throttle = new CaptureThrottle();
        Runnable yieldPoint = () -> {
            throttle.pauseIfDue();
            snapshot.checkActive();
        };
        try (CaptureOutput output = memtables.openOutput(throttle::recordWrite)) {
            for (TableMetadata table = pendingTables.poll(); table != null; table = pendingTables.poll()) {
                if (!pinner.pinTable(snapshot, table, output, yieldPoint)) {
                    droppedTables.add(table.id);
                }
            }
        } catch (IOException | RuntimeException | Error e) {
            // Images of this worker's earlier tables may not have reached the disk.
            invalidateImages();
            snapshot.fail(e);
        }
    }

    /** Has all kept images removed before the next capture. Pinned ones stay on disk until they are released. */
    void invalidateImages() {
        imagesInvalid.set(true);
    }

    /** Does nothing during a capture. */
    void removeUnusedImages() {
        if (permit.tryAcquire()) {
            try {
                removeImages();
            } finally {
                permit.release();
            }
        }
    }

    private void removeImages() {
        if (imagesInvalid.getAndSet(false)) {
            memtables.removeAllImages();
        } else {
            memtables.removeObsoleteImages();
        }
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
