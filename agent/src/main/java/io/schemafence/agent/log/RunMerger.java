package io.schemafence.agent.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.repository.store.MetadataCopies;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.ObjectWrites;
import io.schemafence.repository.store.StoreErrorKind;
import io.schemafence.repository.store.StoreException;
import io.schemafence.repository.store.StoreTasks;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;

/**
 * Joins consecutive runs into one with a single segment. It copies only small entries, and references the others in
 * their packs, so each byte is uploaded twice at most. Used once. See journal/log-runs.md.
 */
final class RunMerger {
    /** An entry of this uncompressed size is about 200 times as large as its metadata. */
    static final int MIN_REFERENCED_BYTES = 64 << 10;

    /** The memory for the tables that are joined at one time. */
    private static final int MAX_BATCH_BYTES = 32 << 20;

    private static final int PARSED_ENTRY_BYTES = 700;

    private final ObjectStore store;
    private final LogSessions.Write write;
    private final Throttle throttle;
    private final Executor executor;
    private final RunSegment segment = new RunSegment();
    private final List<SegmentReader> readers = new ArrayList<>();
    private final Map<String, RunSegment.Pack> sourcePacks = new HashMap<>();

    /** {@code records} is absent if the entry stays in its packs. */
    private record SourceEntry(DataEntry entry, Optional<ByteString> records) {}

    private RunMerger(LogContext context, LogSessions.Write write) {
        this.write = write;
        throttle = context.governor().getBackgroundThrottle();
        store = context.writer().openSessionStore(write, throttle::paceContent);
        executor = context.executor();
    }

    /** Merges the oldest runs of {@code queue} that are due, and returns whether there were any. */
    static boolean mergeNextRuns(LogContext context, RunQueue queue) throws InterruptedException {
        List<RetainedRun> sources = queue.getRuns().findMergeSources().orElse(List.of());
        if (sources.isEmpty()) {
            return false;
        }
        try (Closeable registration = context.governor().addMerge();
                LogSessions.Write write = context.sessions().startWrite()) {
            RetainedRun merged = new RunMerger(context, write).mergeRuns(sources);
            write.checkOpen();
            queue.updateRuns(runs -> runs.replaceRuns(sources, merged));
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot merge runs of the log: " + e.getMessage(), e);
        } catch (StoreException e) {
            if (MetadataCopies.isDamage(e)) {
                // The bases that need these runs are then renewed, so no later backup references the damage.
                queue.updateRuns(runs -> runs.dropRunsBefore(
                        sources.get(sources.size() - 1).getRun().getEnd()));
            }
            throw e;
        }
    }

    private RetainedRun mergeRuns(List<RetainedRun> sources) throws IOException, InterruptedException {
        sources.forEach(source -> source.getObjectLengthsMap()
                .forEach((key, length) -> sourcePacks.put(key, new RunSegment.Pack(key, length))));
        readers.addAll(StoreTasks.mapConcurrently(
                executor,
                sources.stream()
                        .map(RetainedRun::getRun)
                        .filter(LogRun::hasIndex)
                        .toList(),
                run -> SegmentReader.open(store, run.getIndex())));
        readers.forEach(reader -> segment.addMarks(reader.getIndex().getMarksList()));
        for (Set<ByteString> tableIds : planBatches()) {
            mergeTables(tableIds);
        }
        LogRun range = sources.get(0).getRun().toBuilder()
                .clearIndex()
                .setEnd(sources.get(sources.size() - 1).getRun().getEnd())
                .build();
        RetainedRun merged = segment.writeSegment(store, write, range);
        throttle.acquireRead(Math.toIntExact(RunSegment.getStoredBytes(merged)));
        return merged;
    }

    /** Divides the tables into ranges of IDs, which are contiguous in each source's pack. */
    private List<Set<ByteString>> planBatches() {
        Map<ByteString, Long> memoryByTable = new HashMap<>();
        for (SegmentReader reader : readers) {
            forEachTableId(reader, (tableId, entryIndex) -> {
                long size = reader.getIndex().getEntrySizes(entryIndex);
                memoryByTable.merge(tableId, PARSED_ENTRY_BYTES + (isCopied(size) ? size : 0), Long::sum);
            });
        }
        List<Set<ByteString>> batches = new ArrayList<>();
        long batchBytes = MAX_BATCH_BYTES;
        for (Map.Entry<ByteString, Long> table : ImmutableSortedMap.copyOf(
                        memoryByTable, ByteString.unsignedLexicographicalComparator())
                .entrySet()) {
            if (batchBytes >= MAX_BATCH_BYTES) {
                batches.add(new HashSet<>());
                batchBytes = 0;
            }
            batches.get(batches.size() - 1).add(table.getKey());
            batchBytes += table.getValue();
        }
        return batches;
    }

