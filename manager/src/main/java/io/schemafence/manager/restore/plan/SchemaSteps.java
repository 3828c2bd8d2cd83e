package io.schemafence.manager.restore.plan;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.IndexDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.TablePlan.Action;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.DefinitionDigest;
import io.schemafence.protocol.schema.FillMark;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.protocol.schema.SchemaChange.Precondition;
import io.schemafence.repository.cql.KeyspaceStatements;
import io.schemafence.repository.cql.TableStatements;
import io.schemafence.repository.cql.TypeCompatibility;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the schema change that each step of a restore still needs, given the target's schema. A step that is done
 * needs none, which is what makes a restore resumable. Every change of a table carries a precondition, so one that
 * arrives late is skipped.
 */
public final class SchemaSteps {
    private static final String MIXED_READS = "mixed_reads";

    private final RestoreId id;
    private final Epoch plannedEpoch;
    private final SchemaIndex current;

    public SchemaSteps(RestoreId id, Epoch plannedEpoch, SchemaIndex current) {
        this.id = id;
        this.plannedEpoch = plannedEpoch;
        this.current = current;
    }

    public Optional<SchemaChange> createKeyspace(KeyspaceDefinition keyspace) {
        Optional<KeyspaceDefinition> existing = current.findKeyspace(keyspace.getName());
        List<String> statements =
                new ArrayList<>(existing.isPresent() ? List.of() : KeyspaceStatements.renderCreation(keyspace));
        KeyspaceDefinition present = existing.orElse(KeyspaceDefinition.getDefaultInstance());
        statements.addAll(
                KeyspaceStatements.renderMembers(KeyspaceMembers.subtractPresent(keyspace, present), present));
        return withStatements(SchemaChange.newBuilder().setKeyspace(keyspace.getName()), statements);
    }

    /** Returns, for validation, what {@link #createKeyspace} does once the types of {@code initial} exist. */
    public Optional<SchemaChange> completeKeyspace(KeyspaceDefinition keyspace, KeyspaceDefinition initial) {
        KeyspaceDefinition present =
                current.findKeyspace(keyspace.getName()).orElse(KeyspaceDefinition.getDefaultInstance());
        return withStatements(
                SchemaChange.newBuilder().setKeyspace(keyspace.getName()),
                KeyspaceStatements.renderMembers(KeyspaceMembers.subtractPresent(keyspace, present), initial));
    }

    /** Returns, for validation, what the steps do for {@code plan} once its {@code initial} form exists. */
    public Optional<SchemaChange> completeTable(TablePlan plan, TablePlan initial) {
        return withStatements(
                guardTable(plan.getTarget(), Precondition.SAME_TABLE_ID),
                TableStatements.renderCompletion(
                        initial.getTarget(), initial.getViewsList(), plan.getTarget(), plan.getViewsList()));
    }

    /** Returns whether the table that {@code plan} replaces has not been dropped. */
    public boolean hasReplacedTable(TablePlan plan) {
        return current.findTable(TableName.of(plan.getTarget()))
                .filter(table -> table.getId().equals(plan.getReplacedId()))
                .isPresent();
    }

    /** Makes the table that is to be replaced reject writes. */
    public Optional<SchemaChange> blockWrites(TablePlan plan) {
        String triggerName = WriteBlock.getTriggerName(id);
        TableDefinition table = findReplacedTable(plan).orElseThrow(() -> createRecreationError(plan));
        return table.containsTriggers(triggerName)
                ? Optional.empty()
                : withStatements(
                        guardTable(table, Precondition.SAME_TABLE_ID),
                        List.of(TableStatements.renderTriggerCreation(table, triggerName, WriteBlock.TRIGGER_CLASS)));
    }

    public static SchemaChange dropTrigger(TableDefinition table, String triggerName) {
        return guardTable(table, Precondition.SAME_TABLE_ID)
                .addStatements(TableStatements.renderTriggerDrop(table, triggerName))
                .build();
    }

    /** Drops the planned table ID with its views, and never another table of that name. */
    public Optional<SchemaChange> dropReplacedTable(TablePlan plan) {
        TableName name = TableName.of(plan.getTarget());
        return findReplacedTable(plan).flatMap(table -> {
            List<String> statements = new ArrayList<>();
            current.getViews(name).forEach(view -> statements.add(TableStatements.renderDrop(view)));
            statements.add(TableStatements.renderDrop(table));
            return withStatements(guardTable(table, Precondition.SAME_TABLE_ID), statements);
        });
    }

