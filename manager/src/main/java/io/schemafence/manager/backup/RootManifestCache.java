package io.schemafence.manager.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.store.ObjectStore;
import java.util.Map;

/** Keeps the newest root manifests, which are immutable, so that a backup starts and is shown without reading one. */
public final class RootManifestCache {
    private final Cache<BlobReference, RootManifest> manifests =
            CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(12).build();
    private final ObjectStore store;

    RootManifestCache(ObjectStore store) {
        this.store = store;
    }

    public RootManifest readManifest(BlobReference reference) {
        RootManifest manifest = manifests.getIfPresent(reference);
        if (manifest == null) {
            manifest = RootManifests.read(store, reference);
            manifests.put(reference, manifest);
        }
        return manifest;
    }

    /** See {@link RootManifests#writeWithNodes}. */
    RootManifests.StoredRoot writeManifest(
            WriterId writerId, RootManifest manifest, Map<ByteString, ByteString> embeddedByHostId) {
        RootManifests.StoredRoot root = RootManifests.writeWithNodes(store, writerId, manifest, embeddedByHostId);
        manifests.put(root.reference(), root.manifest());
        return root;
    }
}
