package io.schemafence.agent.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.BlockReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.EntryBlock;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.SegmentIndex;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.SegmentWriter;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Joins the segments of consecutive runs into one, whose entries reference the runs' packs. It reads and copies no record.
 * Used once. See journal/log-shipping.md.
 */
final class RunMerger {
    /** A shared entry has tables that are adjacent in this order, so a restore finds one table's entries in one or two blocks. */
    private static final Comparator<DataEntry> ENTRY_ORDER = Comparator.comparing(
            entry -> entry.getSharedTableIdsCount() == 0 ? entry.getTableId() : entry.getSharedTableIds(0),
            ByteString.unsignedLexicographicalComparator());

    private final ObjectStore store;
    private final RunWriter runWriter;
    private final LogSessions.Write write;
    private final Throttle throttle;
    private final List<DataEntry> entries = new ArrayList<>();
    private final List<LogMark> marks = new ArrayList<>();
    private final Map<String, Long> objectLengths = new HashMap<>();

    private RunMerger(LogContext context, LogSessions.Write write) {
        this.write = write;
        runWriter = context.writer();
        throttle = context.governor().getBackgroundThrottle();
        store = context.writer().openSessionStore(write, throttle::paceContent);
    }

    /** Merges the oldest runs of {@code queue} that are due, and returns whether there were any. */
    static boolean mergeNextRuns(LogContext context, RunQueue queue) throws InterruptedException {
        Optional<RunList.Merge> merge = queue.getRuns().findMerge();
        if (merge.isEmpty()) {
            return false;
        }
        List<RetainedRun> sources = merge.get().sources();
        LogRun range = sources.get(0).getRun().toBuilder()
                .clearIndex()
                .clearTableHashes()
                .setEnd(sources.get(sources.size() - 1).getRun().getEnd())
                .build();
        try (LogSessions.Write write = context.sessions().startWrite()) {
            RunMerger merger = new RunMerger(context, write);
            for (RetainedRun source : sources) {
                merger.readSource(source);
            }
            RetainedRun merged = merger.writeSegment(range);
            write.checkOpen();
            queue.updateRuns(runs -> runs.replaceRuns(merge.get(), merged));
            return true;
        } catch (StoreException e) {
            if (MetadataCopies.isDamage(e)) {
                // The bases that need these runs are then renewed, so no later backup references the damage.
                queue.updateRuns(runs -> runs.dropRunsBefore(range.getEnd()));
            }
            throw e;
        }
    }

    private void readSource(RetainedRun source) throws InterruptedException {
        if (!source.getRun().hasIndex()) {
            return;
        }
        Map<String, Long> sourceLengths = RunObjects.decodeLengths(source.getObjectsList());
        SegmentIndex index = readMessage(source.getRun().getIndex(), SegmentIndex.parser());
        marks.addAll(index.getMarksList());
        for (BlockReference block : index.getBlocksList()) {
            for (DataEntry entry :
                    readMessage(block.getBlob(), EntryBlock.parser()).getEntriesList()) {
                entries.add(entry);
                for (Extent extent : DataEntries.listExtents(entry)) {
                    String key = extent.getBlob().getKey();
                    objectLengths.put(key, requireNonNull(sourceLengths.get(key), key));
                }
            }
        }
    }

    private <T> T readMessage(BlobReference blob, Parser<T> parser) throws InterruptedException {
        Optional<byte[]> recent = runWriter.findRecentBlob(blob);
        if (recent.isPresent()) {
            return Blobs.parseMessage(blob.getKey(), recent.get(), parser);
        }
        throttle.acquireRead(Math.toIntExact(blob.getLength()));
        return Blobs.readMessage(store, blob, parser);
    }

    private RetainedRun writeSegment(LogRun range) throws InterruptedException {
        if (entries.isEmpty() && marks.isEmpty()) {
            return RetainedRun.newBuilder().setRun(range).build();
        }
        SegmentWriter writer = new SegmentWriter();
        entries.sort(ENTRY_ORDER);
        entries.forEach(writer::addEntry);
        writer.addMarks(marks);
        Map<String, BlobReference> indexes = new ConcurrentHashMap<>();
        String key = ObjectWrites.writeWithCopy(store, write::createSegmentKey, attemptKey -> {
            SegmentWriter.EncodedSegment segment = writer.encode(attemptKey);
            indexes.put(attemptKey, segment.index());
            return segment.bytes().toByteArray();
        });
        BlobReference index = requireNonNull(indexes.get(key));
        objectLengths.put(key, Extents.getEndOffset(index));
        // The segment and its copy count against the operator's cap.
        throttle.acquireRead(Math.toIntExact(2 * Extents.getEndOffset(index)));
        return RunSummary.summarizeRun(range, index, entries, objectLengths);
    }
}
