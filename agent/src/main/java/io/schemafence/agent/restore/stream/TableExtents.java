package io.schemafence.agent.restore.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.schemafence.protocol.format.Extent;
import io.schemafence.repository.pack.Extents;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The extents that the tasks of one table currently hold. Tasks that need the same extent share it. Thread-safe. */
public final class TableExtents implements AutoCloseable {
    /** Keeps a large file from filling the download queue ahead of the extents for which merges wait. */
    private static final int MAX_PENDING_DOWNLOAD_COUNT = 12;

    /** Forgetting that an extent was read costs at most one needless download. */
    private static final int MAX_CONSUMED_COUNT = 4096;

    private final ExtentLoader loader;
    private final Map<Extent, byte[]> prefetched;
    private final Map<Extent, CompletableFuture<ExtentContent>> loaded = new HashMap<>();
    private final Multiset<Extent> references = HashMultiset.create();
    private final Set<Extent> consumed = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CONSUMED_COUNT)
            .<Extent, Boolean>build()
            .asMap());

    public TableExtents(ExtentLoader loader, Map<Extent, byte[]> prefetched) {
        this.loader = loader;
        this.prefetched = prefetched;
    }

    /** Returns the bytes of {@code file} if all of them were read ahead. */
    public Optional<ByteString> findPrefetchedContent(SavedFile file) {
        List<ByteString> parts = new ArrayList<>();
        for (Extent extent : file.getExtents()) {
            byte[] bytes = prefetched.get(extent);
            if (bytes == null) {
                return Optional.empty();
            }
            parts.add(UnsafeByteOperations.unsafeWrap(bytes));
        }
        return Optional.of(ByteString.copyFrom(parts)).filter(content -> content.size() == file.getSize());
    }

    /** Writes private, verified copies of the files, several extents at a time. */
    public void writeFiles(List<FileDownload> downloads) throws IOException {
        Queue<CompletableFuture<Void>> pending = new ArrayDeque<>();
        for (FileDownload download : downloads) {
            byte[] bytes = download.file().getExtentCount() == 1
                    ? prefetched.get(Iterables.getOnlyElement(download.file().getExtents()))
                    : null;
            if (bytes != null) {
                Files.write(download.target(), bytes, StandardOpenOption.CREATE_NEW);
                continue;
            }
            // Writes that extend a file exclude each other.
            try (RandomAccessFile file = new RandomAccessFile(download.target().toFile(), "rw")) {
                file.setLength(download.file().getSize());
            }
            long offset = 0;
            for (Extent extent : download.file().getExtents()) {
                awaitDownloads(pending, MAX_PENDING_DOWNLOAD_COUNT - 1);
                pending.add(loader.downloadExtent(extent, download.target(), offset));
                offset += Extents.getContentLength(extent);
            }
        }
        awaitDownloads(pending, 0);
    }

    private static void awaitDownloads(Queue<CompletableFuture<Void>> pending, int remainingCount) throws IOException {
        while (pending.size() > remainingCount) {
            Futures.getChecked(pending.remove(), IOException.class);
        }
    }

    /** Starts to load the extent unless it is held already, and holds it until it is released or this is closed. */
    synchronized CompletableFuture<ExtentContent> acquireExtent(Extent extent) {
        references.add(extent);
        byte[] bytes = prefetched.get(extent);
        return loaded.computeIfAbsent(
                extent,
                unused -> bytes == null
                        ? loader.loadExtent(extent)
                        : CompletableFuture.completedFuture(
                                new ExtentLoader.MemoryContent(ByteBuffer.wrap(bytes), () -> {})));
    }

    /**
     * Like {@link #acquireExtent}, unless memory is short, or a task has already read past the extent so that it belongs
     * to that task's part of the file.
     */
    synchronized Optional<CompletableFuture<ExtentContent>> acquireExtentEarly(Extent extent) {
        if (!loaded.containsKey(extent) && !consumed.contains(extent) && !prefetched.containsKey(extent)) {
            loader.preloadExtent(extent).ifPresent(content -> loaded.put(extent, content));
        }
        return loaded.containsKey(extent) ? Optional.of(acquireExtent(extent)) : Optional.empty();
    }

    synchronized void releaseExtent(Extent extent) {
        if (references.remove(extent, 1) == 1) {
            consumed.add(extent);
            discardContent(requireNonNull(loaded.remove(extent)));
        }
    }

    @Override
    public synchronized void close() {
        loaded.values().forEach(TableExtents::discardContent);
        loaded.clear();
        references.clear();
    }

    private static void discardContent(CompletableFuture<ExtentContent> content) {
        var unused = content.thenAccept(ExtentContent::discardBytes);
    }
}
