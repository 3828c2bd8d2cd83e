package io.schemafence.agent.backup;

import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.RawSchema;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.schema.HeaderCheck;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.repository.store.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks an uploaded snapshot against a schema and writes its node manifest. Thread-safe. */
final class AttemptFinisher {
    private final ObjectStore store;
    private final SchemaStore schemaStore;
    private final SnapshotClient snapshots;
    private volatile IdentityHashMap<TableHeader, TableDefinition> previouslyPassed = new IdentityHashMap<>();

    AttemptFinisher(ObjectStore store, SnapshotClient snapshots) {
        this.store = store;
        this.schemaStore = new SchemaStore(store);
        this.snapshots = snapshots;
    }

    /** Reads the schema while the upload may still run, and writes the manifest after it. */
    BlobReference finishAttempt(Attempt attempt, FinishAttemptRequest request) throws IOException {
        NodeSnapshot snapshot = attempt.awaitSnapshot();
        NodeManifest.Builder manifest = describeSnapshot(attempt, snapshot);
        ClusterSchema schema = resolveSchema(attempt, request, manifest);
        Map<TableId, TableDefinition> tables = new HashMap<>();
        schema.getTablesList().forEach(table -> tables.put(TableId.fromBytes(table.getId()), table));

        List<ByteString> absentTableIds = snapshot.pinned().getTableIdsList().stream()
                .filter(id -> !tables.containsKey(TableId.fromBytes(id)))
                .toList();
        if (schema.getEpoch() < manifest.getSnapshotEpoch()) {
            absentTableIds.forEach(id -> addMismatch(
                    manifest,
                    id,
                    "The schema at epoch " + schema.getEpoch() + " lacks a table of the snapshot at epoch "
                            + manifest.getSnapshotEpoch()));
        } else if (!absentTableIds.isEmpty()) {
            for (StandaloneTable dropped : snapshots.getDefinitions(attempt.getId(), absentTableIds)) {
                manifest.addDroppedTables(dropped);
                tables.put(TableId.fromBytes(dropped.getTable().getId()), dropped.getTable());
            }
        }

        UploadResult result = attempt.awaitUpload()
                .omitTables(request.getOmittedTableIdsList().stream()
                        .map(TableId::fromBytes)
                        .collect(Collectors.toSet()));
        checkHeaders(result.listDistinctHeaders(), tables, manifest);
        long uploadedBytes = manifest.getUploadedBytes() + result.uploadedBytes();
        return NodeManifests.write(
                store,
                manifest.mergeFrom(result.toManifest())
                        .setUploadedBytes(uploadedBytes)
                        .build());
    }

    private static NodeManifest.Builder describeSnapshot(Attempt attempt, NodeSnapshot snapshot) {
        PinnedSnapshot pinned = snapshot.pinned();
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .setBackupId(attempt.getScope().backupId().value())
                .setAttemptId(attempt.getId().value())
                .setHostId(attempt.getScope().hostId().toBytes())
                .setCassandraVersion(snapshot.cassandraVersion())
                .setStartEpoch(pinned.getStartEpoch())
                .setSnapshotEpoch(pinned.getEpoch())
                .setNodeReady(pinned.getReady());
        pinned.getFillingTablesList()
                .forEach(table -> manifest.addFillingTables(
                        TableFinding.newBuilder().setTableId(table.getTableId()).setDetail(table.getRestoreId())));
        return manifest;
    }

    /** Returns the proven schema, or else the node's own. */
    private ClusterSchema resolveSchema(Attempt attempt, FinishAttemptRequest request, NodeManifest.Builder manifest)
            throws IOException {
        if (request.getSaveNodeSchema() || !request.hasSchema()) {
            RawSchema rawSchema = snapshots.dumpRawSchema(attempt.getId());
            new NodeSchemaWriter(store, attempt.getScope(), manifest).writeSchema(rawSchema);
            if (!request.hasSchema()) {
                return rawSchema.getSchema();
            }
        }
        manifest.setCheckedSchema(request.getSchema());
        return schemaStore.read(request.getSchema());
    }

    /** Headers are interned and the schema store caches definitions, so a pair that has passed is known by identity. */
    @SuppressWarnings("ReferenceEquality")
    private void checkHeaders(
            List<TableHeader> headers, Map<TableId, TableDefinition> tables, NodeManifest.Builder manifest) {
        IdentityHashMap<TableHeader, TableDefinition> passed = new IdentityHashMap<>(headers.size());
        for (TableHeader header : headers) {
            TableDefinition table = tables.get(header.tableId());
            if (table == null) {
                addMismatch(manifest, header.tableId().toBytes(), "The schema lacks a table that has files");
                continue;
            }
            List<String> mismatches = previouslyPassed.get(header) == table
                    ? List.of()
                    : HeaderCheck.findMismatches(header.header(), table);
            mismatches.forEach(detail -> addMismatch(manifest, header.tableId().toBytes(), detail));
            if (mismatches.isEmpty()) {
                passed.put(header, table);
            }
        }
        previouslyPassed = passed;
    }

    private static void addMismatch(NodeManifest.Builder manifest, ByteString tableId, String detail) {
        manifest.addHeaderMismatches(
                TableFinding.newBuilder().setTableId(tableId).setDetail(detail));
    }
}
