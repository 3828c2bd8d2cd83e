package io.schemafence.repository.verify;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.NumberedKey;
import io.schemafence.repository.manifest.ObjectListing;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreTasks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a copy of the repository lacks of a backup. Replication delivers objects in any order, and nobody records damage in a
 * copy, so only listings can tell. It reads the node manifests' top levels, and writes nothing. Not thread-safe.
 */
public final class CopyScanner {
    private final Map<BackupId, ReferencedObjects> missingByBackup = new HashMap<>();
    private final ObjectStore store;
    private final CatalogState state;

    /** A node whose objects were late for one backup most likely rules out the preceding one too, at a fraction of the requests. */
    private @Nullable ByteString lateHostId;

    public CopyScanner(ObjectStore store, CatalogState state) {
        this.store = store;
        this.state = state;
    }

    /** Returns whether an object that one of {@code tables} needs on some saved node is missing, and is not recorded as damaged. */
    public boolean lacksObjects(BackupEntry backup, List<TableSet> tables) {
        Predicate<ReferencedObjects> affectsTables =
                missing -> missing.streamKeys().findAny().isPresent()
                        && new DamageScanner(store, missing)
                                .findDamage(backup.requireResult().rootManifest())
                                .filter(damage -> tables.stream().anyMatch(damage::mayAffect))
                                .isPresent();
        ByteString firstHostId = lateHostId;
        return (firstHostId != null && affectsTables.test(listMissingObjects(backup, firstHostId::equals)))
                || affectsTables.test(findMissingObjects(backup));
    }

    /** Like {@link DamageScanner#readDamage}, but includes the objects that the copy lacks. */
    public BackupDamage readDamage(BackupEntry backup) {
        ReferencedObjects suspects =
                ReferencedObjects.ofKeys(state.reuse().damagedKeys().keySet());
        findMissingObjects(backup).streamKeys().forEach(suspects::add);
        return new DamageScanner(store, suspects)
                .readDamage(backup.requireResult().rootManifest());
    }

    private ReferencedObjects findMissingObjects(BackupEntry backup) {
        return missingByBackup.computeIfAbsent(backup.id(), unused -> listMissingObjects(backup, hostId -> true));
    }

    private ReferencedObjects listMissingObjects(BackupEntry backup, Predicate<ByteString> hostFilter) {
        SuspectObjects reads = new SuspectObjects(new ReferencedObjects());
        Map<String, ByteString> hostsByKey = new ConcurrentHashMap<>();
        RootManifest root = reads.readOrReport(
                        () -> RootManifests.read(store, backup.requireResult().rootManifest()),
                        key -> hostsByKey.put(key, ByteString.EMPTY))
                .orElse(RootManifest.getDefaultInstance());
        StoreTasks.runConcurrently(
                store.getRequestExecutor(),
                Stream.concat(
                                root.getSchema().getLayersList().stream().map(SchemaLayerReference::getDefinitions),
                                RootManifests.listRoleBlobs(root).stream())
                        .toList(),
                blob -> reads.runCheck(() -> Blobs.read(store, blob), key -> hostsByKey.put(key, ByteString.EMPTY)));
        NodeTasks.runForEach(
                root.getNodesList().stream()
                        .filter(node -> hostFilter.test(node.getNode().getHostId()))
                        .toList(),
                node -> {
                    Consumer<String> reporter =
                            key -> hostsByKey.put(key, node.getNode().getHostId());
                    reads.readOrReport(() -> NodeManifests.read(store, node.getManifest()), reporter)
                            .ifPresent(manifest -> streamUnlistedKeys(manifest).forEach(reporter));
                });
        // The original has lost these too, so they are not late.
        hostsByKey.keySet().removeAll(state.reuse().damagedKeys().keySet());
        hostsByKey.values().stream()
                .filter(hostId -> !hostId.isEmpty())
                .findAny()
                .ifPresent(hostId -> lateHostId = hostId);
        return ReferencedObjects.ofKeys(hostsByKey.keySet());
    }

    private Stream<String> streamUnlistedKeys(NodeManifest manifest) {
        ObjectListing listing = ObjectListing.read(
                store,
                HostId.fromBytes(manifest.getHostId()),
                List.of(manifest),
                Set.of(),
                object -> true,
                store.getRequestExecutor());
        return ReferencedObjects.of(manifest)
                .streamNumberedKeys()
                .filter(listing::lacksObject)
                .map(NumberedKey::toString);
    }
}
