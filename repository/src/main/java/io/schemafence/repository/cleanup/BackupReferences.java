package io.schemafence.repository.cleanup;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The references of one backup's root manifest.
 *
 * @param isProtected whether a missing or corrupt manifest stops the cleanup. Those of a released backup are skipped:
 *     another cleanup deletes them only after everything that they name.
 * @param failureFactory creates the exception with which it stops
 */
record BackupReferences(
        Function<StoreException, UnreadableManifestException> failureFactory,
        boolean isProtected,
        String rootKey,
        List<String> schemaKeys,
        Map<HostId, BlobReference> nodeManifests,
        Map<HostId, NodeManifest> loadedManifests) {
    static Optional<BackupReferences> read(ObjectStore store, BackupEntry backup, boolean isProtected) {
        return read(
                store,
                backup.requireResult().rootManifest(),
                isProtected,
                cause -> new UnreadableManifestException(backup.id(), cause));
    }

    static Optional<BackupReferences> read(
            ObjectStore store,
            BlobReference reference,
            boolean isProtected,
            Function<StoreException, UnreadableManifestException> failureFactory) {
        return readManifest(failureFactory, isProtected, () -> RootManifests.read(store, reference))
                .map(root -> new BackupReferences(
                        failureFactory,
                        isProtected,
                        reference.getKey(),
                        RootManifests.getReferencedKeys(root),
                        getNodeManifests(root),
                        Map.of()));
    }

    /** Returns these references with the node manifests that a deletion of the root manifest's object would remove. */
    BackupReferences loadEmbeddedManifests(ObjectStore store) {
        Map<HostId, NodeManifest> loaded = new HashMap<>();
        Maps.filterValues(nodeManifests, NodeManifests::isEmbedded)
                .forEach((hostId, reference) ->
                        readNodeManifest(store, reference).ifPresent(manifest -> loaded.put(hostId, manifest)));
        return new BackupReferences(failureFactory, isProtected, rootKey, schemaKeys, nodeManifests, loaded);
    }

    /** Adds the references under {@code backups/} to {@code sweep}. */
    void markRoot(Sweep sweep) {
        schemaKeys.forEach(sweep.markManifest(rootKey, isProtected)::add);
    }

    /** Adds the references under the prefix of one node to {@code sweep}. */
    void markNode(ObjectStore store, HostId hostId, Sweep sweep) {
        BlobReference reference = nodeManifests.get(hostId);
        if (reference != null) {
            Optional<NodeManifest> manifest =
                    Optional.ofNullable(loadedManifests.get(hostId)).or(() -> readNodeManifest(store, reference));
            manifest.ifPresent(present ->
                    sweep.markManifest(reference.getKey(), isProtected).addAll(present));
        }
    }

    private Optional<NodeManifest> readNodeManifest(ObjectStore store, BlobReference reference) {
        return readManifest(failureFactory, isProtected, () -> NodeManifests.read(store, reference));
    }

    private static Map<HostId, BlobReference> getNodeManifests(RootManifest root) {
        return root.getNodesList().stream()
                .collect(Collectors.toMap(
                        node -> HostId.fromBytes(node.getNode().getHostId()), node -> node.getManifest()));
    }

    private static <T> Optional<T> readManifest(
            Function<StoreException, UnreadableManifestException> failureFactory,
            boolean isProtected,
            Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            if (isProtected) {
                throw failureFactory.apply(e);
            }
            return Optional.empty();
        }
    }
}
