package io.schemafence.plugin.snapshot;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.plugin.memtable.CaptureOutput;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.node.PluginThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.cassandra.schema.TableId;

/** Pins the tables of one snapshot at a time, on a fixed number of threads. Thread-safe. */
final class CaptureWorkers implements AutoCloseable {
    private final Semaphore permit = new Semaphore(1);
    private final int threadCount;
    private final ExecutorService executor;
    private final MemtableCapture memtables;
    private final TablePinner pinner;

    CaptureWorkers(String purpose, int threadCount, MemtableCapture memtables, SstablePinner sstables) {
        this.threadCount = threadCount;
        this.memtables = memtables;
        executor = Executors.newFixedThreadPool(threadCount, PluginThreads.createFactory(purpose));
        pinner = new TablePinner(memtables, sstables);
    }

    /**
     * Returns the tables that were left out because they are being dropped. Any failure ends the snapshot.
     *
     * @param pacingDelay for how long the threads run at full speed
     */
    Set<TableId> pinTables(Snapshot snapshot, List<TablePinner.Task> tasks, Duration pacingDelay) {
        Queue<TablePinner.Task> pendingTasks = new ConcurrentLinkedQueue<>(tasks);
        Queue<TableId> droppedTables = new ConcurrentLinkedQueue<>();
        while (!Uninterruptibles.tryAcquireUninterruptibly(permit, Duration.ofSeconds(1))) {
            snapshot.checkActive();
        }
        try {
            memtables.removeObsoleteImages();
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(
                                    () -> runWorker(
                                            snapshot, pendingTasks, droppedTables, new CaptureThrottle(pacingDelay)),
                                    executor))
                            .limit(threadCount)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            permit.release();
        }
        snapshot.checkActive();
        return Set.copyOf(droppedTables);
    }

    private void runWorker(
            Snapshot snapshot,
            Queue<TablePinner.Task> pendingTasks,
            Queue<TableId> droppedTables,
            CaptureThrottle throttle) {
        Runnable yieldPoint = () -> {
            throttle.pauseIfDue();
            snapshot.checkActive();
        };
        try (CaptureOutput output = memtables.openOutput(throttle::recordWrite)) {
            for (TablePinner.Task task = pendingTasks.poll(); task != null; task = pendingTasks.poll()) {
                if (!pinner.pinTable(snapshot, task, output, yieldPoint)) {
                    droppedTables.add(task.table().id);
                }
            }
            memtables.commitOutput(output);
        } catch (IOException | RuntimeException | Error e) {
            if (snapshot.isActive()) {
                // The cause can be a damaged spool file.
                memtables.removeAllImages();
            }
            snapshot.fail(e);
        }
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
