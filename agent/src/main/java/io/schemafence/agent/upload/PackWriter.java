package io.schemafence.agent.upload;

import com.google.common.base.Stopwatch;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.pack.Extents;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.ObservedContent;
import io.schemafence.store.StoreException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns file ranges into stored packs. A full pack is uploaded by the worker that filled it. Thread-safe. */
final class PackWriter {
    /** The first packs are small, so that a small increment is uploaded over several connections while it is read. */
    private static final int EARLY_PACK_COUNT = 3;

    private static final int EARLY_PACK_BYTES = 3 << 20;

    /** Bounds the memory that resuming from one pack takes. */
    private static final int MAX_EXTENT_COUNT = 24_000;

    private final UploadResources resources;
    private final Supplier<String> keys;
    private final Throttle throttle;
    private final UploadCounters counters;
    private final Consumer<List<PendingEntry.Pin>> storedListener;
    private final Semaphore sequentialRead = new Semaphore(1, true);

    private final ReplacedKeys replacedKeys = new ReplacedKeys();
    private @Nullable PackBuffer sharedPack;
    private int sharedPackCount;

    /** {@code storedListener} receives one pin for each extent of a buffered pack, once the pack is stored. */
    PackWriter(
            UploadResources resources,
            Supplier<String> keys,
            Throttle throttle,
            UploadCounters counters,
            Consumer<List<PendingEntry.Pin>> storedListener) {
        this.resources = resources;
        this.keys = keys;
        this.throttle = throttle;
        this.counters = counters;
        this.storedListener = storedListener;
    }

    /** Adds the extent of each range to its entry, unless the file changed. They are stored by {@link #flush} at the latest. */
    void appendToSharedPack(List<FileRange> ranges, SourceReader reader) throws IOException, InterruptedException {
        Optional<FullPack> full;
        ExtentEncoder encoder = resources.encoders().take();
        try {
            full = appendExtents(encoder.encodeBatch(ranges, reader, throttle));
        } finally {
            resources.encoders().addFirst(encoder);
        }
        if (full.isPresent()) {
            try (PagePool.Reservation reservation = full.get().reservation()) {
                storePack(full.get().pack());
            }
        }
        ranges.forEach(range -> counters.pendingBytes().addAndGet(-range.length()));
    }

    /** Stores a range that fills a pack and adds the extent to its entry, unless the file changed. */
    void writeDedicatedPack(FileRange range, SourceReader reader) throws IOException, InterruptedException {
        if (throttle.isSlow()) {
            bufferDedicatedPack(range, reader);
        } else {
            streamDedicatedPack(range, reader);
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

    /** Returns the corrections for the extents of buffered packs, which are complete after {@link #flush}. */
    ReplacedKeys getReplacedKeys() {
        return replacedKeys;
    }

    private void streamDedicatedPack(FileRange range, SourceReader reader) throws IOException, InterruptedException {
        throttle.acquireRead(range.length());
        try (StreamedPack pack = new StreamedPack(range, reader)) {
            String key = writePack(keys.get(), pack);
            resources
                    .reuseIndexLoader()
                    .recordAcknowledgedPack(key, Blobs.compress(range.serializeIndexEntry(pack.getExtent())));
            range.addToEntry(key, pack.getExtent());
            counters.uploadedBytes().addAndGet(pack.getLength());
        } catch (StoreException e) {
            if (range.getFile().isUnchanged()) {
                throw e;
            }
        }
    }

    /** Reads the whole range before it sends it, since a request that waited for a slow read would time out. */
    private void bufferDedicatedPack(FileRange range, SourceReader reader) throws IOException, InterruptedException {
        try (PagePool.Reservation reservation = resources.pagePool().reservePack()) {
            PackBuffer pack = new PackBuffer(keys.get(), resources.pagePool());
            Optional<Extent> extent;
            // Workers that shared a low rate would finish their packs together and send them in one burst.
            sequentialRead.acquire();
            try {
                extent = ExtentEncoder.encodeRange(range, reader, throttle, block -> {
                    pack.appendBytes(block.duplicate());
                    return block;
                });
            } finally {
                sequentialRead.release();
            }
            if (extent.isPresent()) {
                pack.finishExtent(range, extent.get());
                storePack(pack);
            }
        }
    }

    /** Waits for the reservation with the lock held, so that no worker starts another pack meanwhile. */
    private synchronized Optional<FullPack> appendExtents(List<ExtentEncoder.EncodedRange> batch)
            throws InterruptedException {
        if (batch.isEmpty()) {
            return Optional.empty();
        }
        if (sharedPack == null) {
            sharedPack = new PackBuffer(keys.get(), resources.pagePool());
            sharedPackCount++;
        }
        for (ExtentEncoder.EncodedRange encoded : batch) {
            sharedPack.appendBytes(encoded.storedBytes());
            sharedPack.finishExtent(encoded.range(), encoded.extent());
        }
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
        String key = writePack(pack.getKey(), throttle.paceContent(content));
        replacedKeys.recordWrite(pack.getKey(), key);
        resources.reuseIndexLoader().recordAcknowledgedPack(key, indexFrame);
        pack.releasePages();
        counters.uploadedBytes().addAndGet(content.getLength());
        storedListener.accept(pack.getPins());
    }

    /** Returns the key whose write was acknowledged. */
    private String writePack(String firstKey, ObjectContent content) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        String key = ObjectWrites.writeObject(
                resources.store(), firstKey, keys, new ObservedContent(content, counters.sentBytes()::addAndGet));
        counters.slowestPutMillis().accumulateAndGet(stopwatch.elapsed().toMillis(), Math::max);
        return key;
    }

    private record FullPack(PackBuffer pack, PagePool.Reservation reservation) {}
}
