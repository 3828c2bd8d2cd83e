package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.agent.restore.stream.ExtentLoader;
import io.schemafence.agent.restore.stream.FileStreamServer;
import io.schemafence.agent.restore.stream.TableExtents;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Builds the SSTables of many tables. The calling thread reads manifests and small files one batch ahead of the threads
 * that feed the worker. Memory depends neither on the number of tables nor on their size.
 */
public final class StagingPipeline implements Closeable {
    private static final int DOWNLOAD_THREAD_COUNT = 16;

    /** A batch costs one request for each pack that holds some of its small files. See journal/restore-speed.md. */
    private static final int MAX_BATCH_MEMORY_BYTES = 28 << 20;

    /** Divided among the pipelines that are running, like {@link #EXTENT_MEMORY_BYTES}. */
    private static final int PREFETCH_MEMORY_BYTES = 40 << 20;

    private static final int EXTENT_MEMORY_BYTES = 56 << 20;

    private final ExecutorService builds = createThreadPool("restore-build", SstableWorker.MAX_BUILD_COUNT);
    private final ExecutorService downloads = createThreadPool("restore-download", DOWNLOAD_THREAD_COUNT);
    private final Map<TableId, PendingTable> pendingTables = new ConcurrentHashMap<>();
    private final StagingResources resources;
    private final BuildSstableRequest options;
    private final SstableDestination destination;
    private final PipelineState state;
    private final FileStreamServer streams;
    private final ExtentLoader loader;

    /** A table with the results of its finished parts, and the number of the others. */
    private record PendingTable(PlannedTable table, Queue<BuildResult> results, AtomicInteger partCount) {}

    /**
     * Creates a pipeline.
     *
     * @param options the fields that all requests to the worker share: {@code settings}, {@code sync}, {@code counter_salt}
     *     and {@code fragment_output}
     * @param spillDirectory where extents go that do not fit in memory
     */
    public StagingPipeline(
            StagingResources resources,
            BuildSstableRequest options,
            Path spillDirectory,
            SstableDestination destination)
            throws IOException {
        this(resources, resources.getStore(), options, spillDirectory, destination);
    }

    /** Creates a pipeline that reads packs from {@code packs}. */
    public StagingPipeline(
            StagingResources resources,
            ObjectStore packs,
            BuildSstableRequest options,
            Path spillDirectory,
            SstableDestination destination)
            throws IOException {
        this.resources = resources;
        this.options = options;
        this.destination = destination;
        state = new PipelineState(() -> PREFETCH_MEMORY_BYTES / resources.countPipelines());
        streams = new FileStreamServer(resources.getWorker().getSocketDirectory());
        loader = new ExtentLoader(
                new PackReader(packs),
                resources.getThrottles(),
                downloads,
                () -> EXTENT_MEMORY_BYTES / resources.countPipelines(),
                spillDirectory);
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
     * @throws TableRestoreException as soon as one table fails, unless the destination continues; the pipeline must then be closed
     */
    public void stageTables(SourceNodes sources, List<PlannedTable> tables) throws InterruptedException {
        tables.forEach(table -> pendingTables.put(
                table.id(), new PendingTable(table, new ConcurrentLinkedQueue<>(), new AtomicInteger())));
        List<List<PlannedTable>> groups = sources.groupTables(tables);
        Iterables.concat(groups)
                .forEach(part ->
                        requireNonNull(pendingTables.get(part.id())).partCount().incrementAndGet());
        while (!groups.isEmpty()) {
            stageGroups(sources, groups);
            groups = state.awaitReplacements().stream()
                    .sorted(Comparator.comparing(PlannedTable::id))
                    .map(List::of)
                    .toList();
        }
    }

    /** Interrupts the running tasks and waits for them. */
    @Override
    public void close() throws IOException {
        builds.shutdownNow();
        downloads.shutdownNow();
        streams.close();
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(builds, Duration.ofMinutes(1))
                && Uninterruptibles.awaitTerminationUninterruptibly(downloads, Duration.ofMinutes(1));
    }

    private void stageGroups(SourceNodes sources, List<List<PlannedTable>> groups) throws InterruptedException {
        List<TableWork> batch = new ArrayList<>();
        long batchBytes = 0;
        for (List<PlannedTable> group : groups) {
            for (SourceNodes.TableEntries table : sources.readEntries(group)) {
                TableWork work;
                try {
                    work = planTable(sources, table);
                } catch (TableRestoreException e) {
                    if (destination.tryFailTable(table.table(), e)) {
                        continue;
                    }
                    throw e;
                }
                if (batchBytes + work.memoryBytes() > MAX_BATCH_MEMORY_BYTES / resources.countPipelines()) {
                    stageBatch(batch, batchBytes);
                    batch.clear();
                    batchBytes = 0;
                }
                batch.add(work);
                batchBytes += work.memoryBytes();
            }
        }
        stageBatch(batch, batchBytes);
    }

    private TableWork planTable(SourceNodes sources, SourceNodes.TableEntries entries) {
        PlannedTable table = entries.table();
        List<ReplicaEntry> readable = new ArrayList<>(entries.entries());
        try {
            for (UnreadableReplicaException failure : entries.failures()) {
                if (!failure.getIntactEntries().isEmpty() && destination.tryOmitInput(table, failure)) {
                    readable.addAll(failure.getIntactEntries());
                } else {
                    table = destination.skipReplica(table, failure);
                }
            }
        } catch (RuntimeException e) {
            throw new TableRestoreException(table.getQualifiedName(), e);
        }
        return table.sourceRanges()
                        .keySet()
                        .equals(entries.table().sourceRanges().keySet())
                ? TableWork.planTable(
                        table,
                        readable.stream().filter(destination::acceptsEntry).toList(),
                        options.getCounterSalt(),
                        options.hasFragmentOutput())
                : planTable(sources, sources.readEntries(List.of(table)).get(0));
    }

    private void stageBatch(List<TableWork> batch, long batchBytes) throws InterruptedException {
        state.reserveMemory(batchBytes);
        Map<Extent, byte[]> contents = loader.readSmallExtents(
                batch.stream().flatMap(work -> work.smallExtents().stream()).toList());
        for (TableWork work : batch) {
            TableExtents extents = new TableExtents(
                    loader,
                    Maps.toMap(
                            Sets.intersection(work.smallExtents(), contents.keySet()),
                            extent -> requireNonNull(contents.get(extent))));
            TaskSequence tasks = new TaskSequence(
                    work, new TaskRunner(resources.getWorker(), streams, options, work, extents), destination);
            var unused = tasks.startTasks(builds)
                    .thenAccept(outcome -> {
                        extents.close();
                        outcome.replacement()
                                .ifPresentOrElse(
                                        state::addReplacement, () -> completePart(work.table(), outcome.results()));
                        state.releaseMemory(work.memoryBytes());
                    })
                    .whenComplete((ignored, failure) -> {
                        if (failure == null) {
                            return;
                        }
                        var exception = new TableRestoreException(work.table().getQualifiedName(), failure);
                        if (destination.tryFailTable(work.table(), exception)) {
                            tasks.runAfterTermination(() -> {
                                extents.close();
                                state.releaseMemory(work.memoryBytes());
                            });
                        } else {
                            state.recordFailure(exception);
                        }
                    });
        }
    }

    private void completePart(PlannedTable part, List<BuildResult> results) {
        PendingTable pending = requireNonNull(pendingTables.get(part.id()));
        pending.results().addAll(results);
        if (pending.partCount().decrementAndGet() == 0) {
            pendingTables.remove(part.id());
            destination.completeTable(pending.table(), List.copyOf(pending.results()));
        }
    }
}
