package io.schemafence.agent.restore.stream;

import com.google.common.collect.Multimaps;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/** Downloads extents into memory while a budget lasts, and to temporary files beyond it. Thread-safe. */
public final class ExtentLoader {

    private final PackReader packs;
    private final DownloadPermits permits;
    private final Executor executor;
    private final IntSupplier memoryLimit;
    private final AtomicLong memoryBytes = new AtomicLong();
    private final Path spillDirectory;
    private final AtomicLong spillCount = new AtomicLong();

    public ExtentLoader(
            PackReader packs,
            List<Throttle> throttles,
            Executor executor,
            IntSupplier memoryLimit,
            Path spillDirectory) {
        permits = new DownloadPermits(throttles);
        this.packs = packs;
        this.executor = executor;
        this.memoryLimit = memoryLimit;
        this.spillDirectory = spillDirectory;
    }

    /**
     * Reads extents with few requests, one pack per thread, and leaves out the rest of a pack that is damaged. The task that
     * needs such an extent reads it again, and so finds the table and the replica that the damage affects.
     */
    public static void readIntactExtents(
            PackReader packs, Collection<Extent> extents, Executor executor, BiConsumer<Extent, byte[]> consumer) {
        CompletableFuture.allOf(Multimaps.index(
                                extents, extent -> extent.getBlob().getKey())
                        .asMap()
                        .values()
                        .stream()
                        .map(pack -> CompletableFuture.supplyAsync(
                                () -> DamagedObjects.catchDamage(() -> packs.readExtents(pack, consumer)), executor))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /** Reads small extents as {@link #readIntactExtents} does. The caller accounts for their memory. */
    public Map<Extent, byte[]> readSmallExtents(Collection<Extent> extents) {
        extents.forEach(this::awaitPermit);
        Map<Extent, byte[]> contents = new ConcurrentHashMap<>();
        readIntactExtents(packs, extents, executor, contents::put);
        return contents;
    }

    /** Starts to write the extent at {@code offset} of an existing file, without holding it in memory. */
    CompletableFuture<Void> downloadExtent(Extent extent, Path target, long offset) {
        return CompletableFuture.runAsync(
                () -> writeExtent(extent, FileRegion.forDurableFile(target, offset, Extents.getContentLength(extent))),
                executor);
    }

    private void writeExtent(Extent extent, FileRegion region) {
        awaitPermit(extent);
        new RestoreSpaceGuard(List.of(region.getPath()), () -> 0).checkWrite(Extents.getContentLength(extent));
        packs.copyExtent(extent, region);
    }

    CompletableFuture<ExtentContent> loadExtent(Extent extent) {
        boolean fitsInMemory = tryReserveMemory(extent, memoryLimit.getAsInt());
        return CompletableFuture.supplyAsync(
                () -> fitsInMemory ? loadIntoMemory(extent) : loadIntoFile(extent), executor);
    }

    /** Loads an extent that nobody waits for yet, unless it would go to disk or push another one there. */
    Optional<CompletableFuture<ExtentContent>> preloadExtent(Extent extent) {
        return tryReserveMemory(extent, memoryLimit.getAsInt() / 10 * 9)
                ? Optional.of(CompletableFuture.supplyAsync(() -> loadIntoMemory(extent), executor))
                : Optional.empty();
    }

    private void awaitPermit(Extent extent) {
        permits.awaitPermit(Extents.getContentLength(extent));
    }

    private boolean tryReserveMemory(Extent extent, int limit) {
        int byteCount = Extents.getContentLength(extent);
        if (memoryBytes.addAndGet(byteCount) <= limit) {
            return true;
        }
        memoryBytes.addAndGet(-byteCount);
        return false;
    }

    private ExtentContent loadIntoMemory(Extent extent) {
        awaitPermit(extent);
        byte[] bytes = packs.readExtent(extent);
        return new MemoryContent(
                ByteBuffer.wrap(bytes), () -> memoryBytes.addAndGet(-Extents.getContentLength(extent)));
    }

    private ExtentContent loadIntoFile(Extent extent) {
        Path path = spillDirectory.resolve("extent-" + spillCount.incrementAndGet());
        try {
            writeExtent(extent, FileRegion.forTemporaryFile(Files.createFile(path)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new FileContent(path);
    }

    record MemoryContent(ByteBuffer bytes, Runnable onDiscard) implements ExtentContent {
        @Override
        public ByteBuffer readBytes(int offset, int length) {
            return bytes.slice(offset, length);
        }

        @Override
        public void discardBytes() {
            onDiscard.run();
        }
    }

    /** Opens the file for each read, because a merge can hold more extents than the process may have open files. */
    private record FileContent(Path path) implements ExtentContent {
        @Override
        public ByteBuffer readBytes(int offset, int length) throws IOException {
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                byte[] bytes = new byte[length];
                file.seek(offset);
                file.readFully(bytes);
                return ByteBuffer.wrap(bytes);
            }
        }

        @Override
        public void discardBytes() {
            // A file that remains is deleted with the staging directory.
            var unused = path.toFile().delete();
        }
    }
}
