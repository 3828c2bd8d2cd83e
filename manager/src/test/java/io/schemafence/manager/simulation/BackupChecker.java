package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Restores a backup from the repository alone at the instant of its commit, and compares it with the cluster's history. */
final class BackupChecker {
    private final ObjectStore store;
    private final SimulatedCluster cluster;
    private final Map<BackupId, Integer> rowCountsAtRequest = new HashMap<>();
    private final Map<String, Long> logEpochsAtSnapshot = new HashMap<>();
    private final Map<String, IndexedSchema> checkedSchemasByManifestKey = new HashMap<>();

    BackupChecker(ObjectStore store, SimulatedCluster cluster) {
        this.store = store;
        this.cluster = cluster;
    }

    void recordRequest(BackupId id) {
        rowCountsAtRequest.put(id, cluster.getRows().size());
    }

    void recordSnapshot(String attemptId) {
        logEpochsAtSnapshot.put(attemptId, cluster.getEpoch());
    }

    void recordCheckedSchema(BlobReference manifest, IndexedSchema schema) {
        checkedSchemasByManifestKey.put(manifest.getKey(), schema);
    }

    /** Returns the keys that the restore read. */
    Set<String> checkBackup(BackupId id, BackupResult result) {
        Set<String> readKeys = new HashSet<>();
        ObjectStore reader = new ForwardingObjectStore(store) {
            @Override
            public InputStream openRange(String key, long offset, long length) {
                readKeys.add(key);
                return super.openRange(key, offset, length);
            }
        };
        try {
            RootManifest root = RootManifests.read(reader, result.rootManifest());
            List<NodeManifest> nodes = root.getNodesList().stream()
                    .map(node -> NodeManifests.read(reader, node.getManifest()))
                    .toList();
            BitSet rowIds = new BitSet();
            nodes.stream()
                    .flatMap(node -> node.getSegmentsList().stream())
                    .forEach(segment -> rowIds.or(BitSet.valueOf(Blobs.read(reader, segment.getIndex()))));
            // The runs' contiguity is not checked, so that only a missing row can reveal a gap.
            nodes.stream()
                    .flatMap(node -> node.getLogRunsList().stream())
                    .flatMapToInt(run -> SimulatedCommitLog.decodeRecords(Blobs.read(reader, run.getIndex())))
                    .forEach(rowIds::set);
            checkRows(id, result.coverage(), rowIds);
            ClusterSchema schema = root.hasSchema() ? new SchemaStore(reader).read(root.getSchema()) : null;
            if (result.status() == BackupStatus.DATA_ONLY) {
                verify(
                        result.schemaEpoch() == null && nodes.stream().allMatch(NodeManifest::hasNodeSchema),
                        "promise 3: data-only backup %s claims a schema or lacks a node's schema files",
                        id);
            } else {
                checkSchema(id, result.schemaEpoch().value(), schema, nodes);
                root.getNodesList()
                        .forEach(node -> verify(
                                checkedSchemasByManifestKey
                                        .get(node.getManifest().getKey())
                                        .toSchema()
                                        .equals(schema),
                                "promise 2: a node of %s has checked its headers against another schema",
                                id));
            }
            return readKeys;
        } catch (StoreException e) {
            throw new VerifyException("promise 1: " + id + " was committed, but " + e.getMessage(), e);
        }
    }

    private void checkRows(BackupId id, Coverage coverage, BitSet rowIds) {
        verify(rowIds.length() <= cluster.getRows().size(), "%s returns a row that was never written", id);
        BitSet heldRowIds = cluster.getHeldRowIds();
        for (int rowId = 0; rowId < rowCountsAtRequest.get(id); rowId++) {
            boolean isPromised = coverage == Coverage.ALL
                    || (coverage == Coverage.QUORUM
                            && cluster.getRows().get(rowId).isOnQuorum());
            verify(
                    !isPromised || !heldRowIds.get(rowId) || rowIds.get(rowId),
                    "%s has coverage %s, but lacks row %s",
                    id,
                    coverage,
                    rowId);
        }
    }

    /** The log's epoch at a snapshot is at least the node's own, so this is stricter than promise 2. */
    private void checkSchema(BackupId id, long epoch, ClusterSchema schema, List<NodeManifest> nodes) {
        verify(
                cluster.getSchema(epoch).equals(schema),
                "promise 2: %s does not hold the schema of epoch %s",
                id,
                epoch);
        for (NodeManifest node : nodes) {
            verify(
                    epoch >= logEpochsAtSnapshot.get(node.getAttemptId()),
                    "promise 2: the schema of %s lacks a change that preceded one of its snapshots",
                    id);
        }
    }
}
