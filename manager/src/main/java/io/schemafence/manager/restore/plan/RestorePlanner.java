package io.schemafence.manager.restore.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.plan.SourceSelection.SelectedTable;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.IndexDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TablePlan.Action;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.cql.InitialSchema;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.cql.TableStatements;
import io.schemafence.repository.cql.TypeCompatibility;
import io.schemafence.repository.cql.TypeResolver;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides what happens to each selected keyspace and table on the target. */
public final class RestorePlanner {
    private static final int MAX_NAMED_TABLE_COUNT = 10;

    private final RestoreId id;
    private final RestoreRequest request;
    private final RestoreTarget target;
    private final SchemaIndex targetSchema;
    private final Findings findings;

    public RestorePlanner(RestoreId id, RestoreRequest request, RestoreTarget target, Findings findings) {
        this.id = id;
        this.request = request;
        this.target = target;
        this.findings = findings;
        targetSchema = new SchemaIndex(target.schema());
    }

    /** Returns the plan, which must not run if a problem was found. */
    public RestorePlan planRestore(RestoreSource source, SourceSelection selection) {
        RestorePlan.Builder plan = RestorePlan.newBuilder()
                .setRootManifest(source.rootReference())
                .addAllNodes(target.nodes())
                .setEpoch(target.schema().getEpoch())
                .setNoBulkSchema(request.hasOption(RestoreOption.NO_BULK_SCHEMA))
                .setSchemaOnly(request.hasOption(RestoreOption.SCHEMA_ONLY))
                .setSafetyBackup(!request.hasOption(RestoreOption.SKIP_SAFETY_BACKUP));
        Map<String, TypeResolver> resolvers = new LinkedHashMap<>();
        selection
                .getKeyspaces()
                .forEach(keyspace -> resolvers.put(
                        keyspace.getName(),
                        new TypeResolver(
                                keyspace,
                                targetSchema
                                        .findKeyspace(keyspace.getName())
                                        .orElse(KeyspaceDefinition.getDefaultInstance()))));
        resolvers.values().forEach(resolver -> checkMembers(resolver.resolveKeyspace()));
        List<SelectedTable> tables =
                skipUndroppedTables(source, checkViewFilters(source, skipCompletedTables(selection.getTables())), plan);
        BackupChecks checks = new BackupChecks(source, request, findings);
        tables.forEach(table -> plan.addTables(resolveTypes(
                planTable(table)
                        .setStaysMarked(checks.staysUnfinished(table.source()))
                        .build(),
                Objects.requireNonNull(resolvers.get(table.target().getKeyspace())))));
        resolvers.values().forEach(resolver -> plan.addKeyspaces(planKeyspace(resolver.resolveKeyspace())));
        InitialPlan.derivePlan(plan.build()).checkTypes(plan.build(), targetSchema, findings);
        checkIndexNames(plan.getTablesList());
        checks.checkAbsentTables();
        if (!plan.getSchemaOnly()) {
            checks.checkCompatibility(target);
            checks.checkTables(tables.stream().map(SelectedTable::source).toList());
        }
        if (request.hasOption(RestoreOption.OWN_FILES)) {
            plan.putAllOnlySources(
                    OwnFilesMatching.matchNodes(source.root(), target.nodes(), request.datacenters(), findings));
            checkReplicationIsUnchanged(new SchemaIndex(source.schema()), plan.build());
            TablePlans.filterTransactional(plan.build())
                    .forEach(table -> findings.addProblem("Table " + TableName.of(table.getTarget())
                            + " uses Accord, which needs equal replicas; restore it without --own-files"));
        }
        return plan.build();
    }

    /** A failed restore may have completed some of its tables. Its repetition leaves them as they are, while others are unfinished. */
    private List<SelectedTable> skipCompletedTables(List<SelectedTable> tables) {
        Repetition repetition = target.repetition();
        Function<SelectedTable, Optional<TableDefinition>> finder =
                table -> targetSchema.findTable(TableName.of(table.target()));
        long continuedCount = tables.stream()
                .filter(table ->
                        finder.apply(table).filter(repetition::continuesTable).isPresent())
                .count();
        if (continuedCount == 0) {
            return tables;
        }
        List<SelectedTable> remaining = tables.stream()
                .filter(table ->
                        finder.apply(table).filter(repetition::hasCompleted).isEmpty())
                .toList();
        findings.addWarning("The restore continues " + continuedCount + " unfinished tables of "
                + new TreeSet<>(repetition.restoreIds())
                + ", which keep what clients have written or deleted since"
                + (remaining.size() < tables.size()
                        ? ", and leaves " + (tables.size() - remaining.size()) + " completed ones as they are"
                        : ""));
        return remaining;
    }

