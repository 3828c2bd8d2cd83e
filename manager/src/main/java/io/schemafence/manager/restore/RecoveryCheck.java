package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.schemafence.manager.restore.plan.RestorePlanner;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.backup.RootManifests;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.store.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether a cluster that adopts a repository has restored from it. A read-only restore leaves no record, so the nodes are asked. */
final class RecoveryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryCheck.class);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    private final RestoreDependencies dependencies;
    private final BackupReader reader;

    RecoveryCheck(RestoreDependencies dependencies, BackupReader reader) {
        this.dependencies = dependencies;
        this.reader = reader;
    }

    Optional<BackupId> findUnrestoredBackup(CatalogState state, ClusterIdentity adopter) throws InterruptedException {
        BackupHistory history = new BackupHistory(state.acceptsCluster(adopter) ? CatalogState.EMPTY : state);
        Optional<BackupEntry> last = state.recovery()
                .findUnrestoredBackup()
                .flatMap(state::findBackup)
                .or(() -> history.findNewestOfCluster(BackupEntry::hasRestorableTables))
                .or(() -> history.findNewest(BackupEntry::hasRestorableTables))
                .map(backup -> history.findUnrestoredPredecessor(backup).orElse(backup));
        try {
            if (last.isPresent() && hasRestoredRows(state, last.get())) {
                return Optional.empty();
            }
        } catch (AgentException | StoreException e) {
            LOGGER.warn(
                    "The former owner's last backup counts as not restored, because the check failed: {}",
                    e.getMessage());
        }
        return last.map(BackupEntry::id);
    }

    /** Returns whether the cluster has all of the backup's keyspaces, and a row as old as the backup in each table with saved data. */
    private boolean hasRestoredRows(CatalogState state, BackupEntry backup) throws InterruptedException {
        RootManifest root =
                RootManifests.read(dependencies.store(), backup.requireResult().rootManifest());
        Map<TableName, TableId> savedIds = indexIds(
                reader.readNewestSchema(root),
                name -> !SystemKeyspaces.contains(name.keyspace())
                        && backup.parameters().selection().matches(name.keyspace(), name.table()));
        if (savedIds.isEmpty()) {
            return true;
        }
        SchemaClient client = new SchemaClient(dependencies.discoverNodes(RETRY_TIMEOUT));
        Set<String> keyspaces =
                savedIds.keySet().stream().map(TableName::keyspace).collect(toSet());
        ClusterSchema schema = client.describeSchema(keyspaces).getSchema();
        Map<TableName, TableId> liveIds = indexIds(schema, savedIds::containsKey);
        if (schema.getKeyspacesCount() < keyspaces.size() || liveIds.isEmpty()) {
            return false;
        }
        if (hasCompletedRestore(state, backup, liveIds)) {
            return true;
        }
        Set<String> oldTables = client.findTablesWrittenBefore(
                liveIds.values(),
                new Epoch(schema.getEpoch()),
                requireNonNull(backup.end()).time());
        // A cluster that has only changed its addresses may have dropped tables since its last backup.
        boolean isSource = savedIds.entrySet().containsAll(liveIds.entrySet());
        Set<TableId> missingIds = (isSource ? liveIds : savedIds)
                .keySet().stream()
                        .filter(name -> !oldTables.contains(name.toString()))
                        .map(savedIds::get)
                        .collect(toSet());
        return !oldTables.isEmpty()
                && (missingIds.isEmpty()
                        || root.getNodesList().parallelStream().noneMatch(node -> hasSavedData(node, missingIds)));
    }

    /** Returns whether a completed restore of all tables has created one of {@code liveIds}. Some rows may have expired since. */
    private static boolean hasCompletedRestore(
            CatalogState state, BackupEntry backup, Map<TableName, TableId> liveIds) {
        return state.restores().values().stream()
                .filter(restore -> restore.isCompleted()
                        && restore.scope().loadsAllTables()
                        && (restore.backupId().equals(backup.id())
                                || state.findSeriesOfPoint(restore.backupId())
                                        .filter(series ->
                                                series.pins().backups().contains(backup.id())
                                                        && series.selection()
                                                                .equals(backup.parameters()
                                                                        .selection()))
                                        .isPresent()))
                .anyMatch(restore -> liveIds.entrySet().stream()
                        .anyMatch(table -> table.getValue()
                                .toBytes()
                                .equals(RestorePlanner.deriveTargetId(restore.id(), table.getKey()))));
    }

    private boolean hasSavedData(SavedNode node, Set<TableId> tableIds) {
        NodeManifestReader manifest = NodeManifestReader.open(dependencies.store(), node.getManifest());
        return Stream.concat(
                        Stream.of(manifest),
                        manifest.getManifest().getLogRunsList().stream()
                                .map(run -> NodeManifestReader.forRun(dependencies.store(), run)))
                .flatMap(part -> part.getTableSizes().entrySet().stream())
                .anyMatch(size -> size.getValue() > 0 && tableIds.contains(size.getKey()));
    }

    private static Map<TableName, TableId> indexIds(ClusterSchema schema, Predicate<TableName> filter) {
        return schema.getTablesList().stream()
                .filter(table -> !table.hasView() && filter.test(TableName.of(table)))
                .collect(toMap(TableName::of, table -> TableId.fromBytes(table.getId())));
    }
}
