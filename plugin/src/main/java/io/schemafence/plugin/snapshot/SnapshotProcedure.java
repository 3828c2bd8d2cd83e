package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.metadata.DecidedMetadata;
import io.schemafence.plugin.node.NodeStateReader;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Pins every selected table, and then reads the node's epoch. */
final class SnapshotProcedure {
    private static final Duration DROP_TIMEOUT = Duration.ofMinutes(2);

    private final CaptureWorkers workers;
    private final SchemaConverter converter;

    SnapshotProcedure(CaptureWorkers workers, SchemaConverter converter) {
        this.workers = workers;
        this.converter = converter;
    }

    PinnedSnapshot.Builder pinTables(Snapshot snapshot) {
        boolean wasReady = NodeStateReader.isReady();
        ClusterMetadata start = ClusterMetadata.current();
        CreateSnapshotRequest request = snapshot.getRequest();
        TableSelection selection = new TableSelection(request.getIncludesList(), request.getExcludesList());
        long dropEpoch = workers.pinTables(snapshot, selectTables(start, selection)).stream()
                .mapToLong(SnapshotProcedure::resolveDropEpoch)
                .max()
                .orElse(Long.MIN_VALUE);
        PinnedSnapshot.Builder result = PinnedSnapshot.newBuilder()
                .setStartEpoch(start.epoch.getEpoch())
                .setEpoch(Math.max(dropEpoch, ClusterMetadata.current().epoch.getEpoch()))
                .setReady(wasReady && NodeStateReader.isReady())
                .addAllHandles(snapshot.getHandles());
        for (Snapshot.PinnedDefinition pinned : snapshot.getDefinitions()) {
            TableDefinition definition = converter.convertTable(pinned.table());
            result.addTableIds(definition.getId());
            if (!definition.getFillingRestoreId().isEmpty()) {
                result.addFillingTablesBuilder()
                        .setTableId(definition.getId())
                        .setRestoreId(definition.getFillingRestoreId());
            }
        }
        return result;
    }

    static List<TableMetadata> selectTables(ClusterMetadata metadata, TableSelection selection) {
        List<TableMetadata> tables = new ArrayList<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            if (keyspace.params.replication.isMeta() || keyspace.params.replication.isLocal()) {
                continue;
            }
            for (TableMetadata table : keyspace.tablesAndViews()) {
                if (keyspace.name.equals(SchemaConstants.AUTH_KEYSPACE_NAME)
                        || selection.matches(keyspace.name, table.name)) {
                    tables.add(table);
                }
            }
        }
        return tables;
    }

    /** Returns an epoch that lacks the table. A node removes a table's store before it publishes the epoch of the drop. */
    private static long resolveDropEpoch(TableId tableId) {
        long startNanos = System.nanoTime();
        ClusterMetadata metadata = ClusterMetadata.current();
        while (metadata.schema.getTableMetadata(tableId) != null) {
            metadata = DecidedMetadata.resolveEpoch(
                    metadata.epoch.getEpoch() + 1, DROP_TIMEOUT.minusNanos(System.nanoTime() - startNanos), next -> {});
        }
        return metadata.epoch.getEpoch();
    }
}
