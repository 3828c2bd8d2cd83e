package io.schemafence.plugin.node;

import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/** Looks up the stores of the node's tables. */
public final class TableStores {
    private TableStores() {}

    /** Returns null from the start of the table's drop, which is before the node publishes the epoch of the drop. */
    public static @Nullable ColumnFamilyStore findStore(String keyspaceName, TableId tableId) {
        Keyspace keyspace = ClusterMetadata.current().schema.getKeyspace(keyspaceName);
        return keyspace == null ? null : keyspace.getIfExists(tableId);
    }
}
