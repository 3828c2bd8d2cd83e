package io.schemafence.agent.upload;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.source.SourceEntry;
import io.schemafence.agent.source.SourceFile;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.agent.validation.CorruptFileException;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackIndexes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/**
 * Stores the files of changed entries. One thread dispatches their ranges, and workers read, pack and upload them. Memory
 * does not depend on the number of files, since the dispatcher blocks while every worker is busy.
 */
final class EntryUploader {
    private static final int MAX_BATCH_RANGES = 128;

    private final WorkerGroup workers;
    private final PackWriter packWriter;
    private final UploadCounters counters;
    private final Throttle throttle;
    private final Listener listener;
    private final BlockingQueue<Long> releasedHandles = new LinkedBlockingQueue<>();
    private final List<FileRange> batch = new ArrayList<>();
    private int batchBytes;

    /** Receives one outcome for each entry, on any thread. The extents are stored only after {@link #flushPacks}. */
    interface Listener {
        void acceptEntry(DataEntry entry);

        /** A file on which a restore depends is corrupt. */
        void rejectEntry(SourceEntry entry, TableFinding finding);

        /** A file changed while it was read. The entry stays pinned, and {@code completedFiles} holds its other files. */
        void retryEntry(long handle, DataEntry completedFiles);

        /** The files of {@code handles} are no longer needed on the node. */
        void releaseEntries(List<Long> handles);
    }

    EntryUploader(
            UploadResources resources,
            ReuseScope scope,
            WorkerGroup workers,
            Throttle throttle,
            UploadCounters counters,
            Listener listener) {
        this.workers = workers;
        this.counters = counters;
        this.throttle = throttle;
        this.listener = listener;
        this.packWriter = new PackWriter(
                resources,
                resources.getKeyFactory(scope.getOwnPrefix(), PackIndexes.PACK_KIND),
                throttle,
                counters,
                this::releasePins);
    }

    /** Starts to store the ranges of {@code entry} for which {@code storedExtents} has no extent. */
    void dispatchEntry(PendingEntry entry, Function<FileRange, Optional<Extent>> storedExtents)
            throws IOException, InterruptedException {
        List<SourceFile> files = entry.getSource().files();
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            long offset = 0;
            while (offset < files.get(fileIndex).size()) {
                FileRange range = FileRange.startAt(entry, fileIndex, offset);
                Optional<Extent> stored =
                        storedExtents.apply(range).filter(extent -> Extents.getContentLength(extent) == range.length());
                if (stored.isPresent()) {
                    entry.addExtent(fileIndex, offset, stored.get());
                    counters.pendingBytes().addAndGet(-range.length());
                } else {
                    dispatchRange(range);
                }
                offset += range.length();
            }
        }
        if (entry.finishRead()) {
            workers.submitTask(reader -> completeEntry(entry, reader));
        }
    }

    /** Waits until the listener has received the outcome of every dispatched entry. */
    void awaitEntries() throws IOException, InterruptedException {
        submitBatch();
        workers.awaitTasks();
    }

    /** Stores the last pack. Call it after {@link #awaitEntries}. */
    void flushPacks() {
        packWriter.flush();
        releasePins(List.of());
    }

    /** Returns the corrections that the accepted entries need. Call it after {@link #flushPacks}. */
    ReplacedKeys getReplacedKeys() {
        return packWriter.getReplacedKeys();
    }

    private void dispatchRange(FileRange range) throws IOException, InterruptedException {
        range.entry().startRead();
        if (range.fillsPack()) {
            // The previous entry would otherwise stay pinned throughout this file.
            submitBatch();
            workers.submitTask(reader -> {
                packWriter.writeDedicatedPack(range, reader);
                finishRead(range.entry(), reader);
            });
            return;
        }
        if (batchBytes + range.length() > ExtentEncoder.MAX_BATCH_BYTES || batch.size() == MAX_BATCH_RANGES) {
            submitBatch();
        }
        batch.add(range);
        batchBytes += range.length();
    }

    private void submitBatch() throws IOException, InterruptedException {
        if (batch.isEmpty()) {
            return;
        }
        List<FileRange> ranges = List.copyOf(batch);
        batch.clear();
        batchBytes = 0;
        workers.submitTask(reader -> {
            packWriter.appendToSharedPack(ranges, reader);
            for (FileRange range : ranges) {
                finishRead(range.entry(), reader);
            }
        });
    }

    private void finishRead(PendingEntry pending, SourceReader reader) throws IOException, InterruptedException {
        if (pending.finishRead()) {
            completeEntry(pending, reader);
        }
    }

    private void completeEntry(PendingEntry pending, SourceReader reader) throws IOException, InterruptedException {
        DataEntry entry = pending.buildEntry();
        if (entry.getFilesCount() < pending.getSource().files().size()) {
            listener.retryEntry(pending.getSource().handle(), entry);
            return;
        }
        try {
            listener.acceptEntry(pending.getValidator().validateEntry(entry, reader, throttle));
        } catch (CorruptFileException e) {
            listener.rejectEntry(
                    pending.getSource(),
                    TableFinding.newBuilder()
                            .setTableId(entry.getTableId())
                            .setDetail(e.getMessage())
                            .build());
        }
        pending.getPin().removeReference(releasedHandles);
    }

    private void releasePins(List<PendingEntry.Pin> pins) {
        pins.forEach(pin -> pin.removeReference(releasedHandles));
        List<Long> handles = new ArrayList<>();
        if (releasedHandles.drainTo(handles) > 0) {
            listener.releaseEntries(handles);
        }
    }
}
