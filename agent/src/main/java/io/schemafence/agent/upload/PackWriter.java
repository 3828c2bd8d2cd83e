package io.schemafence.agent.upload;

import com.google.common.base.Stopwatch;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.store.ObjectContent;
import io.schemafence.repository.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns file ranges into stored packs. A full pack is uploaded by the worker that filled it. Thread-safe. */
final class PackWriter {
    /** The first packs are small, so that a small increment is uploaded over several connections while it is read. */
    private static final int EARLY_PACK_COUNT = 3;

    private static final int EARLY_PACK_BYTES = 3 << 20;

    /** Bounds the memory that resuming from one pack takes. */
    private static final int MAX_EXTENT_COUNT = 24_000;

    private final UploadResources resources;
    private final KeySeries keys;
    private final Throttle throttle;
    private final UploadCounters counters;
    private final Consumer<List<PendingEntry.Pin>> storedListener;
    private final Semaphore sequentialRead = new Semaphore(1, true);

    private @Nullable PackBuffer sharedPack;
    private int sharedPackCount;

    /** {@code storedListener} receives one pin for each extent of a buffered pack, once the pack is stored. */
    PackWriter(
            UploadResources resources,
            KeySeries keys,
            Throttle throttle,
            UploadCounters counters,
            Consumer<List<PendingEntry.Pin>> storedListener) {
        this.resources = resources;
        this.keys = keys;
        this.throttle = throttle;
        this.counters = counters;
        this.storedListener = storedListener;
    }

    /** Adds the extent of {@code range} to its entry, unless the file changed. It is stored by {@link #flush} at the latest. */
    void writeRange(FileRange range, ExtentEncoder encoder) throws IOException, InterruptedException {
        if (!range.fillsPack()) {
            appendToSharedPack(range, encoder);
        } else if (throttle.isSlow()) {
            bufferDedicatedPack(range, encoder);
        } else {
            streamDedicatedPack(range, encoder);
        }
        counters.pendingBytes().addAndGet(-range.length());
    }

    /** Stores the pack that is partly filled. No range may be written concurrently. */
    synchronized void flush() {
        if (sharedPack != null) {
            storePack(sharedPack);
            sharedPack = null;
        }
    }

    private void streamDedicatedPack(FileRange range, ExtentEncoder encoder) throws IOException, InterruptedException {
        throttle.acquireRead(range.length());
        String key = keys.createKey();
        try (StreamedPack pack = new StreamedPack(range, encoder.getReader())) {
            putPack(key, pack);
            resources
                    .reuseIndexLoader()
                    .cachePackIndex(key, Blobs.compress(range.serializeIndexEntry(pack.getExtent())));
            range.addToEntry(key, pack.getExtent());
            (range.entry().isRepacked() ? counters.repackedBytes() : counters.uploadedBytes())
                    .addAndGet(pack.getLength());
        } catch (StoreException e) {
            if (range.getFile().isUnchanged()) {
                throw e;
            }
        }
    }

    /** A request that waited for a slow read would time out, or be hedged. */
    private void bufferDedicatedPack(FileRange range, ExtentEncoder encoder) throws IOException, InterruptedException {
        try (PagePool.Reservation reservation = resources.pagePool().reservePack()) {
            PackBuffer pack = new PackBuffer(keys.createKey(), resources.pagePool());
            Optional<Extent> extent;
            // Workers that shared a low rate would finish their packs together and send them in one burst.
            sequentialRead.acquire();
            try {
                extent = encoder.encodeRange(range, throttle, pack::appendBytes);
            } finally {
                sequentialRead.release();
            }
            if (extent.isPresent()) {
                pack.finishExtent(range, extent.get());
                storePack(pack);
            }
        }
    }

    private void appendToSharedPack(FileRange range, ExtentEncoder encoder) throws IOException, InterruptedException {
        List<ByteBuffer> storedBytes = new ArrayList<>(1);
        Optional<Extent> extent = encoder.encodeRange(range, throttle, storedBytes::add);
        Optional<FullPack> full =
                extent.isPresent() ? appendExtent(range, extent.get(), storedBytes.get(0)) : Optional.empty();
        if (full.isPresent()) {
            try (PagePool.Reservation reservation = full.get().reservation()) {
                storePack(full.get().pack());
            }
        }
    }

    /** Waits for the reservation with the lock held, so that no worker starts another pack meanwhile. */
    private synchronized Optional<FullPack> appendExtent(FileRange range, Extent extent, ByteBuffer storedBytes)
            throws InterruptedException {
        if (sharedPack == null) {
            sharedPack = new PackBuffer(keys.createKey(), resources.pagePool());
            sharedPackCount++;
        }
        sharedPack.appendBytes(storedBytes);
        sharedPack.finishExtent(range, extent);
        int targetLength = sharedPackCount <= EARLY_PACK_COUNT ? EARLY_PACK_BYTES : Extents.MAX_LENGTH;
        if (sharedPack.getLength() < targetLength && sharedPack.getPins().size() < MAX_EXTENT_COUNT) {
            return Optional.empty();
        }
        FullPack full = new FullPack(sharedPack, resources.pagePool().reservePack());
        sharedPack = null;
        return Optional.of(full);
    }

    private void storePack(PackBuffer pack) {
        byte[] indexFrame = pack.encodeIndex();
        ObjectContent content = pack.createContent(indexFrame);
        resources.reuseIndexLoader().cachePackIndex(pack.getKey(), indexFrame);
        putPack(pack.getKey(), throttle.paceContent(content));
        pack.releasePages();
        long repackedBytes = Math.round(pack.getRepackedFraction() * (double) content.getLength());
        counters.repackedBytes().addAndGet(repackedBytes);
        counters.uploadedBytes().addAndGet(content.getLength() - repackedBytes);
        storedListener.accept(pack.getPins());
    }

    private void putPack(String key, ObjectContent content) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        resources.store().put(key, content);
        counters.slowestPutMillis().accumulateAndGet(stopwatch.elapsed().toMillis(), Math::max);
    }

    private record FullPack(PackBuffer pack, PagePool.Reservation reservation) {}
}
