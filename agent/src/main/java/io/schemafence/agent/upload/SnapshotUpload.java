package io.schemafence.agent.upload;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.repository.pack.PackIndexes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the changes of one snapshot, and the segments that describe them. */
final class SnapshotUpload implements EntryUploader.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotUpload.class);
    private static final int MAX_READ_ROUNDS = 5;

    private final UploadResources resources;
    private final ReuseScope scope;
    private final ReuseIndex reuseIndex;
    private final SnapshotSource snapshot;
    private final ChangeSet changes;
    private final UploadCounters counters;
    private final CopyAdoption adoption;
    private final Supplier<String> segmentKeys;
    private final SegmentSink newEntries;
    private final Queue<TableFinding> corruptSstables = new ConcurrentLinkedQueue<>();
    private final Map<Long, DataEntry> retriedEntries = new ConcurrentHashMap<>();

    SnapshotUpload(
            UploadResources resources,
            ReuseScope scope,
            ReuseIndex reuseIndex,
            SnapshotSource snapshot,
            ChangeSet changes,
            UploadCounters counters) {
        this.resources = resources;
        this.scope = scope;
        this.reuseIndex = reuseIndex;
        this.snapshot = snapshot;
        this.changes = changes;
        this.counters = counters;
        this.adoption = new CopyAdoption(reuseIndex);
        this.segmentKeys = resources.getKeyFactory(scope.getOwnPrefix(), "segment");
        this.newEntries = new SegmentSink(resources.segmentCache(), segmentKeys, counters.uploadedBytes());
    }

    UploadResult uploadChanges(BaseEntries baseEntries, Throttle throttle) throws IOException, InterruptedException {
        try (WorkerGroup workers = new WorkerGroup(resources.readers())) {
            EntryUploader uploader = new EntryUploader(resources, scope, workers, throttle, counters, this);
            readChangedEntries(uploader);
            baseEntries.created().forEach(newEntries::addEntry);
            // The last pack and the segments are stored concurrently: only the node manifest must come after them.
            workers.submitTask(reader -> uploader.flushPacks());
            workers.submitTask(reader -> newEntries.flush());
            EntrySet unchangedEntries = SegmentMerger.mergeSegments(
                    changes.unchanged(),
                    !scope.isRefresh() && baseEntries.reused().countBases() > 0,
                    reuseIndex,
                    resources.segmentCache(),
                    adoption,
                    new SegmentSink(resources.segmentCache(), segmentKeys, counters.repackedBytes()));
            workers.awaitTasks();
            EntrySet changedEntries = correctNewEntries(uploader.getReplacedKeys());
            resources.reuseIndexLoader().checkLengths(changedEntries);
            EntrySet entries = unchangedEntries.unite(changedEntries);
            int expectedCount = changes.unchanged().countEntries()
                    + changes.changedHandles().size()
                    + baseEntries.created().size();
            checkState(
                    entries.countEntries() + corruptSstables.size() == expectedCount,
                    "the snapshot has %s entries, but %s were stored",
                    expectedCount,
                    entries.countEntries());
            return new UploadResult(
                    entries,
                    List.copyOf(corruptSstables),
                    counters.uploadedBytes().get(),
                    counters.repackedBytes().get() + adoption.getAdoptedBytes(),
                    planCopies(entries),
                    reuseIndex.getFindings(),
                    Optional.empty());
        }
    }

    private List<PackCopy> planCopies(EntrySet entries) {
        return scope.allowsPackCopies()
                ? RepackPlan.planCopies(
                        reuseIndex,
                        entries,
                        snapshot.listTableIds(),
                        scope.retention(),
                        resources.getKeyFactory(scope.getWriterPrefix(), PackIndexes.PACK_KIND))
                : List.of();
    }

    /** Returns the new entries, of which those that name an unacknowledged pack key are written again. */
    private EntrySet correctNewEntries(ReplacedKeys replacedKeys) {
        return SegmentMerger.rewriteEntries(
                newEntries.getStoredEntries(),
                replacedKeys.selectAffectedEntries(newEntries.getStoredEntries()),
                replacedKeys::relocateEntry,
                resources.segmentCache(),
                new SegmentSink(resources.segmentCache(), segmentKeys, counters.uploadedBytes()));
    }

    private void readChangedEntries(EntryUploader uploader) throws IOException, InterruptedException {
        List<Long> handles = changes.changedHandles();
        for (int round = 0; !handles.isEmpty(); round++) {
            if (round == MAX_READ_ROUNDS) {
                throw new IOException("A file beside "
                        + describeEntries(handles.subList(0, 1))
                                .get(0)
                                .files()
                                .get(0)
                                .path() + " was changed or deleted during each of " + MAX_READ_ROUNDS + " reads");
            }
            for (List<Long> batch : Lists.partition(handles, ChangeDetector.DESCRIBE_BATCH_SIZE)) {
                dispatchEntries(describeEntries(batch), uploader);
            }
            uploader.awaitEntries();
            handles = List.copyOf(retriedEntries.keySet());
        }
    }

    private List<SourceEntry> describeEntries(List<Long> handles) throws IOException {
        List<SourceEntry> entries = new ArrayList<>();
        List<Long> undescribed = new ArrayList<>();
        for (Long handle : handles) {
            Optional.ofNullable(changes.describedEntries().remove(handle))
                    .ifPresentOrElse(entries::add, () -> undescribed.add(handle));
        }
        if (!undescribed.isEmpty()) {
            entries.addAll(snapshot.describeEntries(undescribed));
        }
        return entries;
    }

    private void dispatchEntries(List<SourceEntry> entries, EntryUploader uploader)
            throws IOException, InterruptedException {
        Map<Long, StoredEntry> positions = new HashMap<>();
        entries.forEach(entry -> reuseIndex
                .findPredecessor(entry.description())
                .ifPresent(position -> positions.put(entry.handle(), position)));
        Map<StoredEntry, DataEntry> predecessors = resources.segmentCache().readEntries(positions.values());
        for (SourceEntry entry : entries) {
            Optional<TableFinding> knownFailure = resources.checksumFailures().findConfirmedFailure(entry);
            if (knownFailure.isPresent() && !retriedEntries.containsKey(entry.handle())) {
                rejectEntry(entry, knownFailure.get());
                releaseEntries(List.of(entry.handle()));
                counters.pendingBytes().addAndGet(-entry.getSize());
                continue;
            }
            Optional<StoredEntry> position = Optional.ofNullable(positions.get(entry.handle()));
            Map<FilePosition, Extent> extents = new HashMap<>();
            position.map(predecessors::get)
                    .map(adoption::relocateEntry)
                    .map(EntryExtents::indexExtents)
                    .ifPresent(extents::putAll);
            extents.values().removeIf(extent -> !reuseIndex.containsBlob(extent.getBlob()));

            DataEntry earlierRound = retriedEntries.remove(entry.handle());
            if (earlierRound != null) {
                extents.putAll(EntryExtents.indexExtents(earlierRound));
                counters.pendingBytes().addAndGet(entry.getSize());
            }
            uploader.dispatchEntry(new PendingEntry(entry), range -> findStoredExtent(range, extents));
        }
    }

    private Optional<Extent> findStoredExtent(FileRange range, Map<FilePosition, Extent> knownExtents) {
        FilePosition position = new FilePosition(range.getFile().fingerprint(), range.offset());
        return Optional.ofNullable(knownExtents.get(position)).or(() -> reuseIndex.findResumableExtent(position));
    }

    @Override
    public void acceptEntry(DataEntry entry) {
        newEntries.addEntry(entry);
    }

    @Override
    public void rejectEntry(SourceEntry entry, TableFinding finding) {
        LOG.error("{} {}: {}", scope.isBackground() ? "Session" : "Backup", scope.writerId(), finding.getDetail());
        if (entry.description().getKind() == DataEntry.Kind.MEMTABLE_IMAGE) {
            snapshot.discardImages();
        } else {
            resources.checksumFailures().recordFailure(entry, finding);
        }
        corruptSstables.add(finding);
    }

    @Override
    public void retryEntry(long handle, DataEntry completedFiles) {
        retriedEntries.put(handle, completedFiles);
    }

    @Override
    public void releaseEntries(List<Long> handles) {
        snapshot.releaseEntries(handles);
    }
}
