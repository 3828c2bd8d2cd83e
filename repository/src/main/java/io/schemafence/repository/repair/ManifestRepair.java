package io.schemafence.repository.repair;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.ObjectSeries;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SegmentReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks both copies of the listed backups' metadata, and that their packs exist, with one listing for each node. Used once. */
final class ManifestRepair {
    private final ObjectStore store;
    private final Executor executor;
    private final BiConsumer<String, byte[]> rewriter;
    private final ReferencedObjects lostObjects = new ReferencedObjects();
    private final Map<BackupId, String> firstMissingKeys = new ConcurrentHashMap<>();
    private final Set<String> intactKeys = ConcurrentHashMap.newKeySet();
    private final Map<HostId, Map<BackupId, BlobReference>> nodeManifests = new ConcurrentSkipListMap<>();

    /** {@code rewriter} receives each damaged object that has an intact copy, with the content that it must have. */
    ManifestRepair(ObjectStore store, Executor executor, BiConsumer<String, byte[]> rewriter) {
        this.store = store;
        this.executor = executor;
        this.rewriter = rewriter;
    }

    /** Returns those of the committed {@code backups} and points that lack a pack, or every copy of a metadata object. */
    Set<BackupId> repairManifests(List<BackupEntry> backups) {
        Set<BackupId> damaged = new TreeSet<>();

        StoreTasks.mapConcurrently(
                        executor, backups, backup -> repairRoot(backup) ? List.<BackupId>of() : List.of(backup.id()))
                .forEach(damaged::addAll);
        StoreTasks.mapConcurrently(
                        executor,
                        List.copyOf(nodeManifests.entrySet()),
                        node -> repairNode(node.getKey(), node.getValue()))
                .forEach(damaged::addAll);
        return damaged;
    }

    /** Returns the objects that {@link #repairManifests} found missing or could not repair. */
    ReferencedObjects getLostObjects() {
        return lostObjects;
    }

    /** Returns one absent pack or segment of each backup whose manifests list any. */
    Map<BackupId, String> getFirstMissingKeys() {
        return firstMissingKeys;
    }

    private boolean repairRoot(BackupEntry backup) {
        BlobReference reference = backup.requireResult().rootManifest();
        if (!repairObject(reference.getKey(), candidate -> {
            RootManifests.listEmbeddedManifests(RootManifests.read(candidate, reference))
                    .forEach(blob -> Blobs.read(candidate, blob));
        })) {
            return false;
        }
        RootManifest root = RootManifests.read(store, reference);
        root.getNodesList()
                .forEach(node -> nodeManifests
                        .computeIfAbsent(
                                HostId.fromBytes(node.getNode().getHostId()), hostId -> new ConcurrentSkipListMap<>())
                        .put(backup.id(), node.getManifest()));
        boolean isIntact = true;
        for (SchemaLayerReference layer : root.getSchema().getLayersList()) {
            isIntact &= repairBlobs(layer.getDefinitions(), layer.getCql());
        }
        for (List<BlobReference> blobs : RootManifests.listRoleBlobs(root).stream()
                .collect(Collectors.groupingBy(BlobReference::getKey))
                .values()) {
            isIntact &= repairBlobs(blobs.toArray(BlobReference[]::new));
        }
        return isIntact;
    }

    private List<BackupId> repairNode(HostId hostId, Map<BackupId, BlobReference> manifests) {
        ReferencedObjects present = new ReferencedObjects();
        store.list(ObjectKeys.getNodePrefix(hostId))
                .filter(object -> object.isAvailableIn(store))
                .forEach(object -> present.add(MetadataCopies.getOriginalKey(object.key())));
        return manifests.entrySet().stream()
                .filter(entry -> !repairNodeManifest(entry.getKey(), entry.getValue(), present))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean repairNodeManifest(BackupId id, BlobReference reference, ReferencedObjects present) {
        // The node manifest of a point has no copy.
        if (!id.isPoint() && !repairBlobs(reference)) {
            return false;
        }
        NodeManifest manifest;
        try {
            manifest = NodeManifests.read(store, reference);
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            addLostObject(reference.getKey());
            return false;
        }
        List<ObjectSeries> missing = present.findMissing(manifest);
        synchronized (lostObjects) {
            lostObjects.addSeries(missing);
        }
        missing.stream()
                .findFirst()
                .ifPresent(series -> firstMissingKeys.putIfAbsent(
                        id,
                        series.getKeyPrefix()
                                + BitSet.valueOf(series.getNumbers().toByteArray())
                                        .nextSetBit(0)));
        boolean isIntact = missing.isEmpty();
        if (id.isPoint()) {
            // The window has a segment for every few seconds of each node's log, so those are only listed.
            return isIntact;
        }
        for (BlobReference index : Stream.concat(
                        manifest.getSegmentsList().stream().map(SegmentReference::getIndex),
                        manifest.getLogRunsList().stream()
                                .filter(LogRun::hasIndex)
                                .map(LogRun::getIndex))
                .toList()) {
            if (MetadataCopies.isCopiedKind(index.getKey())) {
                isIntact &= repairObject(
                        index.getKey(),
                        candidate -> SegmentReader.open(candidate, index).verifyBlocks());
            }
        }
        return isIntact;
    }

    private boolean repairBlobs(BlobReference... blobsOfOneObject) {
        return repairObject(
                blobsOfOneObject[0].getKey(),
                candidate -> Stream.of(blobsOfOneObject).forEach(blob -> Blobs.read(candidate, blob)));
    }

    /** Returns whether a copy is intact. {@code verifier} reads {@code key} from a store that holds only one copy. */
    private boolean repairObject(String key, Consumer<ObjectStore> verifier) {
        if (!intactKeys.contains(key)) {
            MetadataCopies.findRepairs(store, List.of(key, MetadataCopies.getCopyKey(key)), content -> {
                        ObjectStore candidate = new MemoryObjectStore();
                        candidate.put(key, content);
                        verifier.accept(candidate);
                    })
                    .ifPresentOrElse(
                            repairs -> {
                                repairs.forEach(rewriter);
                                intactKeys.add(key);
                            },
                            () -> {
                                checkEncryptionKey(key);
                                addLostObject(key);
                            });
        }
        return intactKeys.contains(key);
    }

    private void addLostObject(String key) {
        synchronized (lostObjects) {
            lostObjects.add(key);
        }
    }

    /** Throws if the key file lacks the object's key, which says nothing about the object. */
    private void checkEncryptionKey(String key) {
        try {
            var unused = store.find(key);
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            // The caller reports the damage.
        }
    }
}
