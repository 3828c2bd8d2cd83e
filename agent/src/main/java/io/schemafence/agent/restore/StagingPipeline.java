package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** A batch costs one request for each pack that holds some of its small files. See journal/restore-speed.md. */
    private static final int MAX_BATCH_MEMORY_BYTES = 28 << 20;

    /** Divided among the pipelines that are running, like {@link #EXTENT_MEMORY_BYTES}. */
    private static final int PREFETCH_MEMORY_BYTES = 40 << 20;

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
            List<PendingTable> batch = new ArrayList<>();
            int batchBytes = 0;
            for (List<PlannedTable> group : sources.groupTables(tables)) {
                for (PendingTable table : planTables(sources, group, counterSalt)) {
                    if (batchBytes + table.memoryBytes() > MAX_BATCH_MEMORY_BYTES) {
                        stageBatch(batch, destination);
                        batch.clear();
                        batchBytes = 0;
                    }
                    batch.add(table);
                    batchBytes += table.memoryBytes();
                }
            }
            stageBatch(batch, destination);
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

    private List<PendingTable> planTables(SourceNodes sources, List<PlannedTable> group, String counterSalt) {
        try {
            ListMultimap<TableId, ReplicaEntry> entries = sources.readEntries(group);
            return group.stream()
                    .map(table -> TableWork.planTable(table, entries.get(table.id()), counterSalt))
                    .map(work -> new PendingTable(work, (int)
                            Math.min(PREFETCH_MEMORY_BYTES, work.estimateMemoryBytes() * plugin.countPipelines())))
                    .toList();
        } catch (RuntimeException e) {
            if (group.size() == 1) {
                throw new TableRestoreException(group.get(0).getQualifiedName(), e);
            }
            // One request serves many tables. Reading them one by one finds the table to name in the error.
            return group.stream()
                    .flatMap(table -> planTables(sources, List.of(table), counterSalt).stream())
                    .toList();
        }
    }

    private void stageBatch(List<PendingTable> batch, SstableDestination destination) throws InterruptedException {
        acquireMemory(batch.stream().mapToInt(PendingTable::memoryBytes).sum());
        Map<Extent, byte[]> contents = readSmallExtents(Lists.transform(batch, PendingTable::work));
        for (PendingTable table : batch) {
            submitTable(
                    table,
                    Maps.toMap(table.work().smallExtents(), extent -> requireNonNull(contents.get(extent))),
                    destination);
        }
    }

    private Map<Extent, byte[]> readSmallExtents(List<TableWork> batch) {
        try {
            return loader.readSmallExtents(
                    batch.stream().flatMap(work -> work.smallExtents().stream()).toList());
        } catch (RuntimeException e) {
            if (batch.size() == 1) {
                throw new TableRestoreException(batch.get(0).table().getQualifiedName(), e);
            }
            // As in planTables, this finds the table to name in the error.
            Map<Extent, byte[]> contents = new HashMap<>();
            batch.forEach(work -> contents.putAll(readSmallExtents(List.of(work))));
            return contents;
        }
    }

    private void submitTable(PendingTable table, Map<Extent, byte[]> prefetched, SstableDestination destination) {
        TableWork work = table.work();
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
                    prefetchMemory.release(table.memoryBytes());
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

    /** A planned table, and its share of {@link #PREFETCH_MEMORY_BYTES}. */
    private record PendingTable(TableWork work, int memoryBytes) {}
}