    private List<SelectedTable> checkViewFilters(RestoreSource source, List<SelectedTable> tables) {
        ViewFilterChecks checks = new ViewFilterChecks(source.schema(), targetSchema, findings);
        return tables.stream()
                .map(table -> checks.checkViews(
                        table,
                        request.hasOption(RestoreOption.REPLACE)
                                && !(source.isSafetyBackup() && isUndroppedAndUnnamed(table))))
                .toList();
    }

    /** An undo must not revert a table that was never replaced, because clients have written to it since the safety backup. */
    private List<SelectedTable> skipUndroppedTables(
            RestoreSource source, List<SelectedTable> tables, RestorePlan.Builder plan) {
        if (!source.isSafetyBackup() || !request.hasOption(RestoreOption.REPLACE)) {
            return tables;
        }
        List<TableName> skippedNames = tables.stream()
                .filter(this::isUndroppedAndUnnamed)
                .map(table -> TableName.of(table.source()))
                .toList();
        if (skippedNames.isEmpty()) {
            return tables;
        }
        String description = "The tables " + Iterables.limit(skippedNames, MAX_NAMED_TABLE_COUNT)
                + (skippedNames.size() > MAX_NAMED_TABLE_COUNT
                        ? " and " + (skippedNames.size() - MAX_NAMED_TABLE_COUNT) + " more"
                        : "")
                + " have not been dropped since safety backup " + source.id()
                + ", so they are left as they are; --include KEYSPACE.TABLE reverts one";
        tables.stream()
                .filter(this::isUndroppedAndUnnamed)
                .map(this::planMissingViews)
                .filter(kept -> kept.getViewsCount() > 0)
                .forEach(plan::addKeptTables);
        if (skippedNames.size() == tables.size() && plan.getKeptTablesCount() == 0) {
            findings.addProblem(description);
        } else {
            findings.addWarning(description);
        }
        return tables.stream().filter(table -> !isUndroppedAndUnnamed(table)).toList();
    }

    /** A {@code --replace} drops a table's views first, and may have ended before it dropped the table. */
    private TablePlan planMissingViews(SelectedTable selected) {
        TablePlan.Builder kept = TablePlan.newBuilder()
                .setSourceKeyspace(selected.source().getKeyspace())
                .setSourceName(selected.source().getName())
                .setTarget(selected.target().toBuilder().clearIndexes().clearTriggers());
        List<TableDefinition> initialViews = InitialSchema.selectViews(selected.target(), selected.views());
        for (TableDefinition view : selected.views()) {
            if (targetSchema.findTable(TableName.of(view)).isPresent()) {
                continue;
            }
            if (initialViews.contains(view)) {
                findings.addProblem("View " + TableName.of(view)
                        + " cannot be created on the existing table; --exclude it, or revert the table with --include "
                        + TableName.of(selected.source()));
            }
            kept.addViews(assignTargetId(view));
        }
        return kept.build();
    }

    /** Returns whether the target still has the saved table ID, and no include glob is the table's exact name. */
    private boolean isUndroppedAndUnnamed(SelectedTable table) {
        return !request.includes().contains(TableName.of(table.source()).toString())
                && targetSchema
                        .findTable(TableName.of(table.target()))
                        .filter(existing ->
                                existing.getId().equals(table.source().getId())
                                        && !SystemKeyspaces.contains(existing.getKeyspace()))
                        .isPresent();
    }

    /** Reports a conflicting type before the conflicts of tables that it causes. */
    private void checkMembers(KeyspaceDefinition saved) {
        Optional<KeyspaceDefinition> existing = targetSchema.findKeyspace(saved.getName());
        existing.ifPresent(present -> KeyspaceMembers.checkCompatibility(saved, present, findings));
    }

    private static TablePlan resolveTypes(TablePlan table, TypeResolver resolver) {
        return table.getAction() == Action.CREATE || table.getAction() == Action.REPLACE
                ? table.toBuilder()
                        .setTarget(resolver.resolveTable(table.getTarget()))
                        .build()
                : table;
    }

    /** Index names are unique per keyspace. */
    private void checkIndexNames(List<TablePlan> tables) {
        Set<ByteString> replacedIds =
                tables.stream().map(TablePlan::getReplacedId).collect(Collectors.toSet());
        Map<TableName, TableName> owners = new HashMap<>();
        target.schema().getTablesList().stream()
                .filter(table -> !replacedIds.contains(table.getId()))
                .forEach(table -> table.getIndexesList()
                        .forEach(index ->
                                owners.put(new TableName(table.getKeyspace(), index.getName()), TableName.of(table))));
        for (TablePlan table : tables) {
            TableName name = TableName.of(table.getTarget());
            Optional<TableDefinition> filled =
                    targetSchema.findTable(name).filter(unused -> table.getAction() == Action.FILL);
            for (IndexDefinition index : table.getTarget().getIndexesList()) {
                TableName owner = owners.getOrDefault(new TableName(name.keyspace(), index.getName()), name);
                if (!owner.equals(name)
                        && filled.filter(existing -> SchemaSteps.hasEquivalentIndex(existing, index))
                                .isEmpty()) {
                    findings.addProblem(
                            "Index " + index.getName() + " of table " + name + " has the name of an index of table "
                                    + owner + "; drop that index, or give the table another name with --rename");
                }
            }
        }
    }

