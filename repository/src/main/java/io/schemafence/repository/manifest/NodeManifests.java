package io.schemafence.repository.manifest;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectContent;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;

/** Writes and reads the top level of node manifests. {@link NodeManifestReader} reads their entries. */
public final class NodeManifests {
    public static final int FORMAT_VERSION = 1;

    /** The version of a manifest with a cut. A reader of version 1 would restore its bases without their log. */
    private static final int LOG_FORMAT_VERSION = 2;

    private NodeManifests() {}

    /** Stores {@code manifest} under a new key. Everything that it references must already be stored. */
    public static BlobReference write(ObjectStore store, NodeManifest manifest) {
        return Blobs.write(
                store,
                () -> ObjectKeys.createNodeKey(
                        HostId.fromBytes(manifest.getHostId()), BackupId.parse(manifest.getBackupId()), "manifest"),
                encodeManifest(manifest));
    }

    /** Like {@link #write}, but with one request and no copy: its loss costs one replica of one recovery point. */
    public static BlobReference writeForPoint(ObjectStore store, SessionId seriesId, NodeManifest manifest) {
        byte[] bytes = encodeManifest(manifest);
        String key = ObjectWrites.writeObject(
                store,
                () -> ObjectKeys.createNodeKey(HostId.fromBytes(manifest.getHostId()), seriesId, "point"),
                ObjectContent.of(bytes));
        return Blobs.createReference(key, 0, bytes);
    }

    /** Returns whether {@code reference} names a part of a root manifest's object. */
    public static boolean isEmbedded(BlobReference reference) {
        return reference.getKey().startsWith(ObjectKeys.BACKUPS_PREFIX);
    }

    /** Returns the bytes that the methods of this class store for {@code manifest}. */
    public static byte[] encodeManifest(NodeManifest manifest) {
        if (manifest.getLogRunsCount() > 0) {
            LogRuns.findGap(
                            manifest,
                            manifest.getLogRunsList(),
                            manifest.getLogRuns(0).getStart())
                    .ifPresent(gap -> {
                        throw new IllegalArgumentException(
                                "The node manifest of backup " + manifest.getBackupId() + " is invalid: " + gap);
                    });
        }
        return Blobs.compress(manifest.toBuilder()
                .setFormatVersion(manifest.hasCut() ? LOG_FORMAT_VERSION : FORMAT_VERSION)
                .build()
                .toByteArray());
    }

    /**
     * Reads and verifies a manifest with one request.
     *
     * @throws StoreException if it is missing, corrupt or of an unknown format version
     */
    public static NodeManifest read(ObjectStore store, BlobReference reference) {
        return decodeManifest(reference, Blobs.read(store, reference));
    }

    /** Like {@link #read}, for a caller that has the stored {@code bytes}. */
    public static NodeManifest decodeManifest(BlobReference reference, byte[] bytes) {
        Blobs.verify(reference, bytes);
        NodeManifest manifest = Blobs.parseMessage(reference.getKey(), bytes, NodeManifest.parser());
        if (manifest.getFormatVersion() != FORMAT_VERSION && manifest.getFormatVersion() != LOG_FORMAT_VERSION) {
            throw new StoreException(
                    "Node manifest " + reference.getKey() + " has format version " + manifest.getFormatVersion()
                            + ", but this release reads versions " + FORMAT_VERSION + " and " + LOG_FORMAT_VERSION);
        }
        return manifest;
    }
}
