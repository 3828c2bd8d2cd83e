package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.memtable.MemtableFlush;
import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.NodeStateReader;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Pins every selected table, and then reads the node's epoch. */
final class SnapshotProcedure {
    private static final Duration DROP_TIMEOUT = Duration.ofMinutes(2);

    private final SstablePinner sstables;
    private final SchemaConverter converter;

    SnapshotProcedure(SstablePinner sstables, SchemaConverter converter) {
        this.sstables = sstables;
        this.converter = converter;
    }

    PinnedSnapshot.Builder pinTables(Snapshot snapshot) {
        boolean wasReady = NodeStateReader.isReady();
        ClusterMetadata start = ClusterMetadata.current();
        List<TableId> droppedTables = new ArrayList<>();
        for (TableMetadata table : selectTables(start, snapshot.getRequest())) {
            if (!pinTable(snapshot, table)) {
                droppedTables.add(table.id);
            }
        }
        droppedTables.forEach(SnapshotProcedure::awaitDrop);
        PinnedSnapshot.Builder result = PinnedSnapshot.newBuilder()
                .setStartEpoch(start.epoch.getEpoch())
                .setEpoch(ClusterMetadata.current().epoch.getEpoch())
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

    private static List<TableMetadata> selectTables(ClusterMetadata metadata, CreateSnapshotRequest request) {
        TableSelection selection = new TableSelection(request.getIncludesList(), request.getExcludesList());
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

    /** Returns false if the table is being dropped, in which case a part of its data may already be gone. */
    private boolean pinTable(Snapshot snapshot, TableMetadata table) {
        List<Pin> pins = new ArrayList<>();
        try {
            ColumnFamilyStore store = ColumnFamilyStore.getIfExists(table.id);
            if (store == null) {
                return false;
            }
            MemtableFlush.flushTable(store);
            sstables.pinTable(store, pins);
            // Read after the pins, the definition describes every column that they hold.
            DistributedSchema schema = ClusterMetadata.current().schema;
            TableMetadata definition = schema.getTableMetadata(table.id);
            if (definition == null) {
                return false;
            }
            KeyspaceMetadata keyspace = schema.getKeyspaceMetadata(table.keyspace);
            if (!existsAfterRunningTruncation(keyspace, definition)) {
                return false;
            }
            snapshot.addTable(new Snapshot.PinnedDefinition(keyspace, definition), pins);
            return true;
        } catch (Exception | AssertionError e) {
            snapshot.checkActive();
            if (ColumnFamilyStore.getIfExists(table.id) == null) {
                return false;
            }
            String message = "Cannot snapshot table " + table + ": " + e;
            PluginThreads.logFailure(message, e);
            throw new PluginException(CallStatus.Code.INTERNAL, message, e);
        } finally {
            pins.forEach(Pin::release);
        }
    }

    /**
     * TRUNCATE discards SSTables and then saves its record, both under the base table's monitor. Waiting for that
     * monitor ensures that a snapshot which saw the discard ends only once the record can be read.
     */
    private static boolean existsAfterRunningTruncation(KeyspaceMetadata keyspace, TableMetadata table) {
        TableId baseTableId =
                keyspace.views.get(table.name).map(view -> view.baseTableId).orElse(table.id);
        ColumnFamilyStore baseStore = ColumnFamilyStore.getIfExists(baseTableId);
        if (baseStore == null) {
            return false;
        }
        synchronized (baseStore) {
            return ColumnFamilyStore.getIfExists(table.id) != null;
        }
    }

    /** A node removes a table's store before it publishes the epoch of the drop. */
    private static void awaitDrop(TableId tableId) {
        long startNanos = System.nanoTime();
        ClusterMetadata metadata = ClusterMetadata.current();
        while (metadata.schema.getTableMetadata(tableId) != null) {
            metadata = LogCatchUp.awaitEpoch(
                    metadata.epoch.getEpoch() + 1, DROP_TIMEOUT.minusNanos(System.nanoTime() - startNanos));
        }
    }
}
