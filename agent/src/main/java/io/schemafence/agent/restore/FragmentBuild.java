package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.agent.restore.peer.FragmentStore;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.TokenSets;
import io.schemafence.agent.restore.plan.UnreadableReplicaException;
import io.schemafence.protocol.agent.ServedSeries;
import io.schemafence.protocol.agent.UnreadableRanges;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.BuildSstableRequest;
import io.schemafence.protocol.plugin.FragmentOutput;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The fragments of one batch of one saved node. After a failure, it resumes with the unfinished tasks. Thread-safe. */
final class FragmentBuild implements SstableDestination {
    /** Smaller results share one file, because each target opens every file that it reads. */
    private static final int MIN_OWN_FILE_BYTES = 1 << 20;

    private final Shared shared;
    private final Key key;
    private final ImmutableRangeSet<Long> ranges;
    private final String name = "build-" + UUID.randomUUID();
    private final AtomicInteger taskCount = new AtomicInteger();
    private final Set<Long> fileIds = ConcurrentHashMap.newKeySet();
    private final Map<TableId, Map<String, BuildResult>> resultsByTaskName = new ConcurrentHashMap<>();

    /** By the path at which the worker has written the fragments, their location without the series. */
    private final Map<String, ServedSeries> locations = new ConcurrentHashMap<>();

    private final Map<TableId, Queue<UnreadableRanges>> unreadableRanges = new ConcurrentHashMap<>();
    private final Map<TableId, BuiltTable> builtTables = new ConcurrentHashMap<>();
    private volatile FailureIsolation isolation = new FailureIsolation(false, 0);
    private @Nullable Path sharedFile;
    private long sharedFileId;

    /**
     * Which saved files a build reads. A log or a memtable image has no index by which to find a slice, so one build converts
     * those for all slices of their table.
     */
    enum Content {
        ALL,
        UNINDEXED,
        SSTABLES
    }

    record Key(HostId source, int batchIndex, Content content) {}

    /**
     * What the builds of a restore share.
     *
     * @param options the fields of every request to the worker
     * @param directories the restore's directories for fragments, one in each data directory
     * @param allowsIncomplete whether targets may use the other files of a damaged replica
     */
    record Shared(
            RestoreServices services,
            BuildSstableRequest options,
            List<Path> directories,
            FragmentStore store,
            boolean allowsIncomplete) {}

    /** Prepares a build of the tokens in {@code ranges} that the saved node replicated. */
    FragmentBuild(Shared shared, Key key, ImmutableRangeSet<Long> ranges) {
        this.shared = shared;
        this.key = key;
        this.ranges = ranges;
    }

    Key getKey() {
        return key;
    }

    ImmutableRangeSet<Long> getRanges() {
        return ranges;
    }

    boolean hasAnyFile(List<Long> ids) {
        return ids.stream().anyMatch(fileIds::contains);
    }

    /** Returns the result for a table of a finished build. */
    BuiltTable getTable(TableId tableId) {
        return requireNonNull(builtTables.get(tableId));
    }

    /** Builds those of {@code tables} that an earlier call has not finished. */
    void buildTables(SavedSource source, List<PlannedTable> tables, FailureIsolation currentIsolation)
            throws IOException, InterruptedException {
        isolation = currentIsolation;
        unreadableRanges.clear();
        List<PlannedTable> remaining = new ArrayList<>();
        for (PlannedTable table : source.planTables(tables, ranges)) {
            if (table.targetRanges().isEmpty()) {
                completeTable(table, List.of());
            } else if (!builtTables.containsKey(table.id())) {
                remaining.add(table);
            }
        }
        if (remaining.isEmpty()) {
            return;
        }
        StagingResources resources = shared.services().resources().withoutThrottles();
        resources.enterPipeline();
        try (Closeable pacing = shared.services().governor().addDownload()) {
            SavedSource.Contents contents = source.openContents();
            try (StagingPipeline pipeline = new StagingPipeline(
                    resources, contents.packs(), selectOptions(remaining), selectDirectory(), this)) {
                pipeline.stageTables(contents.nodes(), remaining);
            }
        } finally {
            resources.exitPipeline();
        }
    }

    /** Deletes the files. No call of {@link #buildTables} may be running. */
    void deleteFiles() throws IOException {
        fileIds.forEach(shared.store()::unregisterFile);
        for (Path directory : shared.directories()) {
            StagingDirectories.deleteFiles(directory.resolve(name), path -> false);
        }
    }

    @Override
    public boolean acceptsEntry(ReplicaEntry entry) {
        return key.content() == Content.ALL || entry.isSstable() == (key.content() == Content.SSTABLES);
    }