    private void mergeTables(Set<ByteString> tableIds) throws IOException, InterruptedException {
        SortedMap<TableId, List<SourceEntry>> tables = new TreeMap<>();
        StoreTasks.mapConcurrently(executor, readers, reader -> readEntries(reader, tableIds)).stream()
                .flatMap(List::stream)
                .forEach(source -> tables.computeIfAbsent(
                                TableId.fromBytes(source.entry().getTableId()), id -> new ArrayList<>())
                        .add(source));
        List<DataEntry> entries = new ArrayList<>();
        Map<String, RunSegment.Pack> packs = new HashMap<>(sourcePacks);
        try (RecordPacker packer = new RecordPacker(Extents.MAX_LENGTH)) {
            while (!tables.isEmpty()) {
                TableId tableId = tables.firstKey();
                entries.addAll(joinEntries(tableId, requireNonNull(tables.remove(tableId)), packer));
            }
            packer.finishPacks()
                    .forEach((provisionalKey, pack) -> packs.put(
                            provisionalKey,
                            new RunSegment.Pack(
                                    ObjectWrites.writeObject(store, write::createPackKey, pack), pack.getLength())));
        }
        segment.addEntries(entries, packs);
    }

    /** Joins only consecutive entries, so that a table's entries stay in the order of their positions. */
    private List<DataEntry> joinEntries(TableId tableId, List<SourceEntry> sources, RecordPacker packer)
            throws IOException, InterruptedException {
        List<DataEntry> entries = new ArrayList<>();
        List<ByteString> parts = new ArrayList<>();
        for (int i = 0; i < sources.size(); i++) {
            SourceEntry source = sources.get(i);
            source.records().ifPresentOrElse(parts::add, () -> entries.add(source.entry()));
            if (!parts.isEmpty()
                    && (i + 1 == sources.size() || sources.get(i + 1).records().isEmpty())) {
                DataEntry joined = packer.packRecords(tableId, parts);
                // For each entry, so that the compression is spread over time too.
                throttle.acquireRead(sumStoredBytes(DataEntries.listExtents(joined)));
                entries.add(joined);
                parts.clear();
            }
        }
        return entries;
    }

    private List<SourceEntry> readEntries(SegmentReader reader, Set<ByteString> tableIds) {
        BitSet selected = new BitSet();
        forEachTableId(reader, (tableId, entryIndex) -> selected.set(entryIndex, tableIds.contains(tableId)));
        List<DataEntry> entries = new ArrayList<>();
        reader.forEachEntry(selected, (entry, entryIndex) -> entries.add(entry));
        List<Extent> extents = entries.stream()
                .flatMap(entry -> findCopiedExtent(entry).stream())
                .toList();
        try {
            throttle.acquireRead(sumStoredBytes(extents));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(StoreErrorKind.TRANSIENT, "Interrupted while merging runs of the log");
        }
        Map<Extent, ByteString> contents = new HashMap<>();
        new PackReader(store)
                .readExtents(extents, (extent, bytes) -> contents.put(extent, UnsafeByteOperations.unsafeWrap(bytes)));
        return entries.stream()
                .map(entry -> new SourceEntry(entry, findCopiedExtent(entry).map(contents::get)))
                .toList();
    }

    private static Optional<Extent> findCopiedExtent(DataEntry entry) {
        return isCopied(DataEntries.getSize(entry))
                ? Optional.of(DataEntries.listExtents(entry).stream().collect(MoreCollectors.onlyElement()))
                : Optional.empty();
    }

    private static boolean isCopied(long entrySize) {
        return entrySize < MIN_REFERENCED_BYTES;
    }

    /** A run that is not merged has one entry for each of its tables. */
    private static void forEachTableId(SegmentReader reader, ObjIntConsumer<ByteString> consumer) {
        for (int i = 0; i < reader.getEntryCount(); i++) {
            consumer.accept(reader.getIndex().getTableRuns(i).getTableId(), i);
        }
    }

    private static int sumStoredBytes(List<Extent> extents) {
        return Math.toIntExact(extents.stream()
                .mapToLong(extent -> extent.getBlob().getLength())
                .sum());
    }
}
