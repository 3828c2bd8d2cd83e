package io.schemafence.repository.cql;

import static io.schemafence.protocol.format.ColumnKind.COLUMN_KIND_CLUSTERING;
import static io.schemafence.protocol.format.ColumnKind.COLUMN_KIND_PARTITION_KEY;
import static io.schemafence.protocol.format.ColumnKind.COLUMN_KIND_REGULAR;
import static io.schemafence.protocol.format.ColumnKind.COLUMN_KIND_STATIC;
import static io.schemafence.repository.cql.CqlText.qualifyName;
import static io.schemafence.repository.cql.CqlText.quoteIdentifier;
import static io.schemafence.repository.cql.CqlText.quoteText;
import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.IndexDefinition;
import io.schemafence.protocol.format.MaskDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.TableId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Renders one CREATE TABLE, CREATE MATERIALIZED VIEW or CREATE INDEX statement. */
final class CreateStatement {
    private CreateStatement() {}

    /** Renders the live columns and the options, and the table ID unless it is empty. */
    static String renderTable(TableDefinition table) {
        List<ColumnDefinition> columns = getDeclaredColumns(table);
        String declarations = columns.stream()
                .map(column -> "    " + renderColumn(table, column) + ",\n")
                .collect(joining());
        return "CREATE TABLE " + qualifyName(table) + " (\n" + declarations + "    " + renderPrimaryKey(columns) + "\n)"
                + renderProperties(table, columns);
    }

    static String renderView(TableDefinition view) {
        List<ColumnDefinition> columns = view.getColumnsList();
        return "CREATE MATERIALIZED VIEW " + qualifyName(view) + " AS"
                + "\n    SELECT " + (view.getView().getIncludeAllColumns() ? "*" : joinNames(columns))
                + "\n    FROM " + qualifyName(view.getKeyspace(), view.getView().getBaseTableName())
                + "\n    WHERE " + ViewFilter.renderFilter(view)
                + "\n    " + renderPrimaryKey(columns) + renderProperties(view, columns);
    }

    static String renderIndex(TableDefinition table, IndexDefinition index) {
        Map<String, String> options = new TreeMap<>(index.getOptionsMap());
        options.remove("target");
        String className = options.remove("class_name");
        String subject = "INDEX " + quoteIdentifier(index.getName()) + " ON " + qualifyName(table) + " ("
                + index.getOptionsOrDefault("target", "") + ")";
        if (className == null) {
            return "CREATE " + subject + " USING 'legacy_local_table'";
        }
        return "CREATE CUSTOM " + subject + " USING " + quoteText(className)
                + (options.isEmpty() ? "" : " WITH OPTIONS = " + CqlText.renderMap(options));
    }

    static String renderColumn(TableDefinition table, ColumnDefinition column) {
        return quoteIdentifier(column.getName()) + " " + CqlTypes.render(column.getType())
                + (column.getKind() == COLUMN_KIND_STATIC ? " STATIC" : "")
                + (column.hasMask() ? " MASKED WITH " + renderMask(table, column.getMask()) : "");
    }

    /** Returns each option's CQL literal, sorted by name. */
    static Map<String, String> renderOptions(TableDefinition table) {
        Map<String, String> options = new TreeMap<>(table.getOptions().getLiteralsMap());
        options.put("comment", quoteText(table.getAnnotations().getComment()));
        options.put("compaction", CqlText.renderMap(table.getOptions().getCompactionMap()));
        options.put("compression", CqlText.renderMap(table.getOptions().getCompressionMap()));
        if (!table.hasView()) {
            // A new table has no transactions to migrate, so transactional_migration_from is omitted.
            options.put("transactional_mode", quoteText(table.getOptions().getTransactionalMode()));
        }
        return options;
    }

    static String renderPrimaryKey(List<ColumnDefinition> columns) {
        List<ColumnDefinition> clustering = filterByKind(columns, COLUMN_KIND_CLUSTERING);
        return "PRIMARY KEY ((" + joinNames(filterByKind(columns, COLUMN_KIND_PARTITION_KEY)) + ")"
                + (clustering.isEmpty() ? "" : ", " + joinNames(clustering)) + ")";
    }

    static String renderMask(TableDefinition table, MaskDefinition mask) {
        return qualifyName(mask.getUserDefined() ? table.getKeyspace() : "system", mask.getFunctionName()) + "("
                + CqlText.escapeForSecondParse(String.join(", ", mask.getArgumentsList())) + ")";
    }

    private static String renderProperties(TableDefinition table, List<ColumnDefinition> columns) {
        List<String> properties = new ArrayList<>();
        if (isCompact(table)) {
            properties.add("COMPACT STORAGE");
        }
        if (!table.getId().isEmpty()) {
            properties.add("ID = " + TableId.fromBytes(table.getId()));
        }
        List<ColumnDefinition> clustering = filterByKind(columns, COLUMN_KIND_CLUSTERING);
        if (!clustering.isEmpty()) {
            properties.add(clustering.stream()
                    .map(column -> quoteIdentifier(column.getName())
                            + (column.getType().getReversed() ? " DESC" : " ASC"))
                    .collect(joining(", ", "CLUSTERING ORDER BY (", ")")));
        }
        renderOptions(table).forEach((name, value) -> properties.add(name + " = " + value));
        return " WITH " + String.join("\n    AND ", properties);
    }

    /** Removes the columns that Cassandra adds to a COMPACT STORAGE table. */
    private static List<ColumnDefinition> getDeclaredColumns(TableDefinition table) {
        List<ColumnDefinition> columns = table.getColumnsList();
        if (!isCompact(table)) {
            return columns;
        }
        if (table.getFlagsList().contains("DENSE")) {
            return columns.stream()
                    .filter(column -> !column.getType().getName().equals("empty"))
                    .toList();
        }
        List<ColumnDefinition> declared = new ArrayList<>(filterByKind(columns, COLUMN_KIND_PARTITION_KEY));
        filterByKind(columns, COLUMN_KIND_STATIC)
                .forEach(column -> declared.add(
                        column.toBuilder().setKind(COLUMN_KIND_REGULAR).build()));
        return declared;
    }

    static boolean isCompact(TableDefinition table) {
        return table.getFlagsList().contains("DENSE") || !table.getFlagsList().contains("COMPOUND");
    }

    private static List<ColumnDefinition> filterByKind(List<ColumnDefinition> columns, ColumnKind kind) {
        return columns.stream().filter(column -> column.getKind() == kind).toList();
    }

    private static String joinNames(List<ColumnDefinition> columns) {
        return columns.stream().map(column -> quoteIdentifier(column.getName())).collect(joining(", "));
    }
}
