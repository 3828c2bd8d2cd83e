package io.schemafence.agent.upload;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.source.FilePosition;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.format.PackIndex;
import io.schemafence.protocol.format.PackedExtent;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectNotFoundException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Between backups, copies the live extents of sparse packs to the keys that the last manifest reserved. Thread-safe.
 *
 * <p>It reads from the store, so it pins no file. Nothing depends on a copy until {@link CopyAdoption} has found it
 * acknowledged, and a later backup plans any other again (journal/background-repacking.md).
 */
final class Repacker {
    private static final Logger LOG = LoggerFactory.getLogger(Repacker.class);

    private final UploadResources resources;
    private final Executor executor;
    private Future<Boolean> task = CompletableFuture.completedFuture(true);

    Repacker(UploadResources resources, Executor executor) {
        this.resources = resources;
        this.executor = executor;
    }

    synchronized Future<Boolean> startCopies(UploadResult backup, Throttle throttle) {
        cancelCopies();
        FutureTask<Boolean> started = new FutureTask<>(() -> writeCopies(backup, throttle), true);
        task = started;
        executor.execute(started);
        return started;
    }

    /** Interrupts the copy in progress without waiting for it. Those that are stored remain usable. */
    synchronized void cancelCopies() {
        task.cancel(true);
    }

    private void writeCopies(UploadResult backup, Throttle throttle) {
        for (PackCopy copy : backup.packCopies()) {
            try {
                writeCopy(copy, collectExtents(ReferencedObjects.ofSources(copy), backup.entries()), throttle);
            } catch (CorruptObjectException | ObjectNotFoundException e) {
                LOG.error(
                        "Cannot repack into {}: {}. Run `schemafence verify latest --read-data`",
                        copy.getKey(),
                        e.getMessage());
            } catch (InterruptedException | RuntimeException e) {
                if (e instanceof InterruptedException || Thread.currentThread().isInterrupted()) {
                    LOG.info("Repacking into {} was cancelled", copy.getKey());
                } else {
                    LOG.warn("Cannot repack into {}; the next backup plans it again", copy.getKey(), e);
                }
                return;
            }
        }
    }

    /** Returns the extents in {@code sources}, keyed by the extent that reads their stored bytes without decompression. */
    private ListMultimap<Extent, Map.Entry<FilePosition, Extent>> collectExtents(
            ReferencedObjects sources, EntrySet entries) {
        ListMultimap<Extent, Map.Entry<FilePosition, Extent>> extents = ArrayListMultimap.create();
        List<StoredEntry> affected =
                entries.selectReferencing(sources).streamEntries().toList();
        for (List<StoredEntry> batch : Lists.partition(affected, SegmentMerger.BATCH_SIZE)) {
            resources.segmentCache().readEntries(batch).values().stream()
                    .flatMap(entry -> EntryExtents.indexExtents(entry).entrySet().stream())
                    .filter(placed ->
                            sources.contains(placed.getValue().getBlob().getKey()))
                    .forEach(placed -> extents.put(
                            Extent.newBuilder()
                                    .setBlob(placed.getValue().getBlob())
                                    .build(),
                            placed));
        }
        return extents;
    }

    private void writeCopy(
            PackCopy copy, ListMultimap<Extent, Map.Entry<FilePosition, Extent>> extents, Throttle throttle)
            throws InterruptedException {
        if (extents.isEmpty()) {
            return;
        }
        throttle.acquireRead(extents.keySet().stream()
                .mapToInt(extent -> (int) extent.getBlob().getLength())
                .sum());
        List<ByteBuffer> buffers = new ArrayList<>();
        List<Extent> order = new ArrayList<>();
        new PackReader(resources.store()).readExtents(extents.keySet(), (extent, bytes) -> {
            order.add(extent);
            buffers.add(ByteBuffer.wrap(bytes));
        });
        PackIndex.Builder index = PackIndex.newBuilder();
        long offset = 0;
        for (Extent stored : order) {
            for (Map.Entry<FilePosition, Extent> placed : extents.get(stored)) {
                index.addExtents(PackedExtent.newBuilder()
                        .setFingerprint(placed.getKey().file().toBytes())
                        .setFileOffset(placed.getKey().offset())
                        .setExtent(placed.getValue().toBuilder()
                                .setBlob(stored.getBlob().toBuilder().clearKey().setOffset(offset))));
            }
            offset += stored.getBlob().getLength();
        }
        byte[] indexFrame = Blobs.compress(index.build().toByteArray());
        buffers.add(PackIndexes.createTrailer(indexFrame));
        resources.store().put(copy.getKey(), throttle.paceContent(ObjectContent.of(buffers)));
        resources.reuseIndexLoader().recordAcknowledgedPack(copy.getKey(), indexFrame);
        LOG.info("Repacked {} bytes into {}", offset, copy.getKey());
    }
}
