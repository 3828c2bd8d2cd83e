package io.schemafence.agent.upload;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import io.schemafence.agent.audit.ObjectAudit;
import io.schemafence.agent.rate.LowPriorityStore;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.LocalCache;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseIndexLoader;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.SavedObjects;
import io.schemafence.agent.reuse.SegmentCache;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.agent.source.Fingerprint;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Stores snapshots of one node incrementally, within fixed buffers. Thread-safe. */
public final class Uploader {
    /** The number of concurrent requests for large files. Each worker has a direct buffer of 1 MiB. */
    private static final int WORKER_COUNT = 16;

    /** The number of workers that read small files at one time. Each needs 2 MiB more. */
    private static final int ENCODER_COUNT = 6;

    private static final int PACK_COUNT = 4;

    /** Background uploads hold their buffers while they are paced, so they have their own, fewer by this divisor. */
    private static final int BACKGROUND_DIVISOR = 2;

    /** The number of recent backups and sessions for which the current directory and the uploaded bytes are kept. */
    private static final int MAX_WRITER_COUNT = 32;

    private final ObjectAudit audit;
    private final Cache<WriterId, AtomicLong> uploadedBytesByBackup =
            CacheBuilder.newBuilder().maximumSize(MAX_WRITER_COUNT).build();
    private final LowPriorityStore lowPriorityStore;
    private final UploadResources resources;
    private final Supplier<UploadResources> backgroundResources;
    private final Repacker repacker;
    private final AtomicLong startedUploadCount = new AtomicLong();
    private final AtomicLong endedUploadCount = new AtomicLong();
    private String handleScope = "";
    private Map<Long, Fingerprint> knownHandles = new ConcurrentHashMap<>();

    /** {@code cacheDirectory} may be old or empty. {@code executor} must not bound its threads. */
    public Uploader(ObjectStore store, Path cacheDirectory, Executor executor) {
        this(store, cacheDirectory, executor, createReaders(), createEncoders());
    }

    Uploader(
            ObjectStore unobservedStore,
            Path cacheDirectory,
            Executor executor,
            BlockingDeque<SourceReader> readers,
            BlockingDeque<ExtentEncoder> encoders) {
        audit = new ObjectAudit(unobservedStore, executor);
        ObjectStore store = audit.observeWrites(unobservedStore);
        SegmentCache segmentCache =
                new SegmentCache(store, new LocalCache(cacheDirectory.resolve("segments")), audit::isInLargeCluster);
        ReuseIndexLoader loader = new ReuseIndexLoader(
                store, audit, segmentCache, new LocalCache(cacheDirectory.resolve("pack-indexes")), executor);
        LoadingCache<String, UploadKeys> keys =
                CacheBuilder.newBuilder().maximumSize(MAX_WRITER_COUNT).build(CacheLoader.from(UploadKeys::new));
        resources = new UploadResources(
                store,
                segmentCache,
                loader,
                keys::getUnchecked,
                new PagePool(PACK_COUNT),
                new ChecksumFailures(),
                readers,
                encoders);
        backgroundResources = Suppliers.memoize(() -> resources.withBuffers(
                new PagePool(PACK_COUNT / BACKGROUND_DIVISOR),
                createPool(SourceReader::new, WORKER_COUNT / BACKGROUND_DIVISOR),
                createPool(ExtentEncoder::new, ENCODER_COUNT / BACKGROUND_DIVISOR)));
        lowPriorityStore = new LowPriorityStore(store, executor, Ticker.systemTicker());
        repacker = new Repacker(resources, executor);
    }

    static BlockingDeque<SourceReader> createReaders() {
        return createPool(SourceReader::new, WORKER_COUNT);
    }

    static BlockingDeque<ExtentEncoder> createEncoders() {
        return createPool(ExtentEncoder::new, ENCODER_COUNT);
    }

    private static <T> BlockingDeque<T> createPool(Supplier<T> factory, int count) {
        return new LinkedBlockingDeque<>(Stream.generate(factory).limit(count).toList());
    }

    /** Returns an uploader that shares only the workers' buffers with this one. */
    Uploader withStore(ObjectStore store, Path cacheDirectory, Executor executor) {
        return new Uploader(store, cacheDirectory, executor, resources.readers(), resources.encoders());
    }

    /**
     * Determines what an upload may reuse, and for a backup stops any repacking. This needs no snapshot, so it can run while
     * one is taken. It waits for any listing that {@link ObjectAudit} requires.
     */
    public ReuseIndex loadReuseIndex(ReuseScope scope, SavedObjects savedObjects) {
        if (!scope.isBackground()) {
            repacker.cancelCopies();
        }
        long endedCount = endedUploadCount.get();
        ReuseIndex reuseIndex = resources.reuseIndexLoader().loadIndex(scope, savedObjects);
        // The index lacks the segments of a concurrent upload, and that of a point lacks those of backups.
        if (startedUploadCount.get() == endedCount && !scope.isPoint()) {
            resources.segmentCache().retainSegments(reuseIndex);
        }
        return reuseIndex;
    }