    /** As {@link #dropReplacedTable}, but rejected if the table was altered after {@code blockEpoch}, unless that is null. */
    public Optional<SchemaChange> dropBlockedTable(TablePlan plan, @Nullable Epoch blockEpoch) {
        return dropReplacedTable(plan)
                .map(drop -> blockEpoch == null
                        ? drop
                        : drop.toBuilder()
                                .setUnchangedSinceEpoch(blockEpoch.value())
                                .build());
    }

    /** Creates the table, or completes its creation, or takes an existing one; in each case marked as being filled. */
    public Optional<SchemaChange> createTable(TablePlan plan) {
        requirePlaceholderTypesUnchanged(plan.getTarget());
        if (plan.getAction() != Action.FILL
                && current.findTable(TableName.of(plan.getTarget())).isEmpty()) {
            return createAbsentTable(plan);
        }
        TableDefinition table = getPlannedTable(plan);
        List<String> statements = new ArrayList<>();
        SchemaChange.Builder change = guardTable(table, Precondition.SAME_DEFINITION);
        if (plan.getAction() == Action.FILL && !table.getFillingRestoreId().equals(id.value())) {
            requireNoOtherMark(plan, table);
            // The table was empty then. Another restore may since have marked, filled and unmarked it.
            change.setUnchangedSinceEpoch(plannedEpoch.value());
            statements.add(TableStatements.renderCommentAndCompaction(markTable(table)));
        } else if (plan.getAction() != Action.FILL) {
            requireMark(plan);
            requireSameFieldNames(plan, table);
            statements.addAll(TableStatements.renderRemainingCreation(table, plan.getTarget(), listMissingViews(plan)));
            if (TablePlans.needsMixedReads(plan)
                    && table.getOptions()
                            .getTransactionalMode()
                            .equals(plan.getTarget().getOptions().getTransactionalMode())) {
                statements.add(TableStatements.renderTransactionalMode(table, MIXED_READS));
            }
        }
        if (!table.getFillMarkOnColumn()) {
            statements.addAll(renderColumnMark(plan, plan.getAction() == Action.FILL ? table : plan.getTarget()));
        }
        return withStatements(change, statements);
    }

    /** Throws {@link TargetChangedException} unless the planned table exists with this restore's mark. */
    public void requireMark(TablePlan plan) {
        if (!getPlannedTable(plan).getFillingRestoreId().equals(id.value())) {
            throw new TargetChangedException("Another client changed the comment of table "
                    + TableName.of(plan.getTarget()) + ", which marked it as being restored");
        }
    }

    /** Like {@link #requireMark}, and also throws if a conflict has interrupted the table's creation. */
    public void requireCreatedTable(TablePlan plan) {
        requireMark(plan);
        TableDefinition table = getPlannedTable(plan);
        requireSameFieldNames(plan, table);
        if (table.getColumnsCount() + table.getDroppedColumnsCount()
                        < plan.getTarget().getColumnsCount() + plan.getTarget().getDroppedColumnsCount()
                || table.getColumnsList().stream().anyMatch(TableStatements::hasPlaceholderType)) {
            throw new TargetChangedException("Table " + TableName.of(table) + " lacks columns that the backup has");
        }
    }

    public Optional<SchemaChange> createIndexesAndViews(TablePlan plan) {
        TableDefinition table = getPlannedTable(plan);
        TableDefinition.Builder missing = plan.getTarget().toBuilder().clearIndexes();
        plan.getTarget().getIndexesList().stream()
                .filter(index -> !hasEquivalentIndex(table, index))
                .forEach(missing::addIndexes);
        table.getTriggersMap().keySet().forEach(missing::removeTriggers);
        return createDependents(missing.build(), listMissingViews(plan));
    }

