package io.schemafence.agent.upload;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.store.ObjectContent;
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

    /** {@code storedListener} receives one pin for each extent of a pack, once the pack is stored. */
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
        Optional<PackBuffer> fullPack =
                range.fillsPack() ? fillDedicatedPack(range, encoder) : appendToSharedPack(range, encoder);
        counters.pendingBytes().addAndGet(-range.length());
        fullPack.ifPresent(this::storePack);
    }

    /** Stores the pack that is partly filled. */
    void flush() {
        detachSharedPack().ifPresent(this::storePack);
    }

    private Optional<PackBuffer> fillDedicatedPack(FileRange range, ExtentEncoder encoder)
            throws IOException, InterruptedException {
        // Workers that shared a low rate would finish their packs together and send them in one burst.
        int permitCount = throttle.isSlow() ? 1 : 0;
        sequentialRead.acquire(permitCount);
        try {
            PackBuffer pack = new PackBuffer(keys.createKey(), resources.pagePool());
            return encoder.encodeRange(range, throttle, pack::appendBytes).map(encoded -> {
                pack.finishExtent(range, encoded.extent(), encoded.sha256());
                return pack;
            });
        } finally {
            sequentialRead.release(permitCount);
        }
    }

    private Optional<PackBuffer> appendToSharedPack(FileRange range, ExtentEncoder encoder)
            throws IOException, InterruptedException {
        List<ByteBuffer> storedBytes = new ArrayList<>(1);
        return encoder.encodeRange(range, throttle, (bytes, count) -> storedBytes.add(ByteBuffer.wrap(bytes, 0, count)))
                .flatMap(encoded -> appendExtent(range, encoded, storedBytes.get(0)));
    }

    private synchronized Optional<PackBuffer> appendExtent(
            FileRange range, ExtentEncoder.EncodedExtent encoded, ByteBuffer storedBytes) {
        if (sharedPack == null) {
            sharedPack = new PackBuffer(keys.createKey(), resources.pagePool());
            sharedPackCount++;
        }
        sharedPack.appendBytes(storedBytes.array(), storedBytes.arrayOffset() + storedBytes.limit());
        sharedPack.finishExtent(range, encoded.extent(), encoded.sha256());
        int targetLength = sharedPackCount <= EARLY_PACK_COUNT ? EARLY_PACK_BYTES : Extents.MAX_LENGTH;
        boolean full =
                sharedPack.getLength() >= targetLength || sharedPack.getPins().size() >= MAX_EXTENT_COUNT;
        return full ? detachSharedPack() : Optional.empty();
    }

    private synchronized Optional<PackBuffer> detachSharedPack() {
        Optional<PackBuffer> pack = Optional.ofNullable(sharedPack);
        sharedPack = null;
        return pack;
    }

    private void storePack(PackBuffer pack) {
        byte[] indexFrame = pack.encodeIndex();
        ObjectContent content = pack.createContent(indexFrame);
        resources.reuseIndexLoader().cachePackIndex(pack.getKey(), indexFrame);
        resources.store().put(pack.getKey(), throttle.paceContent(content));
        pack.releasePages();
        long repackedBytes = Math.round(pack.getRepackedFraction() * (double) content.getLength());
        counters.repackedBytes().addAndGet(repackedBytes);
        counters.uploadedBytes().addAndGet(content.getLength() - repackedBytes);
        storedListener.accept(pack.getPins());
    }
}