    /** See {@link ReuseIndexLoader#readPinnedObjects}. It makes no request for a manifest that was recently read or written. */
    public UsableObjects readPinnedObjects(ReuseScope scope) {
        return resources.reuseIndexLoader().readPinnedObjects(scope);
    }

    /** See {@link ReuseIndexLoader#readReferencedObjects}. */
    public ReferencedObjects readReferencedObjects(List<BlobReference> manifests) {
        return resources.reuseIndexLoader().readReferencedObjects(manifests);
    }

    /** See {@link ReuseIndexLoader#writeManifest}. */
    public BlobReference writeManifest(NodeManifest manifest) {
        return resources.reuseIndexLoader().writeManifest(manifest);
    }

    /** See {@link ReuseIndexLoader#cacheManifest}. */
    public void cacheManifest(BlobReference reference, NodeManifest manifest) {
        resources.reuseIndexLoader().cacheManifest(reference, manifest);
    }

    /** Returns the audit of this uploader's store, which must observe every other write of a pack or segment too. */
    public ObjectAudit getAudit() {
        return audit;
    }

    public SegmentCache getSegmentCache() {
        return resources.segmentCache();
    }

    /** Writes the pack copies of an ended {@code backup} in the background, until the next backup starts. Failures are logged. */
    public Future<Boolean> startRepacking(UploadResult backup, Throttle throttle) {
        return repacker.startCopies(backup, throttle);
    }

    /**
     * Stores every entry of {@code snapshot} that {@code reuseIndex} lacks, and releases each pin once its files are
     * stored. After a failure or an interrupt, the packs that were stored serve a later call.
     */
    public UploadResult uploadSnapshot(
            ReuseScope scope,
            ReuseIndex reuseIndex,
            SnapshotSource snapshot,
            BaseEntries baseEntries,
            Throttle throttle,
            UploadCounters counters)
            throws IOException, InterruptedException {
        if (scope.isRefresh()) {
            lowPriorityStore.followThrottle(throttle);
        }
        UploadResources buffers = scope.isRefresh() ? backgroundResources.get().withStore(lowPriorityStore) : resources;
        if (!scope.isBackground()) {
            // An earlier attempt may have written under a session, or in another process.
            AtomicLong earlierBytes = uploadedBytesByBackup.asMap().put(scope.writerId(), counters.uploadedBytes());
            counters.uploadedBytes()
                    .set(earlierBytes == null ? audit.sumSizes(scope.getWriterPrefix()) : earlierBytes.get());
        }
        ChangeSet changes = new ChangeDetector(
                        snapshot, baseEntries.reused(), reuseIndex, retainKnownHandles(snapshot, baseEntries))
                .detectChanges();
        counters.newBytes().set(changes.newBytes());
        counters.pendingBytes().set(changes.changedBytes());
        counters.totalBytes().set(changes.changedBytes() + changes.unchanged().getSize());
        startedUploadCount.incrementAndGet();
        try {
            return new SnapshotUpload(buffers, scope, reuseIndex, snapshot, changes, counters)
                    .uploadChanges(baseEntries, throttle);
        } finally {
            endedUploadCount.incrementAndGet();
            buffers.pagePool().clear();
        }
    }

    /**
     * Returns the fingerprints of known handles. It forgets those that belong neither to {@code snapshot} nor to a reused
     * entry, unless they are too few to be worth a pass over the reused entries.
     */
    private synchronized Map<Long, Fingerprint> retainKnownHandles(SnapshotSource snapshot, BaseEntries baseEntries) {
        if (handleScope.equals(snapshot.getHandleScope())
                && knownHandles.size() < 2 * baseEntries.reused().countEntries()) {
            return knownHandles;
        }
        Map<Long, Fingerprint> retained =
                new ConcurrentHashMap<>(snapshot.listHandles().size());
        if (handleScope.equals(snapshot.getHandleScope())) {
            for (Long handle : snapshot.listHandles()) {
                Fingerprint fingerprint = knownHandles.get(handle);
                if (fingerprint != null) {
                    retained.put(handle, fingerprint);
                }
            }
            retained.putAll(Maps.filterValues(
                    knownHandles,
                    fingerprint -> baseEntries.reused().findEntry(fingerprint).isPresent()));
        }
        handleScope = snapshot.getHandleScope();
        knownHandles = retained;
        return retained;
    }
}
