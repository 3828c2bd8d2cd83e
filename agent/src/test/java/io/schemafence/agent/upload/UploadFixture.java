package io.schemafence.agent.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.SavedObjects;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.source.SourceReader;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.MeteredObjectStore;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.UnknownOutcomeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A generated node, the real uploader and a store in memory. It applies the catalog's rules on what may be reused. */
final class UploadFixture implements AutoCloseable {
    final DirectoryNode node;
    final Set<TableId> omittedTables = new HashSet<>();
    final MemoryObjectStore rawStore = new MemoryObjectStore();
    final Set<String> unacknowledgedKeys = ConcurrentHashMap.newKeySet();
    final AtomicInteger listingCount = new AtomicInteger();
    final AtomicInteger probeCount = new AtomicInteger();
    final Set<String> archivedKeys = ConcurrentHashMap.newKeySet();

    private final Path directory = Files.createTempDirectory("upload-test");
    private final HostId hostId = new HostId(new UUID(1, 1));
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final BlockingDeque<SourceReader> readers = Uploader.createReaders();
    private final AtomicInteger remainingPutCount = new AtomicInteger(Integer.MAX_VALUE);
    private final List<WriterId> resumableWriters = new ArrayList<>();
    private final MeteredObjectStore store = new MeteredObjectStore(new ForwardingObjectStore(rawStore) {
        @Override
        public synchronized void put(String key, ObjectContent content) {
            if (!key.startsWith(writablePrefix)
                    || ObjectKeys.hasKind(key, rejectedKind)
                    || remainingPutCount.decrementAndGet() < 0) {
                throw new StoreException(StoreErrorKind.TRANSIENT, "injected outage");
            }
            super.put(key, content);
            if (ObjectKeys.hasKind(key, unacknowledgedKind)) {
                unacknowledgedKeys.add(key);
                throw new UnknownOutcomeException(key, new IOException("injected timeout"));
            }
        }

        @Override
        public OptionalLong findSize(String key) {
            probeCount.incrementAndGet();
            return super.findSize(key);
        }

        @Override
        public Stream<StoredObject> list(String prefix) {
            listingCount.incrementAndGet();
            return super.list(prefix)
                    .map(object -> new StoredObject(
                            object.key(), object.size(), object.writtenAt(), archivedKeys.contains(object.key())));
        }
    });
    Instant backupIdTime = Instant.EPOCH;
    Duration retention = Duration.ZERO;
    boolean repacksAfterBackup = true;
    private final Random random = new Random(1);
    private volatile String writablePrefix = "";
    private volatile String rejectedKind = "none";
    private volatile String unacknowledgedKind = "none";
    private List<BlobReference> baseManifests = List.of();
    private Uploader uploader;
    private int cacheNumber;

    /** What one backup cost. {@code uploadedBytes} includes the node manifest. */
    record Backup(NodeManifest manifest, long readBytes, long uploadedBytes, long requestCount) {}

    UploadFixture(long seed) throws IOException {
        node = new DirectoryNode(directory.resolve("data"), seed);
        restartAgent(false);
    }

    void restartAgent(boolean loseState) {
        cacheNumber += loseState ? 1 : 0;
        uploader = createUploader(store);
    }

    /** Restarts the agent with a store that needs two attempts for each write. */
    void failFirstWriteAttempts() {
        uploader = createUploader(new FirstAttemptLosingStore(store));
    }

    private Uploader createUploader(ObjectStore target) {
        return new Uploader(target, getCacheDirectory(), executor, readers, Uploader.createEncoders());
    }

    /** Lasts until the next restart. */
    void joinLargeCluster() {
        uploader.getAudit().setPageBudget(0);
    }

    Path getCacheDirectory() {
        return directory.resolve("cache-" + cacheNumber);
    }

    /** Makes the next backup fail once it has stored {@code putCount} objects. */
    void failAfterPuts(int putCount) {
        remainingPutCount.set(putCount);
    }

    /** Makes the next backup pin an upload session, as with continuous backup. */
    void pinSession() {
        resumableWriters.add(SessionId.generate(Instant.EPOCH, random));
    }

    /** Makes the next backup fail at its first object of {@code kind}. */
    void rejectPuts(String kind) {
        rejectedKind = kind;
    }

    /** In the next backup and its repacking, each write of {@code kind} takes effect but ends with an unknown outcome. */
    void dropAcknowledgements(String kind) {
        unacknowledgedKind = kind;
    }

    /** Loads the reuse index for a backup that has not pinned the unfinished ones, as a concurrent backup does. */
    void startConcurrentBackup() {
        var unused = uploader.loadReuseIndex(createScope(List.of()), SavedObjects.NONE);
    }

    private ReuseScope createScope(List<WriterId> resumableBackups) {
        return new ReuseScope(
                hostId,
                BackupId.generate(backupIdTime, random),
                baseManifests,
                resumableBackups,
                Set.of(),
                retention,
                true);
    }

