package io.schemafence.plugin.node;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/** Looks up the stores of the node's tables. */
public final class TableStores {
    private TableStores() {}

    public static TableId parseTableId(ByteString tableId) {
        return TableId.fromUUID(
                io.schemafence.protocol.id.TableId.fromBytes(tableId).value());
    }

    /** Returns false for the node-local keyspaces and that of the metadata log, which no snapshot has. */
    public static boolean isReplicated(KeyspaceMetadata keyspace) {
        return !keyspace.params.replication.isMeta() && !keyspace.params.replication.isLocal();
    }

    public static Optional<ColumnFamilyStore> findStore(ClusterMetadata metadata, ByteString tableId) {
        TableId id = parseTableId(tableId);
        return Optional.ofNullable(metadata.schema.getTableMetadata(id)).map(table -> findStore(table.keyspace, id));
    }

    /** Returns null from the start of the table's drop, which is before the node publishes the epoch of the drop. */
    public static @Nullable ColumnFamilyStore findStore(String keyspaceName, TableId tableId) {
        Keyspace keyspace = ClusterMetadata.current().schema.getKeyspace(keyspaceName);
        return keyspace == null ? null : keyspace.getIfExists(tableId);
    }
}
