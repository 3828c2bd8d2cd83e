package io.schemafence.plugin.ddl;

import io.schemafence.protocol.format.WriteBlock;
import java.util.List;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;

/**
 * The rows of a {@link WriteBlock} that only this node's {@code system_schema.triggers} has. Cassandra stores a log entry
 * before it updates that table, and does not repeat the deletions after a crash. Such a row blocks no write, but drivers
 * list it, and {@code DROP TRIGGER} cannot remove it.
 */
public final class StaleWriteBlocks {
    private StaleWriteBlocks() {}

    /** Deletes each row with its own timestamp, so a block that is created again stays. */
    public static void deleteRows() {
        List<UntypedResultSet.Row> blocks = QueryProcessor.executeOnceInternal(
                        "SELECT keyspace_name, table_name, trigger_name, options, writetime(options) AS micros FROM system_schema.triggers")
                .stream()
                .filter(row -> row.has("options")
                        && row.getFrozenMap("options", UTF8Type.instance, UTF8Type.instance)
                                .containsValue(WriteBlock.TRIGGER_CLASS))
                .toList();
        if (blocks.isEmpty()) {
            return;
        }
        // Cassandra writes the row of a new trigger before it publishes the trigger's epoch.
        ClusterMetadata metadata = ClusterMetadataService.instance().log().waitForHighestConsecutive();
        for (UntypedResultSet.Row row : blocks) {
            String keyspaceName = row.getString("keyspace_name");
            String tableName = row.getString("table_name");
            String triggerName = row.getString("trigger_name");
            TableMetadata table = metadata.schema.getTableMetadata(keyspaceName, tableName);
            if (table == null || table.triggers.get(triggerName).isEmpty()) {
                QueryProcessor.executeOnceInternal(
                        "DELETE FROM system_schema.triggers USING TIMESTAMP ? WHERE keyspace_name = ? AND table_name = ? AND trigger_name = ?",
                        row.getLong("micros"),
                        keyspaceName,
                        tableName,
                        triggerName);
            }
        }
    }
}
