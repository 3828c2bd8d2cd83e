package io.schemafence.agent.log;

import com.google.protobuf.ByteString;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.SegmentIndex;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoreTasks;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Joins consecutive runs into one with a single segment. It copies only small entries, and references the others in
 * their packs, so the records of busy tables are uploaded once. Used once. See journal/log-runs.md.
 */
final class RunMerger {
    private static final int MAX_BUFFERED_BYTES = 8 << 20;
    private static final int MAX_BUFFERED_ENTRY_COUNT = 16_384;

    private final ObjectStore store;
    private final LogSessions.Write write;
    private final Throttle throttle;
    private final Executor executor;
    private final RunSegment segment = new RunSegment();
    private final List<RunCursor> cursors = new ArrayList<>();
    private final Map<String, RunSegment.Pack> sourcePacks = new HashMap<>();

    private RunMerger(LogContext context, LogSessions.Write write) {
        this.write = write;
        executor = context.executor();
        throttle = context.governor().getBackgroundThrottle();
        store = context.writer().openSessionStore(write, throttle::paceContent);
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
        MergeLevel level = MergeLevel.of(sources.get(0));
        for (RetainedRun source : sources) {
            RunObjects.decodeLengths(source.getObjectsList())
                    .forEach((key, length) -> sourcePacks.put(key, new RunSegment.Pack(key, length)));
            if (source.getRun().hasIndex()) {
                throttle.acquireRead(Math.toIntExact(source.getRun().getIndex().getLength()));
                SegmentIndex index =
                        SegmentReader.open(store, source.getRun().getIndex()).getIndex();
                segment.addMarks(index.getMarksList());
                cursors.add(new RunCursor(store, throttle, level, index));
            }
        }
        while (findNextTable().isPresent()) {
            writeNextPacks(level.getNext());
        }
        LogRun range = sources.get(0).getRun().toBuilder()
                .clearIndex()
                .setEnd(sources.get(sources.size() - 1).getRun().getEnd())
                .build();
        RetainedRun merged = segment.writeSegment(store, write, range);
        throttle.acquireRead(Math.toIntExact(RunSegment.getStoredBytes(merged)));
        return merged;
    }

    private Optional<TableId> findNextTable() {
        if (cursors.stream().anyMatch(RunCursor::needsRead)) {
            // One request at a time would be slower than the log if the store is far away.
            StoreTasks.runConcurrently(executor, cursors, RunCursor::readAhead);
        }
        return cursors.stream()
                .flatMap(cursor -> cursor.findNextTable().stream())
                .min(Comparator.naturalOrder());
    }

    private void writeNextPacks(MergeLevel level) throws IOException, InterruptedException {
        try (RecordPacker packer = new RecordPacker(level, Extents.MAX_LENGTH)) {
            for (Optional<TableId> tableId = findNextTable();
                    tableId.isPresent()
                            && packer.getStoredBytes() < MAX_BUFFERED_BYTES
                            && packer.getEntryCount() < MAX_BUFFERED_ENTRY_COUNT;
                    tableId = findNextTable()) {
                long initialBytes = packer.getStoredBytes();
                joinEntries(tableId.get(), packer);
                // For each table, so that the compression is spread over time too.
                throttle.acquireRead(Math.toIntExact(packer.getStoredBytes() - initialBytes));
            }
            RecordPacker.PackedRecords packed = packer.finishPacks();
            Map<String, RunSegment.Pack> packs = new HashMap<>(sourcePacks);
            packed.packs()
                    .forEach((provisionalKey, pack) -> packs.put(
                            provisionalKey,
                            new RunSegment.Pack(
                                    ObjectWrites.writeObject(store, write::createPackKey, pack), pack.getLength())));
            segment.addEntries(packed.entries(), packs);
        }
    }

    /** Joins only consecutive small entries, so that a table's entries stay in the order of their positions. */
    private void joinEntries(TableId tableId, RecordPacker packer) throws IOException {
        List<ByteString> parts = new ArrayList<>();
        for (RunCursor cursor : cursors) {
            for (Optional<RunCursor.SourceEntry> source = cursor.removeEntry(tableId);
                    source.isPresent();
                    source = cursor.removeEntry(tableId)) {
                if (source.get().records().isPresent()) {
                    parts.add(source.get().records().get());
                } else {
                    packer.packRecords(tableId, parts);
                    parts.clear();
                    packer.addStoredEntry(source.get().entry());
                }
            }
        }
        packer.packRecords(tableId, parts);
    }
}
