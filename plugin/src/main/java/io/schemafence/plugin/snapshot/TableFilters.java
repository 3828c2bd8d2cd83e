package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.base.TableFilter;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.selection.TableSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;

/** Applies a backup's selection to the node's tables. */
final class TableFilters {
    private TableFilters() {}

    /** Returns a filter for the tables of {@code schema}, which selects all of system_auth. See {@code CreateSnapshotRequest}. */
    static TableFilter createFilter(DistributedSchema schema, TableSelection selection, boolean excludesOtherCase) {
        return new TableFilter(
                List.of(selection, excludesOtherCase),
                table -> table.keyspace.equals(SchemaConstants.AUTH_KEYSPACE_NAME)
                        || (isSelected(schema, selection, table)
                                && !(excludesOtherCase && isExcludedInOtherCase(schema, selection, table))));
    }

    /** Returns the replicated tables that {@code filter} selects. */
    static List<TableMetadata> listTables(DistributedSchema schema, TableFilter filter) {
        List<TableMetadata> tables = new ArrayList<>();
        for (KeyspaceMetadata keyspace : schema.getKeyspaces()) {
            if (TableStores.isReplicated(keyspace)) {
                for (TableMetadata table : keyspace.tablesAndViews()) {
                    if (filter.predicate().test(table)) {
                        tables.add(table);
                    }
                }
            }
        }
        return tables;
    }

    private static boolean isSelected(DistributedSchema schema, TableSelection selection, TableMetadata table) {
        return selection.selectsRows(table.keyspace, table.name)
                && (!table.isView() || selection.matches(table.keyspace, getBaseTableName(schema, table)));
    }

    private static boolean isExcludedInOtherCase(
            DistributedSchema schema, TableSelection selection, TableMetadata table) {
        Predicate<String> isExcluded =
                name -> selection.findExcludeInOtherCase(table.keyspace, name).isPresent();
        return !SchemaConstants.isSystemKeyspace(table.keyspace)
                && (isExcluded.test(table.name)
                        || (table.isView() && isExcluded.test(getBaseTableName(schema, table))));
    }

    private static String getBaseTableName(DistributedSchema schema, TableMetadata view) {
        return schema.getKeyspaceMetadata(view.keyspace).views.get(view.name).orElseThrow().baseTableName;
    }
}
