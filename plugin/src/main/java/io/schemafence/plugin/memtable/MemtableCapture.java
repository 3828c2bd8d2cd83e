package io.schemafence.plugin.memtable;

import io.schemafence.plugin.spool.Spool;
import io.schemafence.plugin.spool.SpoolRegion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.memtable.Memtable;
import org.jspecify.annotations.Nullable;

/**
 * Captures memtables in place, and keeps their images until they are flushed, so that the next capture writes only the
 * changed rows. Thread-safe: concurrent captures of one memtable extend the same images, and neither waits for the other.
 */
public final class MemtableCapture {
    /** Bounds the heap that descriptions take. Above it, a changed memtable is reduced to one image. */
    private static final int MAX_IMAGE_COUNT = 40_000;

    private final Map<Long, CapturedMemtable> capturesByMemtableId = new ConcurrentHashMap<>();
    private final AtomicInteger imageCount = new AtomicInteger();
    private final Spool spool;
    private final LongSupplier handles;

    public MemtableCapture(Spool spool, LongSupplier handles) {
        this.spool = spool;
        this.handles = handles;
    }

    public CaptureOutput openOutput(ObjIntConsumer<Path> writeListener) {
        return new CaptureOutput(spool, writeListener);
    }

    /**
     * Passes retained images to {@code consumer}. Afterwards each write applied before the call is in one of them or in
     * an SSTable, whether or not its memtable was already being flushed.
     *
     * @param yieldPoint called often while nothing waits for the capture; it may block, or throw to stop it
     */
    public void captureTable(
            ColumnFamilyStore store, CaptureOutput output, Runnable yieldPoint, Consumer<MemtableImage> consumer)
            throws IOException {
        for (Memtable memtable : store.getTracker().getView().getAllMemtables()) {
            long operationCount = memtable.operationCount();
            CapturedMemtable previous = capturesByMemtableId.computeIfPresent(
                    memtable.getMemtableId(), (memtableId, capture) -> capture.retainRegions());
            try {
                if (previous != null && previous.operationCount() == operationCount) {
                    previous.retainImages().forEach(consumer);
                } else if (operationCount > 0) {
                    scanMemtable(store, memtable, previous, output, yieldPoint).forEach(consumer);
                }
            } finally {
                if (previous != null) {
                    previous.releaseRegions();
                }
            }
        }
    }

    /** Passes the retained images of earlier captures to {@code consumer}, and reads no memtable. */
    public void retainImages(ColumnFamilyStore store, Consumer<MemtableImage> consumer) {
        for (Memtable memtable : store.getTracker().getView().getAllMemtables()) {
            capturesByMemtableId.computeIfPresent(memtable.getMemtableId(), (memtableId, capture) -> {
                capture.retainImages().forEach(consumer);
                return capture;
            });
        }
    }

    /** Assumes that each write has changed an equal share of its memtable. */
    public CaptureEstimate estimateCapture(ColumnFamilyStore store) {
        List<MemtableImage> keptImages = new ArrayList<>();
        long scannedBytes = 0;
        long changedBytes = 0;
        for (Memtable memtable : store.getTracker().getView().getAllMemtables()) {
            CapturedMemtable previous = capturesByMemtableId.get(memtable.getMemtableId());
            long operationCount = memtable.operationCount();
            long capturedCount = 0;
            if (previous != null && (previous.operationCount() == operationCount || isExtensible(previous))) {
                keptImages.addAll(previous.images());
                capturedCount = previous.operationCount();
            }
            if (operationCount > capturedCount) {
                long liveBytes = memtable.getLiveDataSize();
                scannedBytes += liveBytes;
                changedBytes += (long)
                        ((double) liveBytes * (double) (operationCount - capturedCount) / (double) operationCount);
            }
        }
        return new CaptureEstimate(keptImages, scannedBytes, changedBytes);
    }

    private boolean isExtensible(CapturedMemtable capture) {
        return capture.isWorthExtending() && imageCount.get() < MAX_IMAGE_COUNT;
    }

    /**
     * Makes the images of {@code output} readable, and offers them to later captures. A capture is not kept if the one
     * that it extends has been removed or replaced meanwhile.
     */
    public void commitOutput(CaptureOutput output) throws IOException {
        for (CaptureOutput.NewCapture added : output.finishCaptures()) {
            CapturedMemtable previous = added.previous();
            if (previous == null
                    ? capturesByMemtableId.putIfAbsent(added.memtableId(), added.capture()) == null
                    : capturesByMemtableId.replace(added.memtableId(), previous, added.capture())) {
                imageCount.addAndGet(added.capture().images().size());
                releaseCapture(previous);
            } else {
                added.capture().releaseRegions();
            }
        }
    }

    /** Passes a retained image with the table's compression dictionary to {@code consumer}, if it has one. */
    public void captureDictionary(ColumnFamilyStore store, CaptureOutput output, Consumer<MemtableImage> consumer)
            throws IOException {
        CompressionDictionary dictionary = store.compressionDictionaryManager().getCurrent();
        if (dictionary != null) {
            consumer.accept(DictionaryImage.writeImage(
                    output.getImageWriter(), store.metadata(), dictionary, handles.getAsLong()));
        }
    }

    private List<MemtableImage> scanMemtable(
            ColumnFamilyStore store,
            Memtable memtable,
            @Nullable CapturedMemtable previous,
            CaptureOutput output,
            Runnable yieldPoint)
            throws IOException {
        boolean extend = previous != null && isExtensible(previous);
        CapturedMemtable capture;
        try (MemtableGuard guard = new MemtableGuard(store, memtable, yieldPoint)) {
            guard.acquire();
            capture = new MemtableScan(store, memtable, guard, output, handles).captureRows(extend ? previous : null);
        } catch (MemtableGuard.MemtableRemovedException e) {
            return List.of();
        }
        if (previous != null && !extend) {
            removeCapture(memtable.getMemtableId(), previous);
        }
        output.addCapture(new CaptureOutput.NewCapture(memtable.getMemtableId(), extend ? previous : null, capture));
        return capture.retainImages();
    }

    /** Removes the images of flushed memtables, and those that keep mostly dead spool files from being deleted. */
    public void removeObsoleteImages() {
        if (spool.hasMissingFile()) {
            removeAllImages();
        }
        boolean compact = spool.needsCompaction();
        capturesByMemtableId.forEach((memtableId, capture) -> {
            if (!MemtableGuard.containsMemtable(capture.store().getTracker().getView(), memtableId)
                    || (compact && capture.streamRegions().anyMatch(SpoolRegion::isInSparseFile))) {
                removeCapture(memtableId, capture);
            }
        });
    }

    /** Pinned images stay on disk until they are released. */
    public void removeAllImages() {
        capturesByMemtableId.keySet().forEach(memtableId -> releaseCapture(capturesByMemtableId.remove(memtableId)));
    }

    private void removeCapture(long memtableId, CapturedMemtable capture) {
        if (capturesByMemtableId.remove(memtableId, capture)) {
            releaseCapture(capture);
        }
    }

    private void releaseCapture(@Nullable CapturedMemtable capture) {
        if (capture != null) {
            imageCount.addAndGet(-capture.images().size());
            capture.releaseRegions();
        }
    }
}
