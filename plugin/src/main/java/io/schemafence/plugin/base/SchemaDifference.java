package io.schemafence.plugin.base;

import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;

/** Compares two schemas by identity. Epochs share their unchanged objects, so only changed keyspaces are visited. */
@SuppressWarnings("ReferenceEquality")
final class SchemaDifference {
    private SchemaDifference() {}

    /** Returns the tables that only one schema has, or whose definition, keyspace options or keyspace's views differ. */
    static Set<TableId> listChangedTables(DistributedSchema before, DistributedSchema after) {
        Set<TableId> tableIds = new LinkedHashSet<>();
        if (before != after) {
            addChangedTables(before, after, tableIds);
            addChangedTables(after, before, tableIds);
        }
        return tableIds;
    }

    private static void addChangedTables(DistributedSchema schema, DistributedSchema other, Set<TableId> tableIds) {
        for (KeyspaceMetadata keyspace : schema.getKeyspaces()) {
            KeyspaceMetadata counterpart = other.getKeyspaces().getNullable(keyspace.name);
            if (keyspace == counterpart) {
                continue;
            }
            boolean affectsAll = counterpart == null
                    || !keyspace.params.equals(counterpart.params)
                    || !keyspace.views.equals(counterpart.views);
            for (TableMetadata table : keyspace.tablesAndViews()) {
                if (affectsAll || other.getTableMetadata(table.id) != table) {
                    tableIds.add(table.id);
                }
            }
        }
    }
}
