package io.schemafence.manager.restore;

import com.google.common.collect.Maps;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.manager.restore.plan.Findings;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.manifest.OmittedDeletions;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.repository.schema.HeaderCheck;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.repository.verify.BackupDamage;
import io.schemafence.repository.verify.DamageScanner;
import io.schemafence.store.ObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Reads the schemas and serialization headers that a backup has saved. Thread-safe. */
public final class BackupReader {
    private final ObjectStore store;
    private final SchemaStore schemas;

    public BackupReader(ObjectStore store) {
        this.store = store;
        schemas = new SchemaStore(store);
    }

    /** Returns the schema captured after the barrier or, if there is none, the newest one that a node saved. */
    public ClusterSchema readNewestSchema(RootManifest root) {
        if (root.hasSchema()) {
            return schemas.read(root.getSchema());
        }
        return readManifestsWithSchema(root).stream()
                .max(Comparator.comparingLong(
                        manifest -> manifest.getNodeSchema().getEpoch()))
                .map(this::readNodeSchema)
                .orElseThrow(
                        () -> new RestoreRefusedException("No node saved a schema in backup " + root.getBackupId()));
    }

    /** Returns the proven schema without the tables on which a restore of {@code selection} cannot depend. */
    ClusterSchema readProvenSchema(RootManifest root, TableSelection selection) {
        return readProvenSchema(root, selection::mayMatchKeyspace);
    }

    /** Returns the proven schema with the tables of {@code system_auth} and of the keyspaces that pass {@code keyspaceFilter}. */
    ClusterSchema readProvenSchema(RootManifest root, Predicate<String> keyspaceFilter) {
        Map<String, Boolean> matchesByKeyspace = new HashMap<>(Map.of(SystemKeyspaces.AUTH, true));
        return schemas.readKeyspaces(
                root.getSchema(), keyspace -> matchesByKeyspace.computeIfAbsent(keyspace, keyspaceFilter::test));
    }

    /** Returns which tables the recorded damage affects now, on which nodes. */
    public BackupDamage readDamage(CatalogState state, BackupEntry backup) {
        return DamageScanner.readDamage(store, state, backup);
    }

    ClusterSchema readSchemaOfNode(RootManifest root, HostId hostId) {
        Map<HostId, NodeManifest> manifests =
                Maps.uniqueIndex(readManifestsWithSchema(root), manifest -> HostId.fromBytes(manifest.getHostId()));
        NodeManifest manifest = manifests.get(hostId);
        if (manifest == null) {
            throw new RestoreRefusedException("Backup " + root.getBackupId() + " holds the schemas of the nodes "
                    + manifests.keySet() + ", not that of " + hostId);
        }
        return readNodeSchema(manifest);
    }

    /** Adds a problem for each way in which {@code tables} fail to describe one of their files. */
    void checkHeaders(RootManifest root, List<TableDefinition> tables, Findings findings) {
        Map<TableId, TableDefinition> tablesById = Maps.uniqueIndex(tables, table -> TableId.fromBytes(table.getId()));
        root.getNodesList().parallelStream()
                .flatMap(node -> findMismatches(node, tablesById).stream())
                .toList()
                .forEach(findings::addProblem);
    }

    private Set<String> findMismatches(SavedNode node, Map<TableId, TableDefinition> tablesById) {
        Set<String> mismatches = new LinkedHashSet<>();
        NodeManifestReader reader = NodeManifestReader.open(store, node.getManifest());
        reader.forEachEntry(tablesById::containsKey, entry -> {
            TableDefinition table = Objects.requireNonNull(tablesById.get(TableId.fromBytes(entry.getTableId())));
            List<String> found =
                    entry.getIndexName().isEmpty() ? HeaderCheck.findMismatches(entry.getHeader(), table) : List.of();
            if (!found.isEmpty() && (!entry.hasBase() || LogRuns.hasRecords(store, reader.getManifest(), entry))) {
                found.forEach(mismatch -> mismatches.add("Table " + TableName.of(table) + ": " + mismatch));
            }
        });
        return mismatches;
    }

    /** Reports those of {@code tables} whose saved data may lack deletions. */
    void checkDeletions(RootManifest root, List<TableDefinition> tables, RestoreRequest request, Findings findings) {
        if (!request.hasOption(RestoreOption.SCHEMA_ONLY)) {
            OmittedDeletions.findProblems(store, root.getNodesList(), tables)
                    .forEach(problem -> findings.reportIncomplete(problem, request));
        }
    }

    private List<NodeManifest> readManifestsWithSchema(RootManifest root) {
        return root.getNodesList().parallelStream()
                .map(node -> NodeManifests.read(store, node.getManifest()))
                .filter(NodeManifest::hasNodeSchema)
                .toList();
    }

    private ClusterSchema readNodeSchema(NodeManifest manifest) {
        try {
            return ClusterSchema.parseFrom(
                    new PackReader(store).readFile(manifest.getNodeSchema().getSchema()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "The schema saved by node " + HostId.fromBytes(manifest.getHostId()) + " is unreadable", e);
        }
    }
}
