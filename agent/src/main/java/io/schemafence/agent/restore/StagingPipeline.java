package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.stream.ExtentLoader;
import io.schemafence.agent.restore.stream.FileStreamServer;
import io.schemafence.agent.restore.stream.TableExtents;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.StagedSstable;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.repository.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Builds the SSTables of many tables. The calling thread reads manifests and small files one batch ahead of the workers,
 * which download, verify and merge. Memory does not depend on the number of tables.
 */
public final class StagingPipeline implements Closeable {
    /** More than the cores of a small node, because building a small SSTable mostly waits for syncs. */
    private static final int WORKER_COUNT = 8;

    private static final int DOWNLOAD_THREAD_COUNT = 16;
    private static final int PREFETCH_MEMORY_BYTES = 16 << 20;
    /** Divided among the pipelines that are running. */
    private static final int EXTENT_MEMORY_BYTES = 56 << 20;

    private final ExecutorService workers = createThreadPool("restore-build", WORKER_COUNT);
    private final ExecutorService downloads = createThreadPool("restore-download", DOWNLOAD_THREAD_COUNT);
    private final Semaphore prefetchMemory = new Semaphore(PREFETCH_MEMORY_BYTES);
    private final AtomicReference<TableRestoreException> failure = new AtomicReference<>();
    private final StagingClient plugin;
    private final FileStreamServer streams;
    private final ExtentLoader loader;
    private final TaskRunner runner;

    /** Creates a pipeline whose extents go to {@code spillDirectory} when they do not fit in memory. */
    public StagingPipeline(ObjectStore store, StagingClient plugin, Path spillDirectory) throws IOException {

        this.plugin = plugin;
        streams = new FileStreamServer(plugin.getSocketDirectory());
        loader = new ExtentLoader(
                new PackReader(store), downloads, () -> EXTENT_MEMORY_BYTES / plugin.countPipelines(), spillDirectory);
        runner = new TaskRunner(plugin, streams);
    }

    static ExecutorService createThreadPool(String name, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount,
                new ThreadFactoryBuilder()
                        .setNameFormat(name + "-%d")
                        .setDaemon(true)
                        .build());
    }

    /**
     * Returns when every table is complete. It is called once.
     *
     * @param counterSalt if not empty, counter shards get IDs derived from it
     * @throws TableRestoreException as soon as one table fails; the pipeline must then be closed
     */
    public void stageTables(
            SourceNodes sources, List<PlannedTable> tables, String counterSalt, SstableDestination destination)
            throws InterruptedException {
        plugin.enterPipeline();
        try {
            for (List<PlannedTable> batch : sources.groupIntoBatches(tables)) {
                stageBatch(sources, batch, counterSalt, destination);
            }
            acquireMemory(PREFETCH_MEMORY_BYTES);
        } finally {
            plugin.exitPipeline();
        }
    }

    public long getDownloadedBytes() {
        return loader.getDownloadedBytes();
    }

    /** Interrupts the running tasks and waits for them. */
    @Override
    public void close() throws IOException {
        workers.shutdownNow();
        downloads.shutdownNow();
        streams.close();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(workers, Duration.ofMinutes(1))
                && Uninterruptibles.awaitTerminationUninterruptibly(downloads, Duration.ofMinutes(1));
    }

    private void stageBatch(
            SourceNodes sources, List<PlannedTable> batch, String counterSalt, SstableDestination destination)
            throws InterruptedException {
        IdentityHashMap<TableWork, Set<Extent>> smallExtents = new IdentityHashMap<>();
        Map<Extent, byte[]> contents;
        try {
            ListMultimap<TableId, ReplicaEntry> entries = sources.readEntries(batch);
            for (PlannedTable table : batch) {
                TableWork work = TableWork.planTable(table, entries.get(table.id()), counterSalt);
                smallExtents.put(work, work.selectSmallExtents());
            }
            contents = loader.readSmallExtents(
                    smallExtents.values().stream().flatMap(Set::stream).toList());
        } catch (RuntimeException e) {
            if (batch.size() == 1) {
                throw new TableRestoreException(batch.get(0).getQualifiedName(), e);
            }
            // One request serves many tables. Reading them one by one finds the table to name in the error.
            for (PlannedTable table : batch) {
                stageBatch(sources, List.of(table), counterSalt, destination);
            }
            return;
        }
        for (Map.Entry<TableWork, Set<Extent>> work : smallExtents.entrySet()) {
            submitTable(
                    work.getKey(),
                    Maps.toMap(work.getValue(), extent -> requireNonNull(contents.get(extent))),
                    destination);
        }
    }

    private void submitTable(TableWork work, Map<Extent, byte[]> prefetched, SstableDestination destination)
            throws InterruptedException {
        long prefetchedBytes =
                prefetched.values().stream().mapToLong(bytes -> bytes.length).sum();
        int memoryBytes = (int) Math.min(PREFETCH_MEMORY_BYTES, work.estimateMemoryBytes() + prefetchedBytes);
        acquireMemory(memoryBytes);
        TableExtents extents = new TableExtents(loader, prefetched);
        List<CompletableFuture<StagedSstable>> results = work.tasks().stream()
                .map(task -> CompletableFuture.supplyAsync(() -> runTask(work, task, extents, destination), workers))
                .toList();
        var unused = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    extents.close();
                    destination.completeTable(
                            work.table(),
                            results.stream()
                                    .map(CompletableFuture::join)
                                    .filter(sstable -> sstable.getComponentSizesCount() > 0)
                                    .toList());
                    prefetchMemory.release(memoryBytes);
                })
                .exceptionally(cause -> {
                    throw recordFailure(work, cause);
                });
    }

    private StagedSstable runTask(
            TableWork work, BuildTask task, TableExtents extents, SstableDestination destination) {
        try {
            return destination.obtainSstable(
                    work.table(), task, directory -> runner.runTask(work, task, extents, directory));
        } catch (IOException | RuntimeException e) {
            throw recordFailure(work, e);
        }
    }

    /** Keeps the first failure, and wakes the thread that waits for memory. */
    private TableRestoreException recordFailure(TableWork work, Throwable cause) {
        TableRestoreException exception = new TableRestoreException(work.table().getQualifiedName(), cause);
        if (failure.compareAndSet(null, exception)) {
            prefetchMemory.release(PREFETCH_MEMORY_BYTES);
        }
        return exception;
    }

    private void acquireMemory(int byteCount) throws InterruptedException {
        prefetchMemory.acquire(byteCount);
        TableRestoreException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
    }
}
