package io.schemafence.repository.cql;

import static io.schemafence.repository.cql.CqlText.qualifyName;
import static io.schemafence.repository.cql.CqlText.quoteIdentifier;
import static io.schemafence.repository.cql.CqlText.quoteText;

import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.WriteBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Generates the statements that give a table or view its definition. A table can need several: it is created with its
 * dropped columns, which are then dropped at their original timestamps. Masks and constraints are added afterwards:
 * nodes log their own rendering of CREATE TABLE, which does not escape those, and then cannot replay it.
 */
public final class TableStatements {
    private static final String FAST_PATH = "fast_path";

    private TableStatements() {}

    /**
     * Creates the table without indexes and triggers, and those of its {@code views} that cannot be created later. Each
     * gets its definition's ID unless that is empty.
     */
    public static List<String> renderCreation(TableDefinition table, List<TableDefinition> views) {
        TableDefinition initial = limitToOneStatement(removeColumns(
                deriveInitialDefinition(selectEarlyViews(table, views).isEmpty() ? table : removeStaticColumns(table)),
                TableStatements::needsPlaceholderType));
        List<String> statements = new ArrayList<>(List.of(CreateStatement.renderTable(initial)));
        statements.addAll(renderRemainingCreation(initial, table, views));
        return statements;
    }

    /** Completes a creation that was interrupted after any of its statements, which left {@code current}. */
    public static List<String> renderRemainingCreation(
            TableDefinition current, TableDefinition expected, List<TableDefinition> missingViews) {
        List<TableDefinition> earlyViews = selectEarlyViews(expected, missingViews);
        if (earlyViews.isEmpty()) {
            return renderAlterations(current, expected);
        }
        TableDefinition intermediate = removeStaticColumns(expected);
        List<String> statements = new ArrayList<>(renderAlterations(current, intermediate));
        earlyViews.forEach(view -> statements.add(CreateStatement.renderView(view)));
        statements.addAll(renderAlterations(intermediate, expected));
        return statements;
    }

    /** Creates what {@link #renderCreation} leaves out: the indexes and triggers of {@code table}, and its other views. */
    public static List<String> renderDependents(TableDefinition table, List<TableDefinition> views) {
        List<String> statements = renderIndexesAndTriggers(table);
        List<TableDefinition> earlyViews = selectEarlyViews(table, views);
        views.stream()
                .filter(view -> !earlyViews.contains(view))
                .forEach(view -> statements.add(CreateStatement.renderView(view)));
        return statements;
    }

    /** Creates what the table's part of the {@link InitialSchema} lacks, with indexes, triggers and views. */
    public static List<String> renderCompletion(
            TableDefinition initial,
            List<TableDefinition> initialViews,
            TableDefinition table,
            List<TableDefinition> views) {
        List<String> statements = renderAlterations(initial, table);
        statements.addAll(renderDependents(
                table.toBuilder()
                        .clearIndexes()
                        .addAllIndexes(subtractList(table.getIndexesList(), initial.getIndexesList()))
                        .build(),
                subtractList(views, initialViews)));
        return statements;
    }

    private static <T> List<T> subtractList(List<T> elements, List<T> removed) {
        return elements.stream().filter(element -> !removed.contains(element)).toList();
    }

    /** Returns the views that cannot be created on the finished table: {@code SELECT *} rejects a static column. */
    public static List<TableDefinition> selectEarlyViews(TableDefinition table, List<TableDefinition> views) {
        return views.stream()
                .filter(view -> view.getView().getIncludeAllColumns()
                        && table.getColumnsList().stream().anyMatch(TableStatements::isStatic))
                .toList();
    }

    /**
     * Returns whether {@code column} has a user type that is not frozen and has gained a collection that is not frozen.
     * Cassandra rejects such a declaration. So the column is added with a type of that name without fields, which the next
     * ALTER TYPE replaces with the keyspace's type, even if it changes nothing else.
     */
    public static boolean needsPlaceholderType(ColumnDefinition column) {
        DataType type = column.getType();
        return type.getKind() == DataType.Kind.USER
                && type.getMultiCell()
                && type.getParametersList().stream().anyMatch(DataType::getMultiCell);
    }

    /** Returns whether {@code column} still has the type that {@link #needsPlaceholderType} describes. */
    public static boolean hasPlaceholderType(ColumnDefinition column) {
        return column.getType().getKind() == DataType.Kind.USER
                && column.getType().getFieldNamesCount() == 0;
    }

    private static String renderAddedColumn(TableDefinition table, ColumnDefinition column) {
        ColumnDefinition.Builder added = column.toBuilder().clearMask();
        if (needsPlaceholderType(column)) {
            String hexName =
                    HexFormat.of().formatHex(column.getType().getNameBytes().toByteArray());
            added.setType(DataType.newBuilder()
                    .setKind(DataType.Kind.CUSTOM)
                    .setName("UserType(" + table.getKeyspace() + "," + hexName + ")"));
        }
        return CreateStatement.renderColumn(table, added.build());
    }