    private KeyspaceDefinition planKeyspace(KeyspaceDefinition saved) {
        KeyspaceDefinition planned = saved.toBuilder()
                .clearReplication()
                .putAllReplication(ReplicationMapping.mapReplication(saved, request))
                .build();
        Optional<KeyspaceDefinition> existing = targetSchema.findKeyspace(saved.getName());
        if (existing.isEmpty()) {
            ReplicationMapping.checkRenamesAreDistinct(saved, request, findings);
            ReplicationMapping.checkDatacenters(planned, target.nodes(), findings);
            return planned;
        }
        Map<String, String> replication = existing.get().getReplicationMap();
        KeyspaceMembers.checkCompatibility(saved, existing.get(), findings);
        if (!replication.equals(planned.getReplicationMap())) {
            findings.addWarning("Keyspace " + saved.getName() + " exists, and keeps its replication " + replication);
        }
        return saved.toBuilder()
                .clearReplication()
                .putAllReplication(replication)
                .build();
    }

    private void checkReplicationIsUnchanged(SchemaIndex sourceSchema, RestorePlan plan) {
        Map<String, KeyspaceDefinition> keyspaces =
                Maps.uniqueIndex(plan.getKeyspacesList(), KeyspaceDefinition::getName);
        for (TablePlan table : plan.getTablesList()) {
            Map<String, String> expected = ReplicationMapping.renameDatacenters(
                    sourceSchema
                            .findKeyspace(table.getSourceKeyspace())
                            .orElse(KeyspaceDefinition.getDefaultInstance()),
                    request.datacenters());
            String keyspace = table.getTarget().getKeyspace();
            if (!keyspaces
                    .getOrDefault(keyspace, KeyspaceDefinition.getDefaultInstance())
                    .getReplicationMap()
                    .equals(expected)) {
                findings.addProblem(
                        "--own-files needs keyspace " + keyspace + " to have the source's replication " + expected);
            }
        }
    }

    private TablePlan.Builder planTable(SelectedTable selected) {
        TableDefinition saved = selected.target();
        TablePlan.Builder plan = TablePlan.newBuilder()
                .setSourceId(saved.getId())
                .setSourceKeyspace(selected.source().getKeyspace())
                .setSourceName(selected.source().getName())
                .setTarget(assignTargetId(saved));
        selected.views().forEach(view -> plan.addViews(assignTargetId(view)));
        targetSchema.findTable(TableName.of(saved)).ifPresent(existing -> {
            plan.setHadViews(!targetSchema.getViews(TableName.of(existing)).isEmpty());
            plan.setPreviousRestoreId(existing.getFillingRestoreId());
            Optional<String> owner = SchemaSteps.listOwners(existing)
                    .filter(target.runningRestoreIds()::contains)
                    .findFirst();
            if (existing.hasView()) {
                findings.addProblem(
                        TableName.of(existing) + " is a materialized view on the target; drop it, or use --rename");
            } else if (owner.isPresent()) {
                findings.addProblem("Table " + TableName.of(existing) + " is being filled by " + owner.get());
            } else if (existing.getId().equals(plan.getTarget().getId())
                    || existing.getFillingRestoreId().equals(id.value())) {
                // The start of a read-only restore was repeated. Replacing the table would discard the writes since.
                findings.addProblem("An earlier start of " + id
                        + (existing.getFillingRestoreId().isEmpty()
                                ? " has already restored table "
                                : " has not finished table ")
                        + TableName.of(existing) + "; another restore needs another ID");
            } else if (SystemKeyspaces.contains(existing.getKeyspace())) {
                plan.setAction(Action.MERGE).getTargetBuilder().setId(existing.getId());
            } else if (request.hasOption(RestoreOption.REPLACE)) {
                plan.setAction(Action.REPLACE).setReplacedId(existing.getId());
                checkWritesCanBeBlocked(existing);
                warnOfLostViews(existing, selected.views());
            } else {
                plan.setAction(Action.FILL).getTargetBuilder().setId(existing.getId());
                plan.setUsedAccord(TablePlans.mayUseAccord(existing));
                plan.setKeepsImports(target.repetition().keepsImports(existing));
                checkSameColumns(saved, existing);
                checkIndexesCanBeBuilt(saved, existing);
                checkPreviousRestoreHasEnded(saved, existing);
                TableStatements.selectEarlyViews(saved, selected.views()).stream()
                        .map(TableName::of)
                        .filter(view -> targetSchema.findTable(view).isEmpty())
                        .forEach(view -> findings.addProblem("View " + view
                                + " cannot be created on the existing table; use --replace, or --exclude it"));
            }
        });
        return plan;
    }