    @CanIgnoreReturnValue
    Backup backUp() throws Exception {
        return backUp(node.createSnapshot());
    }

    @CanIgnoreReturnValue
    Backup backUp(SnapshotSource snapshot) throws Exception {
        ReuseScope scope = createScope(List.copyOf(resumableWriters));
        int readerCount = readers.size();
        writablePrefix = scope.getOwnPrefix();
        resumableWriters.add(scope.writerId());
        Throttle throttle = new Throttle();
        long firstRequest = store.getRequestCount();
        try {
            UploadResult result = uploader.uploadSnapshot(
                    scope,
                    uploader.loadReuseIndex(scope, SavedObjects.NONE),
                    snapshot,
                    BaseEntries.NONE,
                    throttle,
                    new UploadCounters());
            NodeManifest manifest = result.omitTables(omittedTables).toManifest().toBuilder()
                    .setHostId(hostId.toBytes())
                    .setBackupId(scope.writerId().value())
                    .build();
            checkTotals(manifest);
            baseManifests = List.of(uploader.writeManifest(manifest));
            resumableWriters.clear();
            Backup backup = new Backup(
                    manifest,
                    throttle.getReadBytes(),
                    manifest.getUploadedBytes() + 2 * baseManifests.get(0).getLength(),
                    store.getRequestCount() - firstRequest);
            if (repacksAfterBackup) {
                uploader.startRepacking(result, throttle).get();
            }
            return backup;
        } finally {
            writablePrefix = "none/";
            // A failed upload does not wait for its workers. Each returns its reader when it ends.
            await().atMost(Duration.ofMinutes(1))
                    .pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> readers.size() == readerCount);
            rejectedKind = "none";
            unacknowledgedKind = "none";
            remainingPutCount.set(Integer.MAX_VALUE);
        }
    }

    /** Compares the totals, which the agent derives from cached ones, with a pass over the stored entries. */
    private void checkTotals(NodeManifest manifest) {
        List<DataEntry> entries = new NodeManifestReader(rawStore, manifest).listEntries(tableId -> true);
        assertThat(manifest.getTotalBytes())
                .isEqualTo(entries.stream().mapToLong(DataEntries::getSize).sum());
        assertThat(manifest.getFileCount())
                .isEqualTo(entries.stream().mapToLong(DataEntry::getFilesCount).sum());
        assertThat(ReferencedObjects.of(manifest).streamKeys().collect(Collectors.toSet()))
                .isEqualTo(Stream.concat(
                                manifest.getSegmentsList().stream()
                                        .map(SegmentReference::getIndex)
                                        .filter(index -> !SegmentReader.isInline(index)),
                                entries.stream()
                                        .flatMap(entry -> DataEntries.listExtents(entry).stream())
                                        .map(Extent::getBlob))
                        .map(BlobReference::getKey)
                        .collect(Collectors.toSet()));
    }

    /** Lists nothing for a backup until the next restart, as on a large cluster. */
    void removePageBudget() {
        uploader.getAudit().setPageBudget(0);
    }

    List<StoredObject> listObjects(String kind) {
        return rawStore.list("")
                .filter(object -> ObjectKeys.hasKind(object.key(), kind))
                .toList();
    }

    /** Deletes every pack and segment that {@code backup} does not declare, as cleanup would. */
    void cleanUp(Backup backup) {
        ReferencedObjects referenced = new ReferencedObjects();
        referenced.addAll(backup.manifest());
        baseManifests.forEach(manifest -> referenced.add(manifest.getKey()));
        rawStore.delete(rawStore.list("")
                .map(StoredObject::key)
                .filter(key -> !referenced.contains(MetadataCopies.getOriginalKey(key)))
                .toList());
    }

    /** Downloads every file of {@code backup} and returns its SHA-256 by name. */
    Map<String, HashCode> restoreFiles(Backup backup) throws IOException {
        Path extentFile = directory.resolve("restored-extent");
        Map<String, HashCode> hashes = new TreeMap<>();
        for (DataEntry entry : new NodeManifestReader(rawStore, backup.manifest()).listEntries(tableId -> true)) {
            for (StoredFile file : entry.getFilesList()) {
                Hasher hasher = Hashing.sha256().newHasher();
                for (Extent extent : file.getExtentsList()) {
                    new PackReader(rawStore).copyExtent(extent, MoreFiles.asByteSink(extentFile));
                    hasher.putBytes(Files.readAllBytes(extentFile));
                }
                assertThat(hashes.put(file.getName(), hasher.hash())).isNull();
            }
        }
        return hashes;
    }

    void assertRestoresNode(Backup backup) throws IOException {
        assertThat(restoreFiles(backup)).isEqualTo(node.hashFiles());
    }

    @Override
    public void close() {
        executor.shutdownNow();
        // The workers of a failed upload can still write to the cache for a moment.
        await().atMost(Duration.ofMinutes(1))
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .untilAsserted(() -> MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE));
    }
}