    private static TableDefinition removeStaticColumns(TableDefinition table) {
        return removeColumns(table, TableStatements::isStatic);
    }

    private static TableDefinition removeColumns(TableDefinition table, Predicate<ColumnDefinition> filter) {
        return table.toBuilder()
                .clearColumns()
                .addAllColumns(
                        table.getColumnsList().stream().filter(filter.negate()).toList())
                .build();
    }

    private static boolean isStatic(ColumnDefinition column) {
        return column.getKind() == ColumnKind.COLUMN_KIND_STATIC;
    }

    private static List<String> renderAlterations(TableDefinition current, TableDefinition expected) {
        String alter = "ALTER TABLE " + qualifyName(expected);
        List<String> statements = new ArrayList<>();
        Map<String, ColumnDefinition> liveColumns = new HashMap<>();
        current.getColumnsList().forEach(column -> liveColumns.put(column.getName(), column));
        Set<String> droppedNames = getDroppedNames(current);
        List<ColumnDefinition> absentColumns = deriveInitialDefinition(expected).getColumnsList().stream()
                .filter(column -> !isKey(column)
                        && !liveColumns.containsKey(column.getName())
                        && !droppedNames.contains(column.getName()))
                .toList();
        for (List<ColumnDefinition> columns : splitColumns(alter, expected, absentColumns)) {
            statements.add(columns.stream()
                    .map(column -> renderAddedColumn(expected, column))
                    .collect(Collectors.joining(", ", alter + " ADD (", ")")));
        }
        absentColumns.forEach(column -> liveColumns.put(column.getName(), column));
        for (DroppedColumnDefinition dropped : expected.getDroppedColumnsList()) {
            if (!droppedNames.contains(dropped.getName())) {
                liveColumns.remove(dropped.getName());
                statements.add(alter + " DROP " + quoteIdentifier(dropped.getName()) + " USING TIMESTAMP "
                        + dropped.getDroppedAtMicros());
            }
        }
        for (int index = 0; index < expected.getColumnsCount(); index++) {
            ColumnDefinition column = expected.getColumns(index);
            ColumnDefinition existing = isKey(column) ? current.getColumns(index) : liveColumns.get(column.getName());
            if (existing == null) {
                statements.add(alter + " ADD " + renderAddedColumn(expected, column));
                existing = ColumnDefinition.getDefaultInstance();
            } else if (!existing.getName().equals(column.getName())) {
                statements.add(alter + " RENAME " + quoteIdentifier(existing.getName()) + " TO "
                        + quoteIdentifier(column.getName()));
            }
            if (needsPlaceholderType(column)
                    && (!existing.hasType() || hasPlaceholderType(existing) || absentColumns.contains(existing))) {
                statements.add(KeyspaceStatements.renderFieldAddition(expected.getKeyspace(), column.getType(), 0));
            }
            statements.addAll(renderColumnDetails(expected, existing, column));
        }
        if (hasFastPathMap(expected) && !hasFastPathMap(current)) {
            statements.add(
                    alter + " WITH " + FAST_PATH + " = " + expected.getOptions().getLiteralsOrThrow(FAST_PATH));
        }
        statements.addAll(CqlText.renderAnnotations(
                "TABLE " + qualifyName(expected),
                current.getAnnotations(),
                expected.getAnnotations().toBuilder().clearComment().build()));
        return statements;
    }

    private static List<String> renderIndexesAndTriggers(TableDefinition table) {
        List<String> statements = new ArrayList<>();
        table.getIndexesList().forEach(index -> statements.add(CreateStatement.renderIndex(table, index)));
        new TreeMap<>(table.getTriggersMap()).forEach((name, className) -> {
            // A safety backup saves the table while its writes are blocked.
            if (!className.equals(WriteBlock.TRIGGER_CLASS)) {
                statements.add(renderTriggerCreation(table, name, className));
            }
        });
        return statements;
    }

    public static String renderTriggerCreation(TableDefinition table, String name, String className) {
        return "CREATE TRIGGER " + quoteIdentifier(name) + " ON " + qualifyName(table) + " USING "
                + quoteText(className);
    }

    public static String renderTriggerDrop(TableDefinition table, String name) {
        return "DROP TRIGGER IF EXISTS " + quoteIdentifier(name) + " ON " + qualifyName(table);
    }

    public static String renderCommentAndCompaction(TableDefinition table) {
        return "ALTER TABLE " + qualifyName(table) + " WITH comment = "
                + quoteText(table.getAnnotations().getComment()) + " AND compaction = "
                + CqlText.renderMap(table.getOptions().getCompactionMap());
    }

