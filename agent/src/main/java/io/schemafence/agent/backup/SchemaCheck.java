package io.schemafence.agent.backup;

import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.SchemaUpdate;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.StandaloneTable;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.RawSchema;
import io.schemafence.protocol.plugin.TableCreation;
import io.schemafence.repository.schema.HeaderCheck;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a snapshot against the schema of its backup, at a cost that follows what has changed. Thread-safe. */
final class SchemaCheck {
    private record Caches(SchemaStore schemas, HeaderVerdicts verdicts) {}

    private final ObjectStore store;
    private final SnapshotClient snapshots;

    /** Soft, because 9,000 parsed tables take tens of MB that an upload may need. */
    private SoftReference<Caches> cachesReference = new SoftReference<>(null);

    SchemaCheck(ObjectStore store, SnapshotClient snapshots) {
        this.store = store;
        this.snapshots = snapshots;
    }

    /**
     * Adds the schema, the dropped tables and the mismatches to {@code manifest}. Returns false, and adds nothing, if this agent
     * lacks the base of the request's schema update.
     *
     * @param headerGroups the headers of the snapshot, also of the tables that the request omits, as {@link HeaderVerdicts} takes them
     */
    boolean checkSnapshot(
            Attempt attempt,
            FinishAttemptRequest request,
            PinnedSnapshot pinned,
            List<List<TableHeader>> headerGroups,
            NodeManifest.Builder manifest)
            throws IOException {
        Caches caches = getCaches();
        Optional<IndexedSchema> proven = findProvenSchema(caches.schemas(), request);
        if (request.hasSchema() && proven.isEmpty()) {
            return false;
        }
        proven.ifPresent(unused -> manifest.setCheckedSchema(request.getSchema()));
        IndexedSchema schema;
        if (proven.isEmpty() || request.getSaveNodeSchema()) {
            RawSchema rawSchema = snapshots.dumpRawSchema(attempt.getId());
            new NodeSchemaWriter(store, attempt.getScope(), manifest).writeSchema(rawSchema);
            schema = proven.orElseGet(() -> IndexedSchema.of(rawSchema.getSchema()));
        } else {
            schema = proven.get();
        }

        // The barrier can miss a drop that this node had begun to apply. The node then lacks the rows of a table of the
        // backup, as it may after an uncertain creation.
        Stream.concat(
                        pinned.getDroppedTableIdsList().stream(),
                        streamLaterCreations(request, pinned)
                                .filter(TableCreation::getUncertain)
                                .map(TableCreation::getTableId))
                .distinct()
                .filter(id -> schema.findTable(id).isPresent())
                .forEach(manifest::addUnsavedTableIds);

        Set<TableHeader> undescribed = caches.verdicts().findUndescribedHeaders(headerGroups, schema);
        List<ByteString> absentIds = Stream.concat(
                        pinned.getTableIdsList().stream(),
                        undescribed.stream().map(header -> header.tableId().toBytes()))
                .filter(id -> schema.findTable(id).isEmpty())
                .distinct()
                .toList();
        Map<ByteString, TableDefinition> droppedTables = addDroppedTables(attempt, absentIds, schema, manifest);
        Set<ByteString> omittedIds = listOmittedIds(request, pinned);
        for (TableHeader header : undescribed) {
            ByteString id = header.tableId().toBytes();
            if (!omittedIds.contains(id)) {
                schema.findTable(id)
                        .or(() -> Optional.ofNullable(droppedTables.get(id)))
                        .map(table -> HeaderCheck.findMismatches(header.header(), table))
                        .orElse(List.of("the schema lacks a table that has files"))
                        .forEach(detail -> addMismatch(manifest, id, detail));
            }
        }
        return true;
    }

    /**
     * Returns the tables whose rows in {@code pinned} the cluster has discarded, by a truncation or by a drop after which the ID
     * was used again. A node that is behind that creation has acknowledged no write to the new table, so it still counts for it.
     */
    static Set<ByteString> listOmittedIds(FinishAttemptRequest request, PinnedSnapshot pinned) {
        return Stream.concat(
                        request.getOmittedTableIdsList().stream(),
                        streamLaterCreations(request, pinned).map(TableCreation::getTableId))
                .collect(Collectors.toSet());
    }

    private static Stream<TableCreation> streamLaterCreations(FinishAttemptRequest request, PinnedSnapshot pinned) {
        return request.getTableCreationsList().stream()
                .filter(creation -> creation.getEpoch() > pinned.getStartEpoch());
    }

    private static Optional<IndexedSchema> findProvenSchema(SchemaStore schemas, FinishAttemptRequest request) {
        if (request.hasSchemaUpdate()) {
            SchemaUpdate update = request.getSchemaUpdate();
            return schemas.findUpdated(request.getSchema(), update.getBase(), update.getDelta());
        }
        return request.hasSchema() ? Optional.of(schemas.readIndexed(request.getSchema())) : Optional.empty();
    }

    /** Returns the definitions at the snapshot of the tables that {@code schema} lacks. Only a newer schema shows a drop. */
    private Map<ByteString, TableDefinition> addDroppedTables(
            Attempt attempt, List<ByteString> absentIds, IndexedSchema schema, NodeManifest.Builder manifest) {
        Map<ByteString, TableDefinition> tables = new HashMap<>();
        if (schema.getEpoch() < manifest.getSnapshotEpoch()) {
            absentIds.forEach(id -> addMismatch(
                    manifest,
                    id,
                    "the schema at epoch " + schema.getEpoch() + " lacks a table of the snapshot at epoch "
                            + manifest.getSnapshotEpoch()));
        } else if (!absentIds.isEmpty()) {
            for (StandaloneTable dropped : snapshots.getDefinitions(attempt.getId(), absentIds)) {
                manifest.addDroppedTables(dropped);
                tables.put(dropped.getTable().getId(), dropped.getTable());
            }
        }
        return tables;
    }

    private synchronized Caches getCaches() {
        Caches caches = cachesReference.get();
        if (caches == null) {
            caches = new Caches(new SchemaStore(store), new HeaderVerdicts());
            cachesReference = new SoftReference<>(caches);
        }
        return caches;
    }

    private static void addMismatch(NodeManifest.Builder manifest, ByteString tableId, String detail) {
        manifest.addHeaderMismatchesBuilder().setTableId(tableId).setDetail(detail);
    }
}
