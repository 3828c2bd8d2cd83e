package io.schemafence.plugin.metadata;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.antlr.runtime.RecognitionException;
import org.apache.cassandra.cql3.WhereClause;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.DroppedColumn;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Tables;
import org.apache.cassandra.schema.ViewMetadata;
import org.apache.cassandra.schema.Views;
import org.apache.cassandra.tcm.ClusterMetadata;

/**
 * Removes what Cassandra 6.0-alpha2 serializes but cannot deserialize: column masks, and the filters of views. Neither affects
 * the encoding of an update or the validity of a base. The results must never be published.
 */
public final class DecodableMetadata {
    private DecodableMetadata() {}

    public static ClusterMetadata reduceMetadata(ClusterMetadata metadata) throws IOException {
        List<KeyspaceMetadata> keyspaces = new ArrayList<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            keyspaces.add(reduceKeyspace(keyspace));
        }
        return new ClusterMetadata(
                metadata.epoch,
                metadata.partitioner,
                new DistributedSchema(
                        Keyspaces.of(keyspaces.toArray(KeyspaceMetadata[]::new)), metadata.schema.lastModified()),
                metadata.directory,
                metadata.tokenMap,
                metadata.placements(),
                metadata.accordFastPath,
                metadata.lockedRanges,
                metadata.inProgressSequences,
                metadata.consensusMigrationState,
                metadata.extensions,
                metadata.accordStaleReplicas,
                metadata.cmsMembership);
    }

    public static KeyspaceMetadata reduceKeyspace(KeyspaceMetadata keyspace) throws IOException {
        Tables.Builder tables = Tables.builder();
        keyspace.tables.forEach(table -> tables.add(removeMasks(table)));
        Views.Builder views = Views.builder();
        for (ViewMetadata view : keyspace.views) {
            views.put(new ViewMetadata(
                    view.baseTableId,
                    view.baseTableName,
                    view.includeAllColumns,
                    createMinimalFilter(view),
                    removeMasks(view.metadata)));
        }
        return keyspace.withSwapped(tables.build()).withSwapped(views.build());
    }

    private static WhereClause createMinimalFilter(ViewMetadata view) throws IOException {
        String filter = view.metadata.partitionKeyColumns().get(0).name.toCQLString() + " IS NOT NULL";
        try {
            return WhereClause.parse(filter);
        } catch (RecognitionException e) {
            throw new IOException("Cannot parse the filter " + filter + " for view " + view.metadata, e);
        }
    }

    private static TableMetadata removeMasks(TableMetadata table) {
        if (table.columns().stream().noneMatch(ColumnMetadata::isMasked)
                && table.droppedColumns.values().stream().noneMatch(dropped -> dropped.column.isMasked())) {
            return table;
        }
        TableMetadata.Builder builder = table.unbuild()
                .droppedColumns(Maps.transformValues(
                        table.droppedColumns,
                        dropped -> new DroppedColumn(dropped.column.withNewMask(null), dropped.droppedTime)));
        table.columns().stream()
                .filter(ColumnMetadata::isMasked)
                .forEach(column -> builder.alterColumnMask(column.name, null));
        return builder.build();
    }
}
