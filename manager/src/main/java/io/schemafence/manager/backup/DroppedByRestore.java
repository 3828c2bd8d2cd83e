package io.schemafence.manager.backup;

import io.schemafence.manager.restore.plan.RestorePlanner;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestorePhase;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table that a backup's schema lacks, because a restore had dropped it and not created its replacement.
 *
 * @param safetyBackupId the backup that holds the dropped table, if there is one
 */
record DroppedByRestore(
        TableName name, RestoreId restoreId, @Nullable BackupId safetyBackupId) {
    /** Finds those of {@code selection} that {@code schema} lacks. It was captured between {@code start} and {@code current}. */
    static List<DroppedByRestore> findTables(
            CatalogState start, CatalogState current, IndexedSchema schema, TableSelection selection) {
        Map<RestoreId, RestoreEntry> restores = new TreeMap<>(current.restores());
        // An entry loses its plan when it is released.
        restores.putAll(start.restores());
        Map<TableName, DroppedByRestore> tables = new LinkedHashMap<>();
        for (RestoreEntry restore : restores.values()) {
            listReplacedTables(restore, start, current)
                    .filter(name -> selection.matches(name.keyspace(), name.table()))
                    .forEach(name -> tables.put(
                            name,
                            new DroppedByRestore(
                                    name, restore.id(), restore.progress().safetyBackupId())));
        }
        if (!tables.isEmpty()) {
            Map<TableName, TablePlan> plans = new HashMap<>();
            restores.values().stream()
                    .flatMap(restore -> listUnreleasedReplacements(restore, start))
                    .forEach(plan -> plans.put(TableName.of(plan.getTarget()), plan));
            for (TableDefinition table : schema.streamTables().toList()) {
                // The release marks a table that a client has created in place of a replaced one.
                TablePlan plan = plans.get(TableName.of(table));
                if (plan == null || !TablePlans.isRecreatedByClient(plan, table)) {
                    tables.remove(TableName.of(table));
                }
            }
        }
        return List.copyOf(tables.values());
    }

    TableProblem toProblem() {
        return TableProblem.newBuilder()
                .setTableId(RestorePlanner.deriveTargetId(restoreId, name))
                .setKeyspace(name.keyspace())
                .setTable(name.table())
                .setKind(TableProblem.Kind.DROPPED_BY_RESTORE)
                .setDetail(restoreId + " had dropped the table, and had not created it again"
                        + (safetyBackupId == null ? "" : " (its safety backup is " + safetyBackupId + ")"))
                .setPreventsRestore(true)
                .build();
    }

    private static Stream<TableName> listReplacedTables(
            RestoreEntry restore, CatalogState start, CatalogState current) {
        if (restore.scope().replacedTableCount() == 0) {
            return Stream.empty();
        }
        if (!restore.isReleased()) {
            return listUnreleasedReplacements(restore, start).map(table -> TableName.of(table.getTarget()));
        }
        // A released entry does not identify its cluster, but only the owner can take a safety backup.
        Optional<BackupEntry> safetyBackup =
                Optional.ofNullable(restore.progress().safetyBackupId()).flatMap(current::findBackup);
        if (safetyBackup.isEmpty()
                || restore.progress().phase() == RestorePhase.PREPARING
                || (start.findRestore(restore.id()).isPresent() && !mayHaveLeftTablesDropped(restore, start))) {
            return Stream.empty();
        }
        // The scope lists fewer names than the safety backup's selection can.
        return Stream.concat(
                        restore.scope().replacedTables().stream(),
                        safetyBackup.get().parameters().selection().includes().stream())
                .filter(name -> !name.endsWith("*"))
                .distinct()
                .filter(name -> !ReplacementHistory.wasSavedAfter(restore, name, start))
                .map(TableName::parse);
    }

    private static Stream<TablePlan> listUnreleasedReplacements(RestoreEntry restore, CatalogState state) {
        return Stream.ofNullable(state.owner())
                .filter(owner -> !restore.isReleased()
                        && restore.scope().replacedTableCount() > 0
                        && restore.cluster().isSameCluster(owner))
                .flatMap(owner -> TablePlans.filterByAction(restore.decodePlan(), TablePlan.Action.REPLACE).stream());
    }

    /** Returns whether {@code restore} ended before it had created every table, and has not been undone. */
    private static boolean mayHaveLeftTablesDropped(RestoreEntry restore, CatalogState state) {
        return restore.progress().phase() == RestorePhase.CREATING_SCHEMA
                && !ReplacementHistory.isUndone(restore, state);
    }
}
