package io.schemafence.repository.manifest;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import java.util.function.Supplier;

/** Writes and reads the top level of node manifests. {@link NodeManifestReader} reads their entries. */
public final class NodeManifests {
    public static final int FORMAT_VERSION = 1;

    private NodeManifests() {}

    /** Stores {@code manifest} under a new key. Everything that it references must already be stored. */
    public static BlobReference write(ObjectStore store, NodeManifest manifest) {
        Supplier<String> keyFactory = () -> ObjectKeys.createNodeKey(
                HostId.fromBytes(manifest.getHostId()), BackupId.parse(manifest.getBackupId()), "manifest");
        return Blobs.writeMessage(
                store,
                keyFactory,
                manifest.toBuilder().setFormatVersion(FORMAT_VERSION).build());
    }

    /**
     * Reads and verifies a manifest with one request.
     *
     * @throws StoreException if it is missing, corrupt or of an unknown format version
     */
    public static NodeManifest read(ObjectStore store, BlobReference reference) {
        NodeManifest manifest = Blobs.readMessage(store, reference, NodeManifest.parser());
        if (manifest.getFormatVersion() != FORMAT_VERSION) {
            throw new StoreException("Node manifest " + reference.getKey() + " has format version "
                    + manifest.getFormatVersion() + ", but this release reads version " + FORMAT_VERSION);
        }
        return manifest;
    }
}
