package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.peer.FragmentSource;
import io.schemafence.agent.restore.peer.FragmentStore;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.TableBatch;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ReadFragmentsRequest;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.FragmentOutput;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This agent's work as a reader in one restore. It builds the active batches of the saved nodes that the schedule gives
 * it, and serves them to the targets. It outlives the restore's jobs on this node, and stores nothing that cannot be built
 * again. Thread-safe.
 */
final class SourceReader implements FragmentSource, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceReader.class);

    /** The second build keeps the store busy while the first one finishes its last tasks. */
    private static final int BUILD_THREAD_COUNT = 2;

    private static final int MANIFEST_THREAD_COUNT = 16;

    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(5);

    /** The cached packs of all saved nodes take at most this fraction of the free space. */
    private static final int CACHE_SPACE_DIVISOR = 8;

    private final RestoreId restoreId;
    private final RootManifest root;
    private final List<PlannedTable> tables;
    private final List<TableBatch> batches;
    private final FragmentBuild.Shared shared;
    private final ExecutorService builders = StagingPipeline.createThreadPool("restore-reader", BUILD_THREAD_COUNT);
    private final ExecutorService cleaner = StagingPipeline.createThreadPool("restore-cleaner", 1);

    /** Not those of the node, because they wait for the rate limit while they read the packs of a log. */
    private final ExecutorService manifestReaders =
            StagingPipeline.createThreadPool("restore-runs", MANIFEST_THREAD_COUNT);

    private final Map<HostId, SavedSource> sources = new HashMap<>();
    private final Map<FragmentBuild.Key, FragmentBuild> builds = new LinkedHashMap<>();
    private final Map<FragmentBuild, Thread> runningBuilds = new HashMap<>();
    private final Set<FragmentBuild> finishedBuilds = new HashSet<>();
    private ReaderSchedule schedule = ReaderSchedule.NONE;

    /** Absent from a failure until the next job starts. No build starts meanwhile. */
    private Optional<Owner> owner = Optional.empty();

    private int finishedBuildCount;
    private boolean isClosed;

    /** The job whose progress reports this reader's failures to the manager. */
    record Owner(FailureIsolation isolation, Consumer<Throwable> failureHandler) {}

    /** Serves the restore from now on, and builds nothing until it has an owner and a schedule. */
    SourceReader(RestoreId restoreId, StagingPlan request, NodePlan plan, RestoreServices services) throws IOException {
        this.restoreId = restoreId;
        root = plan.sources().getRoot();
        tables = plan.tables();
        batches = TableBatch.groupTables(request, tables);
        shared = new FragmentBuild.Shared(
                services,
                BuildSstableRequest.newBuilder()
                        .setSettings(plan.target().getSettings())
                        .setFragmentOutput(FragmentOutput.newBuilder().addAllCutTokens(request.getCutTokensList()))
                        .build(),
                plan.getDirectories().getFragmentDirectories(restoreId),
                new FragmentStore(),
                request.getAllowIncomplete());
        deleteDirectories();
        for (Path directory : shared.directories()) {
            Files.createDirectories(directory);
        }
        services.listener().addRestore(restoreId, this);
        services.listener().tryOpenPort();
        for (int index = 0; index < BUILD_THREAD_COUNT; index++) {
            builders.execute(this::runBuilds);
        }
    }

    /** Resumes the builds after a failure. */
    synchronized void setOwner(Owner newOwner) {
        owner = Optional.of(newOwner);
        notifyAll();
    }

    synchronized ReaderSchedule getSchedule() {
        return schedule;
    }

    synchronized void addProgress(NodeRestoreProgress.Builder progress) {
        progress.setFinishedBuildCount(finishedBuildCount);
    }

    /** Keeps each build whose tokens still suffice, and deletes the others. */
    void applySchedule(ReaderSchedule newSchedule) {
        shared.services().listener().tryOpenPort();
        Map<FragmentBuild.Key, ImmutableRangeSet<Long>> expected = newSchedule.listLocalBuilds(batches);
        synchronized (this) {
            if (isClosed) {
                return;
            }
            schedule = newSchedule;
            Map<FragmentBuild.Key, FragmentBuild> previous = new HashMap<>(builds);
            builds.clear();
            expected.forEach((key, ranges) -> builds.put(
                    key,
                    previous.containsKey(key) && previous.get(key).getRanges().enclosesAll(ranges)
                            ? requireNonNull(previous.remove(key))
                            : new FragmentBuild(shared, key, ranges)));
            previous.values().forEach(this::discardBuild);
            closeUnusedSources();
            notifyAll();
        }
    }

    @Override
    public FragmentListing listFragments(ListFragmentsRequest request) throws InterruptedException {
        InvalidInputException.checkInput(
                request.getBatchIndex() >= 0 && request.getBatchIndex() < batches.size(),
                "batch_index is %s, but the restore has %s batches",
                request.getBatchIndex(),
                batches.size());
        TableBatch batch = batches.get(request.getBatchIndex());
        List<FragmentBuild.Key> keys = ReaderSchedule.listKeys(HostId.fromBytes(request.getSourceHostId()), batch);
        ImmutableRangeSet<Long> ranges = TokenRanges.toRangeSet(request.getRangesList());
        replaceCorruptBuilds(keys, request.getCorruptFileIdsList());
        List<FragmentBuild> finished = awaitBuilds(keys, ranges);
        if (finished.isEmpty()) {
            return FragmentListing.getDefaultInstance();
        }
        Map<TableId, BuiltTable> built = new LinkedHashMap<>();
        for (FragmentBuild build : finished) {
            batch.tables().forEach(table -> built.merge(table.id(), build.getTable(table.id()), BuiltTable::combine));
        }
        return BuiltTable.createListing(built, ranges);
    }

    @Override
    public ByteString readFragments(ReadFragmentsRequest request) {
        return shared.store().readRanges(request);
    }

    /** Stops the builds and deletes all fragments. */
    @Override
    public void close() throws IOException {
        shared.services().listener().removeRestore(restoreId);
        synchronized (this) {
            isClosed = true;
            sources.values().forEach(SavedSource::cancelReads);
            notifyAll();
        }
        builders.shutdownNow();
        // A build waits uninterruptibly for each of these tasks. The queued ones fail at their first read.
        manifestReaders.shutdownNow().forEach(Runnable::run);
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(builders, Duration.ofMinutes(1));
        synchronized (this) {
            schedule = ReaderSchedule.NONE;
            closeUnusedSources();
            cleaner.shutdown();
        }
        unused = Uninterruptibles.awaitTerminationUninterruptibly(cleaner, Duration.ofMinutes(1));
        deleteDirectories();
    }

    /** Returns the builds once all are finished and hold {@code ranges}, or none after {@link #LISTING_TIMEOUT}. */
    private synchronized List<FragmentBuild> awaitBuilds(List<FragmentBuild.Key> keys, ImmutableRangeSet<Long> ranges)
            throws InterruptedException {
        long deadline = System.nanoTime() + LISTING_TIMEOUT.toNanos();
        while (!isClosed && deadline - System.nanoTime() > 0) {
            List<FragmentBuild> finished = keys.stream()
                    .flatMap(key -> Optional.ofNullable(builds.get(key)).stream())
                    .filter(build ->
                            finishedBuilds.contains(build) && build.getRanges().enclosesAll(ranges))
                    .toList();
            if (finished.size() == keys.size()) {
                return finished;
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
        }
        return List.of();
    }

    private synchronized void replaceCorruptBuilds(List<FragmentBuild.Key> keys, List<Long> fileIds) {
        for (FragmentBuild.Key key : keys) {
            FragmentBuild build = builds.get(key);
            if (!isClosed && build != null && build.hasAnyFile(fileIds)) {
                LOG.warn("{}: building {} again, because a target could not read its fragments", restoreId, key);
                builds.put(key, new FragmentBuild(shared, key, build.getRanges()));
                discardBuild(build);
                notifyAll();
            }
        }
    }

    private void runBuilds() {
        try {
            while (true) {
                runNextBuild();
            }
        } catch (InterruptedException e) {
            LOG.debug("{}: the reader has stopped", restoreId);
        }
    }

    private void runNextBuild() throws InterruptedException {
        FragmentBuild build;
        SavedSource source;
        Owner buildOwner;
        synchronized (this) {
            build = awaitNextBuild();
            buildOwner = owner.orElseThrow();
            source = sources.computeIfAbsent(build.getKey().source(), this::createSource);
            runningBuilds.put(build, Thread.currentThread());
        }
        Optional<Throwable> failure = Optional.empty();
        try {
            // The manager counts on the space of the builds that it has retired.
            cleaner.submit(() -> {}).get();
            build.buildTables(source, batches.get(build.getKey().batchIndex()).tables(), buildOwner.isolation());
        } catch (IOException | ExecutionException | InterruptedException | RuntimeException | OutOfMemoryError e) {
            failure = Optional.of(e);
        }
        endBuild(build, failure);
    }

    private SavedSource createSource(HostId hostId) {
        Path directory =
                Collections.max(shared.directories(), Comparator.comparingLong(RestoreSpaceGuard::getAvailableBytes));
        long cacheBytes = schedule.readsMostOf(hostId)
                ? RestoreSpaceGuard.getAvailableBytes(directory)
                        / CACHE_SPACE_DIVISOR
                        / schedule.listLocalSources().size()
                : 0;
        return new SavedSource(
                hostId,
                root,
                tables,
                shared.services().resources().withStore(shared.services().downloads()),
                manifestReaders,
                directory,
                cacheBytes);
    }

    private synchronized FragmentBuild awaitNextBuild() throws InterruptedException {
        while (!isClosed) {
            Optional<FragmentBuild> next = builds.values().stream()
                    .filter(build -> !finishedBuilds.contains(build) && !runningBuilds.containsKey(build))
                    .findFirst();
            if (next.isPresent() && owner.isPresent()) {
                return next.get();
            }
            wait();
        }
        throw new InterruptedException();
    }

    private synchronized void endBuild(FragmentBuild build, Optional<Throwable> failure) {
        runningBuilds.remove(build);
        // An interrupt was meant for this build. If the reader is closed, awaitNextBuild sees that.
        var unused = Thread.interrupted();
        if (isClosed) {
            return;
        }
        if (!build.equals(builds.get(build.getKey()))) {
            discardBuild(build);
            closeUnusedSources();
        } else if (failure.isEmpty()) {
            finishedBuilds.add(build);
            finishedBuildCount++;
        } else {
            owner.ifPresent(current -> current.failureHandler().accept(failure.get()));
            owner = Optional.empty();
        }
        notifyAll();
    }

    /** A running build is interrupted, and its thread calls this again. */
    private void discardBuild(FragmentBuild build) {
        finishedBuilds.remove(build);
        Thread thread = runningBuilds.get(build);
        if (thread == null) {
            releaseInBackground(build::deleteFiles);
        } else {
            thread.interrupt();
        }
    }

    private void closeUnusedSources() {
        for (HostId hostId : List.copyOf(sources.keySet())) {
            if ((!schedule.isLocalSource(hostId) || schedule.neededRanges().isEmpty())
                    && runningBuilds.keySet().stream()
                            .noneMatch(build -> build.getKey().source().equals(hostId))) {
                releaseInBackground(requireNonNull(sources.remove(hostId)));
            }
        }
    }

    private void releaseInBackground(Closeable files) {
        cleaner.execute(() -> {
            try {
                files.close();
            } catch (IOException e) {
                LOG.warn("{}: cannot delete temporary files: {}", restoreId, e.toString());
            }
        });
    }

    private void deleteDirectories() throws IOException {
        for (Path directory : shared.directories()) {
            StagingDirectories.deleteFiles(directory, path -> false);
        }
    }
}
