package io.schemafence.repository.manifest;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.RootManifestOrBuilder;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.ObjectWrites;
import io.schemafence.store.StoreException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and writes root manifests. */
public final class RootManifests {
    public static final int FORMAT_VERSION = 1;

    private RootManifests() {}

    /** Writes {@code manifest} under a new key. Every object that it references must be stored already. */
    public static BlobReference write(ObjectStore store, RootManifest manifest) {
        return write(store, BackupId.parse(manifest.getBackupId()), manifest);
    }

    /** Like {@link #write(ObjectStore, RootManifest)}, but under the prefix of {@code writerId}. */
    public static BlobReference write(ObjectStore store, WriterId writerId, RootManifest manifest) {
        return writeWithNodes(store, writerId, manifest, Map.of()).reference();
    }

    /** A root manifest as it was stored. */
    public record StoredRoot(BlobReference reference, RootManifest manifest) {}

    /**
     * Like {@link #write(ObjectStore, WriterId, RootManifest)}, but the object begins with node manifests, which the stored
     * root manifest then references.
     *
     * @param embeddedByHostId the encoded manifests of some of the nodes
     */
    public static StoredRoot writeWithNodes(
            ObjectStore store, WriterId writerId, RootManifest manifest, Map<ByteString, ByteString> embeddedByHostId) {
        Map<String, StoredRoot> rootsByKey = new ConcurrentHashMap<>();
        String storedKey =
                ObjectWrites.writeWithCopy(store, () -> ObjectKeys.createBackupKey(writerId, "root"), key -> {
                    RootManifest.Builder root = manifest.toBuilder().setFormatVersion(FORMAT_VERSION);
                    ByteString content = ByteString.EMPTY;
                    for (SavedNode.Builder node : root.getNodesBuilderList()) {
                        ByteString embedded =
                                embeddedByHostId.get(node.getNode().getHostId());
                        if (embedded != null) {
                            node.setManifest(Blobs.createReference(key, content.size(), embedded.toByteArray()));
                            content = content.concat(embedded);
                        }
                    }
                    RootManifest stored = root.build();
                    byte[] frame = Blobs.compress(stored.toByteArray());
                    rootsByKey.put(key, new StoredRoot(Blobs.createReference(key, content.size(), frame), stored));
                    return content.concat(ByteString.copyFrom(frame)).toByteArray();
                });
        return Objects.requireNonNull(rootsByKey.get(storedKey));
    }

    /** Returns the node manifests that are in the object of {@code manifest} itself. */
    public static List<BlobReference> listEmbeddedManifests(RootManifest manifest) {
        return manifest.getNodesList().stream()
                .map(SavedNode::getManifest)
                .filter(NodeManifests::isEmbedded)
                .toList();
    }

    /**
     * Reads a root manifest and checks its hash.
     *
     * @throws StoreException if it is missing, corrupt or of an unknown format version
     */
    public static RootManifest read(ObjectStore store, BlobReference reference) {
        RootManifest manifest = Blobs.readMessage(store, reference, RootManifest.parser());
        if (manifest.getFormatVersion() != FORMAT_VERSION) {
            throw new StoreException("Root manifest " + reference.getKey() + " has format version "
                    + manifest.getFormatVersion() + "; this version of schemafence reads " + FORMAT_VERSION);
        }
        return manifest;
    }

    /**
     * Returns the keys of the schema's layers, which an older backup may have written, and of the role copies. The
     * manifest's only other references are its nodes' manifests.
     */
    public static List<String> getReferencedKeys(RootManifest manifest) {
        return Stream.concat(
                        manifest.getSchema().getLayersList().stream()
                                .flatMap(layer -> Stream.of(layer.getDefinitions(), layer.getCql())),
                        listRoleBlobs(manifest).stream())
                .map(BlobReference::getKey)
                .distinct()
                .toList();
    }

    /** With the manifest's schema, which is that at the barrier, this defines the set of its tables. */
    public static TableSelection getSelection(RootManifestOrBuilder manifest) {
        return TableSelection.parse(
                manifest.getIncludesList(), manifest.getExcludesList(), manifest.getAlternativesList());
    }

    /** Returns the tables of which a recovery point has saved less than a quorum of replicas, because nodes omitted them. */
    public static Set<TableId> getOmittedTableIds(RootManifestOrBuilder manifest) {
        return manifest.getTableProblemsList().stream()
                .filter(problem ->
                        problem.getKind() == TableProblem.Kind.OMITTED_FROM_POINT && problem.getPreventsRestore())
                .map(problem -> TableId.fromBytes(problem.getTableId()))
                .collect(Collectors.toSet());
    }

    /** Returns the objects that hold the role copies. */
    public static List<BlobReference> listRoleBlobs(RootManifest manifest) {
        return manifest.getRoleCopiesList().stream()
                .flatMap(copy -> copy.getEntriesList().stream())
                .flatMap(entry -> entry.getFilesList().stream())
                .flatMap(file -> file.getExtentsList().stream())
                .map(Extent::getBlob)
                .toList();
    }
}
