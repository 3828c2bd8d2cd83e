package io.schemafence.manager.restore;

import static java.util.stream.Collectors.toSet;

import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.backup.RootManifests;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
            if (last.isPresent() && hasRestoredRows(last.get())) {
                return Optional.empty();
            }
        } catch (AgentException | StoreException e) {
            LOGGER.warn(
                    "The former owner's last backup counts as not restored, because the check failed: {}",
                    e.getMessage());
        }
        return last.map(BackupEntry::id);
    }

    /** Returns whether the cluster has the keyspaces of all the backup's user tables, and rows in one such table if there is any. */
    private boolean hasRestoredRows(BackupEntry backup) throws InterruptedException {
        RootManifest root =
                RootManifests.read(dependencies.store(), backup.requireResult().rootManifest());
        Set<TableName> names = reader.readNewestSchema(root).getTablesList().stream()
                .map(TableName::of)
                .filter(name -> !SystemKeyspaces.contains(name.keyspace())
                        && backup.parameters().selection().matches(name.keyspace(), name.table()))
                .collect(toSet());
        if (names.isEmpty()) {
            return true;
        }
        SchemaClient client = new SchemaClient(dependencies.discoverNodes(RETRY_TIMEOUT));
        Set<String> keyspaces = names.stream().map(TableName::keyspace).collect(toSet());
        ClusterSchema schema = client.describeSchema(keyspaces).getSchema();
        List<TableId> ids = schema.getTablesList().stream()
                .filter(table -> names.contains(TableName.of(table)))
                .map(table -> TableId.fromBytes(table.getId()))
                .toList();
        return schema.getKeyspacesCount() == keyspaces.size()
                && !ids.isEmpty()
                && !client.findNonEmptyTables(ids, new Epoch(schema.getEpoch())).isEmpty();
    }
}
