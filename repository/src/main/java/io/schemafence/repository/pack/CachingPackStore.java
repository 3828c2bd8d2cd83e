package io.schemafence.repository.pack;

import com.google.common.io.ByteStreams;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads a pack whole at the first small read, and serves further reads from a local file. It suits a reader that needs most
 * of a node's bytes. Thread-safe.
 *
 * <p>No pack is downloaded whole twice: after any failure and after its eviction, it is read by ranges. So the cache never
 * changes a result, and damage affects only the reads that it overlaps. A pack is evicted only when it has been consumed or is
 * idle. If none is, further packs are read by ranges, because every table reads all packs of a log in turn, and evicting the
 * least recently used would then discard each pack before its second read. See journal/pack-cache.md.
 *
 * <p>It must be the outermost store of a {@link PackReader}, which tells it of bytes that fail their checksum.
 */
public final class CachingPackStore extends ForwardingObjectStore {
    /** A reader that needs less than this share of a node's bytes does better without a cache. */
    public static final double MIN_SELECTED_FRACTION = 0.5;

    /** Of a larger pack, only this prefix is cached. */
    static final int MAX_PACK_BYTES = 20 << 20;

    /** The rest of a pack that has served this fraction of its size is its index, or no longer referenced. */
    private static final double CONSUMED_FRACTION = 0.9;

    /** The cache is optional, so it leaves the last of the space to the files that are not. */
    private static final long MIN_FREE_BYTES = 1L << 30;

    private static final int COPY_BUFFER_BYTES = 256 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(CachingPackStore.class);

    private final Path directory;
    private final long capacityBytes;

    /** The least recently used first. */
    private final Map<String, CachedPack> packs = new LinkedHashMap<>(16, 0.75f, true);

    private final Set<String> consumedKeys = new LinkedHashSet<>();
    private final Set<String> evictedKeys = new HashSet<>();
    private long usedBytes;

    /** The total length of all small reads, which measures how long a pack has been idle. */
    private long requestedBytes;

    private boolean closed;

    /** Creates a cache whose files take at most {@code capacityBytes} in an existing {@code directory}. */
    public CachingPackStore(ObjectStore delegate, Path directory, long capacityBytes) {
        super(delegate);
        this.directory = directory;
        this.capacityBytes = capacityBytes;
    }

    /** If {@code store} is a cache, makes it read the object from its delegate from now on. */
    static void discardCopy(ObjectStore store, String key) {
        if (store instanceof CachingPackStore cache) {
            cache.evictPack(key);
        }
    }

    @Override
    public InputStream openRange(String key, long offset, long length) {
        return openCachedRange(key, offset, length).orElseGet(() -> super.openRange(key, offset, length));
    }

    @Override
    public byte[] readAtMost(String key, long offset, int length) {
        Optional<InputStream> cached = openCachedRange(key, offset, length);
        if (cached.isPresent()) {
            try (InputStream input = cached.get()) {
                byte[] bytes = new byte[length];
                ByteStreams.readFully(input, bytes);
                return bytes;
            } catch (IOException e) {
                reportFailure(key, e);
            }
        }
        return getDelegate().readAtMost(key, offset, length);
    }

    /** Deletes the files. The delegate stays open. */
    @Override
    public synchronized void close() {
        closed = true;
        Set.copyOf(packs.keySet()).forEach(this::evictPack);
    }

    private Optional<InputStream> openCachedRange(String key, long offset, long length) {
        if (length == 0 || !ObjectKeys.hasKind(key, PackIndexes.PACK_KIND)) {
            return Optional.empty();
        }
        try {
            if (length < Extents.MAX_LENGTH) {
                Optional<CachedPack> admitted = admitPack(key, length);
                if (admitted.isPresent()) {
                    downloadPack(key, admitted.get());
                }
            }
            return openFile(key, offset, length);
        } catch (IOException | StoreException e) {
            reportFailure(key, e);
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The wait for the download of " + key + " was interrupted");
        }
    }

