package io.schemafence.acceptance.manager;

import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;

/** Reads a plugin's inventory of SSTables. */
final class Inventories {
    private Inventories() {}

    /** Waits until {@code node} has recorded that a table has writes which only its commit log holds. */
    static void awaitUnflushedRecord(TestCluster cluster, CassandraNode node, String keyspace, String table) {
        String tableId = cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        keyspace,
                        table)
                .all()
                .get(0)
                .getUuid(0)
                .toString();
        Polling.waitUntil(
                "the unflushed writes of " + table + " are recorded",
                () -> Unchecked.call(() -> hasUnflushedRecord(node, tableId)));
    }

    private static boolean hasUnflushedRecord(CassandraNode node, String tableId) throws IOException {
        try (InputStream input =
                Files.newInputStream(node.getDataDirectory().resolve("schemafence-plugin/sstable-inventory"))) {
            for (InventoryChange change; (change = InventoryChange.parseDelimitedFrom(input)) != null; ) {
                if (change.getUnflushed() && change.getTableId().equals(tableId)) {
                    return true;
                }
            }
        } catch (InvalidProtocolBufferException e) {
            // The plugin is writing the last record.
        }
        return false;
    }
}
