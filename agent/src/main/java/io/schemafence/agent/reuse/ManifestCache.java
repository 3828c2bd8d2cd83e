package io.schemafence.agent.reuse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The node's most recent manifests, so that a cut need not wait for a read of them. Thread-safe. */
final class ManifestCache {
    private static final int MAX_MANIFEST_COUNT = 6;

    private final ObjectStore store;

    /** By hash, because an embedded manifest gets its key after it is cached. */
    private final Cache<ByteString, NodeManifest> manifests = CacheBuilder.newBuilder()
            .maximumSize(MAX_MANIFEST_COUNT)
            .softValues()
            .build();

    ManifestCache(ObjectStore store) {
        this.store = store;
    }

    void putManifest(BlobReference reference, NodeManifest manifest) {
        manifests.put(reference.getSha256(), manifest);
    }

    NodeManifest getManifest(BlobReference reference) {
        NodeManifest manifest = manifests.getIfPresent(reference.getSha256());
        if (manifest == null) {
            manifest = NodeManifests.read(store, reference);
            manifests.put(reference.getSha256(), manifest);
        }
        return manifest;
    }

    /**
     * Reads each cached one of {@code references} from the store. A lost one is evicted, and its result is false. Managers check
     * the objects of the embedded ones.
     */
    List<CompletableFuture<Boolean>> confirmManifests(List<BlobReference> references, Executor executor) {
        return references.stream()
                .distinct()
                .filter(reference ->
                        !NodeManifests.isEmbedded(reference) && manifests.getIfPresent(reference.getSha256()) != null)
                .map(reference -> CompletableFuture.supplyAsync(() -> confirmManifest(reference), executor))
                .toList();
    }

    private boolean confirmManifest(BlobReference reference) {
        try {
            manifests.put(reference.getSha256(), NodeManifests.read(store, reference));
            return true;
        } catch (ObjectNotFoundException | CorruptObjectException e) {
            manifests.invalidate(reference.getSha256());
            return false;
        }
    }
}