    /** Accord runs no triggers, so the write block would let transactions commit after the safety backup. */
    private void checkWritesCanBeBlocked(TableDefinition replaced) {
        if (TablePlans.mayUseAccord(replaced) && !request.hasOption(RestoreOption.SKIP_SAFETY_BACKUP)) {
            findings.addProblem("Table " + TableName.of(replaced)
                    + " uses Accord, whose transactions cannot be blocked; use --rename,"
                    + " or stop its clients, back it up, and add --skip-safety-backup");
        }
    }

    private void checkIndexesCanBeBuilt(TableDefinition saved, TableDefinition existing) {
        if (TablePlans.rejectsLegacyIndexBuild(existing)
                && (TablePlans.hasLegacyIndex(existing) || TablePlans.hasLegacyIndex(saved))
                && !request.hasOption(RestoreOption.SCHEMA_ONLY)) {
            findings.addProblem("Table " + TableName.of(existing)
                    + " reads through Accord, so Cassandra cannot build a legacy index from restored rows;"
                    + " drop the table, or use --replace or --rename");
        }
    }

    /** A node can import a restore's rows for as long as the table has its mark, even after a cancellation. */
    private void checkPreviousRestoreHasEnded(TableDefinition saved, TableDefinition existing) {
        String previousId = existing.getFillingRestoreId();
        // Only the restore that has created a table knows to give it the saved mode after its index builds.
        boolean hasTemporaryMode = TablePlans.hasLegacyIndex(saved)
                && TablePlans.rejectsLegacyIndexBuild(saved)
                && TablePlans.mayUseAccord(existing);
        if (!previousId.isEmpty() && (hasTemporaryMode || !target.repetition().continuesTable(existing))) {
            findings.addProblem("Table " + TableName.of(existing) + " is marked by " + previousId
                    + (target.endedRestoreIds().contains(previousId) ? ", whose imports" : ", which")
                    + " may still be running; use --replace, or drop it");
        }
    }

    private TableDefinition assignTargetId(TableDefinition table) {
        return table.toBuilder()
                .setId(deriveTargetId(id, TableName.of(table)))
                .clearFillingRestoreId()
                .setFillMarkOnColumn(request.hasOption(RestoreOption.READ_ONLY) && !table.hasView())
                .build();
    }

    /** Source IDs derive from an epoch and repeat across clusters, so each restore derives its own. */
    public static ByteString deriveTargetId(RestoreId id, TableName table) {
        return new TableId(UUID.nameUUIDFromBytes((id + "/" + table).getBytes(UTF_8))).toBytes();
    }

    private void warnOfLostViews(TableDefinition replaced, List<TableDefinition> restoredViews) {
        List<TableName> restoredNames =
                restoredViews.stream().map(TableName::of).toList();
        targetSchema.getViews(TableName.of(replaced)).stream()
                .map(TableName::of)
                .filter(name -> !restoredNames.contains(name))
                .forEach(name ->
                        findings.addWarning("View " + name + " is dropped with its base table, and is not restored"));
    }

    /** Column drops must be equal too: a later one would hide restored values. */
    private void checkSameColumns(TableDefinition saved, TableDefinition existing) {
        boolean isSame = saved.getFlagsList().equals(existing.getFlagsList())
                && saved.getDroppedColumnsList().equals(existing.getDroppedColumnsList())
                && saved.getColumnsCount() == existing.getColumnsCount()
                && IntStream.range(0, saved.getColumnsCount())
                        .allMatch(index -> canHold(existing.getColumns(index), saved.getColumns(index)));
        if (!isSame) {
            findings.addProblem("Table " + TableName.of(existing)
                    + " exists with a conflicting definition: its columns, masks or dropped columns"
                    + " differ from the backup's; use --replace or --rename");
        }
    }

    private static boolean canHold(ColumnDefinition existing, ColumnDefinition saved) {
        return existing.getName().equals(saved.getName())
                && existing.getKind() == saved.getKind()
                && (existing.hasMask() || !saved.hasMask())
                && TypeCompatibility.describesKey(existing.getType(), saved.getType())
                && TypeCompatibility.hasSameFieldNames(existing.getType(), saved.getType());
    }
}