    /** Gives a table that {@link #createTable} has altered to mixed_reads its saved mode, which starts no migration. */
    public Optional<SchemaChange> resetTransactionalMode(TablePlan plan) {
        return current.findTable(TableName.of(plan.getTarget()))
                .filter(table -> TablePlans.needsMixedReads(plan)
                        && table.getId().equals(plan.getTarget().getId())
                        && List.of(id.value(), FillMark.UNKNOWN_RESTORE_ID).contains(table.getFillingRestoreId())
                        && table.getOptions().getTransactionalMode().equals(MIXED_READS))
                .flatMap(table -> withStatements(
                        guardTable(table, Precondition.SAME_DEFINITION),
                        List.of(TableStatements.renderTransactionalMode(
                                table, plan.getTarget().getOptions().getTransactionalMode()))));
    }

    /** Removes the mark, which turns compaction on. A complete table that a client has dropped since needs no change. */
    public Optional<SchemaChange> unmarkTable(TablePlan plan) {
        return current.findTable(TableName.of(plan.getTarget()))
                .filter(table -> table.getId().equals(plan.getTarget().getId())
                        && !plan.getStaysMarked()
                        && List.of(id.value(), FillMark.UNKNOWN_RESTORE_ID).contains(table.getFillingRestoreId()))
                .flatMap(SchemaSteps::removeMark);
    }

    /** Removes this restore's mark from table {@code name}, which is not in the plan. */
    public Optional<SchemaChange> unmarkCopy(TableName name) {
        return current.findTable(name)
                .filter(table -> table.getFillingRestoreId().equals(id.value()))
                .flatMap(SchemaSteps::removeMark);
    }

    private static Optional<SchemaChange> removeMark(TableDefinition table) {
        return withStatements(guardTable(table, Precondition.SAME_DEFINITION), renderMarkRemoval(table));
    }

    /**
     * Marks the planned table again if a client has removed its mark, or the table that a client has created in place of a
     * replaced one. The client's comment and compaction are kept.
     */
    public Optional<SchemaChange> remarkTable(TablePlan plan) {
        return current.findTable(TableName.of(plan.getTarget()))
                .filter(table ->
                        (table.getId().equals(plan.getTarget().getId()) || TablePlans.isRecreatedByClient(plan, table))
                                && List.of("", FillMark.UNKNOWN_RESTORE_ID).contains(table.getFillingRestoreId()))
                .flatMap(table -> withStatements(
                        guardTable(table, Precondition.SAME_DEFINITION),
                        List.of(TableStatements.renderCommentAndCompaction(markTable(table)))));
    }

    /** Returns the changes of all steps for a restore that has not started, for validation by the target. */
    public List<SchemaChange> listAllChanges(TablePlan plan) {
        if ((plan.getAction() == Action.CREATE || plan.getAction() == Action.REPLACE)
                && !current.findTable(TableName.of(plan.getTarget())).equals(findReplacedTable(plan))) {
            throw createRecreationError(plan);
        }
        List<Optional<SchemaChange>> changes = switch (plan.getAction()) {
            case CREATE, REPLACE ->
                List.of(
                        dropReplacedTable(plan),
                        createAbsentTable(plan),
                        createDependents(plan.getTarget(), plan.getViewsList()));
            case FILL -> List.of(createIndexesAndViews(plan));
            case MERGE, UNRECOGNIZED -> List.of();
        };
        return changes.stream().flatMap(Optional::stream).toList();
    }

    /** Returns the IDs of the restores that have marked {@code table} or blocked its writes. */
    static Stream<String> listOwners(TableDefinition table) {
        return Stream.concat(
                Stream.of(table.getFillingRestoreId()),
                Maps.filterValues(table.getTriggersMap(), WriteBlock.TRIGGER_CLASS::equals).keySet().stream());
    }

    private Optional<TableDefinition> findReplacedTable(TablePlan plan) {
        Optional<TableDefinition> replaced = current.findTable(TableName.of(plan.getTarget()))
                .filter(table -> table.getId().equals(plan.getReplacedId()));
        replaced.ifPresent(table -> requireNoOtherMark(plan, table));
        return replaced;
    }

    private static void requireNoOtherMark(TablePlan plan, TableDefinition table) {
        if (!table.getFillingRestoreId().isEmpty()
                && !table.getFillingRestoreId().equals(plan.getPreviousRestoreId())) {
            throw new TargetChangedException(
                    "Table " + TableName.of(table) + " is being filled by " + table.getFillingRestoreId());
        }
    }