    @Override
    public BuildResult obtainSstables(PlannedTable table, BuildTask task, SstableFactory factory)
            throws IOException, InterruptedException {
        Map<String, BuildResult> results =
                resultsByTaskName.computeIfAbsent(table.id(), unused -> new ConcurrentHashMap<>());
        String taskName = task.computeName();
        BuildResult result = results.get(taskName);
        if (result != null) {
            return result;
        }
        Path parent = selectDirectory();
        Path directory = parent.resolve(Integer.toString(taskCount.incrementAndGet()));
        long requiredBytes = task.computeRequiredBytes();
        boolean isKept = false;
        try (Closeable reservation =
                shared.services().reservations().reserveSpace(requireNonNull(parent.getParent()), requiredBytes)) {
            RestoreSpaceGuard.requireSpace(parent, requiredBytes);
            result = factory.buildSstables(Files.createDirectory(directory));
            if (result.hasFragmentFile()) {
                InputFile file = result.getFragmentFile();
                isKept = file.getSize() >= MIN_OWN_FILE_BYTES;
                ServedSeries.Builder location = isKept
                        ? ServedSeries.newBuilder().setFileId(registerFile(Path.of(file.getPath())))
                        : appendToSharedFile(Files.readAllBytes(Path.of(file.getPath())));
                locations.put(
                        file.getPath(),
                        location.setSavedSizeRatio((float) task.expectedBytes() / (float) file.getSize())
                                .build());
            }
            results.put(taskName, result);
            return result;
        } finally {
            if (!isKept) {
                StagingDirectories.deleteFiles(directory, path -> false);
            }
        }
    }

    @Override
    public boolean tryOmitInput(PlannedTable table, UnreadableReplicaException failure) {
        if (shared.allowsIncomplete()) {
            recordDamage(table, failure);
        }
        return shared.allowsIncomplete();
    }

    @Override
    public PlannedTable skipReplica(PlannedTable table, UnreadableReplicaException failure) {
        recordDamage(table, failure);
        return table.skipReplica(failure.getHostId(), failure.getRanges(), table.sourceRanges());
    }

    @Override
    public boolean tryFailTable(PlannedTable table, TableRestoreException failure) {
        boolean isIsolated = isolation.includesStaging() && isolation.isTableFailure(failure);
        if (isIsolated) {
            builtTables.put(
                    table.id(),
                    new BuiltTable(
                            ImmutableRangeSet.of(),
                            List.of(),
                            List.of(),
                            CallErrors.describeFailure(requireNonNull(failure.getCause()))));
        }
        return isIsolated;
    }

    @Override
    public void completeTable(PlannedTable table, List<BuildResult> results) {
        List<ServedSeries> series = new ArrayList<>();
        for (BuildResult result : results) {
            ServedSeries location = locations.get(result.getFragmentFile().getPath());
            result.getSeriesList()
                    .forEach(fragments -> series.add(requireNonNull(location).toBuilder()
                            .setSeries(fragments)
                            .build()));
        }
        List<UnreadableRanges> unreadable =
                List.copyOf(Objects.requireNonNullElse(unreadableRanges.get(table.id()), List.of()));
        ImmutableRangeSet<Long> built = table.targetRanges();
        for (UnreadableRanges damage : unreadable) {
            built = built.difference(TokenRanges.toRangeSet(damage.getRangesList()));
        }
        builtTables.put(table.id(), new BuiltTable(built, series, unreadable, ""));
        Objects.requireNonNullElse(resultsByTaskName.remove(table.id()), Map.<String, BuildResult>of())
                .values()
                .forEach(result -> locations.remove(result.getFragmentFile().getPath()));
    }

    /** Every request carries the cut tokens, of which a saved node of a large ring has few in its ranges. */
    private BuildSstableRequest selectOptions(List<PlannedTable> tables) {
        Set<ImmutableRangeSet<Long>> rangeSets = Sets.newIdentityHashSet();
        tables.forEach(table -> rangeSets.add(table.targetRanges()));
        RangeSet<Long> tokens = TreeRangeSet.create();
        rangeSets.forEach(tokens::addAll);
        return shared.options().toBuilder()
                .setFragmentOutput(FragmentOutput.newBuilder()
                        .addAllCutTokens(TokenSets.selectCutTokens(
                                shared.options().getFragmentOutput().getCutTokensList(), tokens)))
                .build();
    }

    /** Each target decides whether the other replicas suffice in its own ranges. */
    private void recordDamage(PlannedTable table, UnreadableReplicaException failure) {
        unreadableRanges
                .computeIfAbsent(table.id(), unused -> new ConcurrentLinkedQueue<>())
                .add(failure.toMessage());
    }

    /** Returns this build's directory on the disk with the most free space. */
    private Path selectDirectory() throws IOException {
        Path directory = Collections.max(
                        shared.directories(), Comparator.comparingLong(RestoreSpaceGuard::getAvailableBytes))
                .resolve(name);
        return Files.isDirectory(directory) ? directory : Files.createDirectories(directory);
    }

    private long registerFile(Path file) {
        long fileId = shared.store().registerFile(file);
        fileIds.add(fileId);
        return fileId;
    }

    private synchronized ServedSeries.Builder appendToSharedFile(byte[] bytes) throws IOException {
        if (sharedFile == null) {
            sharedFile = selectDirectory().resolve("shared");
            sharedFileId = registerFile(sharedFile);
        }
        try (RandomAccessFile file = new RandomAccessFile(sharedFile.toFile(), "rw")) {
            long offset = file.length();
            file.seek(offset);
            file.write(bytes);
            return ServedSeries.newBuilder().setFileId(sharedFileId).setFileOffset(offset);
        }
    }
}