    public static String renderTransactionalMode(TableDefinition table, String mode) {
        return "ALTER TABLE " + qualifyName(table) + " WITH transactional_mode = " + quoteText(mode);
    }

    /** Sets or removes the comment of the first partition key column. */
    public static String renderFirstColumnComment(TableDefinition table) {
        ColumnDefinition column = table.getColumns(0);
        String comment = column.getAnnotations().getComment();
        return "COMMENT ON COLUMN " + qualifyName(table) + "." + quoteIdentifier(column.getName()) + " IS "
                + (comment.isEmpty() ? "NULL" : quoteText(comment));
    }

    public static String renderDrop(TableDefinition table) {
        return (table.hasView() ? "DROP MATERIALIZED VIEW " : "DROP TABLE ") + qualifyName(table);
    }

    private static List<String> renderColumnDetails(
            TableDefinition table, ColumnDefinition current, ColumnDefinition expected) {
        if (expected.getConstraintsCount() == 0 && !expected.hasMask() && !expected.hasAnnotations()) {
            return List.of();
        }
        String name = quoteIdentifier(expected.getName());
        List<String> statements = new ArrayList<>();
        if (!current.hasMask() && expected.hasMask()) {
            statements.add("ALTER TABLE " + qualifyName(table) + " ALTER " + name + " MASKED WITH "
                    + CreateStatement.renderMask(table, expected.getMask()));
        }
        if (current.getConstraintsCount() == 0 && expected.getConstraintsCount() > 0) {
            statements.add("ALTER TABLE " + qualifyName(table) + " ALTER " + name + " CHECK "
                    + String.join(" AND ", expected.getConstraintsList()));
        }
        statements.addAll(CqlText.renderAnnotations(
                "COLUMN " + qualifyName(table) + "." + name, current.getAnnotations(), expected.getAnnotations()));
        return statements;
    }

    /** Removes the columns that do not fit into CREATE TABLE, unless the table is one that accepts no further column. */
    private static TableDefinition limitToOneStatement(TableDefinition table) {
        TableDefinition.Builder limited = table.toBuilder()
                .clearColumns()
                .addAllColumns(table.getColumnsList().stream()
                        .filter(TableStatements::isKey)
                        .toList());
        List<List<ColumnDefinition>> groups = splitColumns(
                CreateStatement.renderTable(limited.build()),
                table,
                table.getColumnsList().stream().filter(column -> !isKey(column)).toList());
        return groups.size() <= 1 || CreateStatement.isCompact(table)
                ? table
                : limited.addAllColumns(groups.get(0)).build();
    }

    private static List<List<ColumnDefinition>> splitColumns(
            String fixedText, TableDefinition table, List<ColumnDefinition> columns) {
        return StatementSize.splitDeclarations(fixedText, columns, column -> renderAddedColumn(table, column));
    }

    /** Returns the table before any drop. A key column that has a dropped column's name gets a temporary one. */
    private static TableDefinition deriveInitialDefinition(TableDefinition table) {
        Set<String> droppedNames = getDroppedNames(table);
        Set<String> usedNames = new HashSet<>(droppedNames);
        table.getColumnsList().forEach(column -> usedNames.add(column.getName()));
        TableDefinition.Builder initial = table.toBuilder().clearColumns().clearDroppedColumns();
        initial.getAnnotationsBuilder().clearSecurityLabel();
        if (hasFastPathMap(table)) {
            initial.getOptionsBuilder().removeLiterals(FAST_PATH);
        }
        for (ColumnDefinition column : table.getColumnsList()) {
            ColumnDefinition.Builder plain =
                    column.toBuilder().clearMask().clearConstraints().clearAnnotations();
            if (!droppedNames.contains(column.getName())) {
                initial.addColumns(plain);
            } else if (isKey(column)) {
                while (!usedNames.add(plain.getName())) {
                    plain.setName(plain.getName() + "_key");
                }
                initial.addColumns(plain);
            }
        }
        for (DroppedColumnDefinition dropped : table.getDroppedColumnsList()) {
            initial.addColumns(ColumnDefinition.newBuilder()
                    .setName(dropped.getName())
                    .setKind(dropped.getKind())
                    .setType(dropped.getType()));
        }
        return initial.build();
    }

    /** Cassandra cannot parse its own rendering of a CREATE TABLE with such an option. */
    private static boolean hasFastPathMap(TableDefinition table) {
        return table.getOptions().getLiteralsOrDefault(FAST_PATH, "").startsWith("{");
    }

    private static Set<String> getDroppedNames(TableDefinition table) {
        return Set.copyOf(table.getDroppedColumnsList().stream()
                .map(DroppedColumnDefinition::getName)
                .toList());
    }

    static boolean isKey(ColumnDefinition column) {
        return column.getKind() == ColumnKind.COLUMN_KIND_PARTITION_KEY
                || column.getKind() == ColumnKind.COLUMN_KIND_CLUSTERING;
    }
}