    private static void requireSameFieldNames(TablePlan plan, TableDefinition table) {
        TypeCompatibility.findColumnWithOtherFieldNames(table, plan.getTarget()).ifPresent(column -> {
            throw new TargetChangedException("Another client changed the type of column " + column + " of table "
                    + TableName.of(table) + " during the restore");
        });
    }

    /** The statement that replaces a placeholder type would add its first field again after a client has renamed it. */
    private void requirePlaceholderTypesUnchanged(TableDefinition table) {
        KeyspaceDefinition.Builder expected = KeyspaceDefinition.newBuilder().setName(table.getKeyspace());
        table.getColumnsList().stream()
                .filter(TableStatements::needsPlaceholderType)
                .forEach(column -> expected.addTypesBuilder().setType(column.getType()));
        if (expected.getTypesCount() > 0) {
            var unused = current.findKeyspace(table.getKeyspace())
                    .map(present -> KeyspaceMembers.subtractPresent(expected.build(), present));
        }
    }

    private static TargetChangedException createRecreationError(TablePlan plan) {
        return new TargetChangedException(
                "Another client dropped or created table " + TableName.of(plan.getTarget()) + " during the restore");
    }

    private Optional<SchemaChange> createAbsentTable(TablePlan plan) {
        return withStatements(
                guardTable(plan.getTarget(), Precondition.TABLE_ABSENT),
                Stream.concat(
                                TableStatements.renderCreation(markTable(plan.getTarget()), plan.getViewsList())
                                        .stream(),
                                renderColumnMark(plan, plan.getTarget()).stream())
                        .toList());
    }

    private static Optional<SchemaChange> createDependents(TableDefinition table, List<TableDefinition> views) {
        return withStatements(
                guardTable(table, Precondition.SAME_TABLE_ID), TableStatements.renderDependents(table, views));
    }

    private List<TableDefinition> listMissingViews(TablePlan plan) {
        List<TableName> existing = current.getViews(TableName.of(plan.getTarget())).stream()
                .map(TableName::of)
                .toList();
        return plan.getViewsList().stream()
                .filter(view -> !existing.contains(TableName.of(view)))
                .toList();
    }

    private TableDefinition getPlannedTable(TablePlan plan) {
        TableName name = TableName.of(plan.getTarget());
        return current.findTable(name)
                .filter(table -> table.getId().equals(plan.getTarget().getId()))
                .orElseThrow(() -> createRecreationError(plan));
    }

    private TableDefinition markTable(TableDefinition table) {
        return FillMark.encode(table.toBuilder()
                .setFillingRestoreId(id.value())
                .clearFillMarkOnColumn()
                .build());
    }

    /** Returns the statement that extends the mark of {@code table} to its first column, if {@code plan} asks for that. */
    private List<String> renderColumnMark(TablePlan plan, TableDefinition table) {
        return plan.getTarget().getFillMarkOnColumn() && table.getColumnsCount() > 0
                ? List.of(TableStatements.renderFirstColumnComment(FillMark.encode(table.toBuilder()
                        .setFillingRestoreId(id.value())
                        .setFillMarkOnColumn(true)
                        .build())))
                : List.of();
    }

    private static List<String> renderMarkRemoval(TableDefinition table) {
        String options = TableStatements.renderCommentAndCompaction(table);
        return table.getFillMarkOnColumn()
                ? List.of(TableStatements.renderFirstColumnComment(table), options)
                : List.of(options);
    }

    static boolean hasEquivalentIndex(TableDefinition table, IndexDefinition index) {
        return table.getIndexesList().stream()
                .anyMatch(existing -> existing.getOptionsMap().equals(index.getOptionsMap()));
    }

    private static SchemaChange.Builder guardTable(TableDefinition table, Precondition precondition) {
        SchemaChange.Builder change = SchemaChange.newBuilder()
                .setKeyspace(table.getKeyspace())
                .setTableName(table.getName())
                .setTableId(table.getId())
                .setPrecondition(precondition);
        return precondition == Precondition.SAME_DEFINITION
                ? change.setDefinitionDigest(DefinitionDigest.computeDigest(table))
                : change;
    }

    private static Optional<SchemaChange> withStatements(SchemaChange.Builder change, List<String> statements) {
        return statements.isEmpty()
                ? Optional.empty()
                : Optional.of(change.addAllStatements(statements).build());
    }
}