    private void reportFailure(String key, Exception failure) {
        LOG.debug("Cannot cache {}, so it is read by ranges: {}", key, failure.toString());
        evictPack(key);
    }

    /** Returns the pack if the caller must download it. */
    private synchronized Optional<CachedPack> admitPack(String key, long length) {
        requestedBytes += length;
        if (closed || packs.containsKey(key) || evictedKeys.contains(key)) {
            return Optional.empty();
        }
        while (usedBytes + MAX_PACK_BYTES > capacityBytes) {
            Optional<String> evictable = consumedKeys.stream().findFirst().or(this::findIdleKey);
            if (evictable.isEmpty()) {
                // Some of its bytes are read now, so a later download would repeat them.
                evictedKeys.add(key);
                return Optional.empty();
            }
            evictPack(evictable.get());
        }
        CachedPack pack = new CachedPack(directory.resolve("pack-" + UUID.randomUUID()));
        packs.put(key, pack);
        usedBytes += pack.size;
        return Optional.of(pack);
    }

    private Optional<String> findIdleKey() {
        return packs.entrySet().stream()
                .findFirst()
                .filter(entry -> entry.getValue().complete && requestedBytes - entry.getValue().lastUse > capacityBytes)
                .map(Map.Entry::getKey);
    }

    private void downloadPack(String key, CachedPack pack) throws IOException {
        long size = -1;
        try {
            if (directory.toFile().getUsableSpace() >= MIN_FREE_BYTES) {
                size = copyPack(key, pack.path);
            }
        } finally {
            finishDownload(key, pack, size);
        }
    }

    private long copyPack(String key, Path path) throws IOException {
        try (InputStream input = super.openRange(key, 0, MAX_PACK_BYTES);
                OutputStream output = new FileOutputStream(path.toFile())) {
            byte[] buffer = new byte[COPY_BUFFER_BYTES];
            long size = 0;
            int count;
            while ((count = input.readNBytes(buffer, 0, buffer.length)) > 0) {
                output.write(buffer, 0, count);
                size += count;
            }
            return size;
        }
    }

    /** A negative {@code size} means that the download has failed or was omitted. */
    private synchronized void finishDownload(String key, CachedPack pack, long size) {
        if (size < 0 || !packs.containsKey(key)) {
            evictPack(key);
            pack.deleteFile();
            return;
        }
        usedBytes += size - pack.size;
        pack.size = size;
        pack.lastUse = requestedBytes;
        pack.complete = true;
        notifyAll();
    }

    /** The result stays readable if the pack is evicted. */
    private synchronized Optional<InputStream> openFile(String key, long offset, long length)
            throws IOException, InterruptedException {
        CachedPack pack;
        while ((pack = packs.get(key)) != null && !pack.complete) {
            wait();
        }
        if (pack == null || offset + length > pack.size) {
            return Optional.empty();
        }
        pack.lastUse = requestedBytes;
        pack.servedBytes += length;
        if ((double) pack.servedBytes >= CONSUMED_FRACTION * (double) pack.size) {
            consumedKeys.remove(key);
            consumedKeys.add(key);
        }
        InputStream input = new FileInputStream(pack.path.toFile());
        try {
            input.skipNBytes(offset);
        } catch (IOException e) {
            input.close();
            throw e;
        }
        return Optional.of(ByteStreams.limit(input, length));
    }

    private synchronized void evictPack(String key) {
        evictedKeys.add(key);
        consumedKeys.remove(key);
        CachedPack pack = packs.remove(key);
        if (pack != null) {
            usedBytes -= pack.size;
            pack.deleteFile();
            notifyAll();
        }
    }

    private static final class CachedPack {
        final Path path;

        /** The reserved size, until the download is complete. */
        long size = MAX_PACK_BYTES;

        boolean complete;
        long servedBytes;
        long lastUse;

        CachedPack(Path path) {
            this.path = path;
        }

        void deleteFile() {
            // A file that remains is deleted with the caller's directory.
            var unused = path.toFile().delete();
        }
    }
}
