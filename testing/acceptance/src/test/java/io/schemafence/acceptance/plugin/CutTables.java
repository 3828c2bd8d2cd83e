package io.schemafence.acceptance.plugin;

import com.datastax.oss.driver.api.core.cql.Row;
import com.google.protobuf.ByteString;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.TableId;
import java.util.UUID;
import java.util.stream.IntStream;

/** Creates and fills the tables of {@link CutIT}. A table is {@code keyspace.name}. */
record CutTables(TestCluster cluster) {
    static final int ROW_BYTES = 10_000;

    ByteString createTable(String table, int rowCount) {
        return createTable(table, rowCount, "");
    }

    /** Such a table can have no base. */
    ByteString createCompactTable(String table, int rowCount) {
        return createTable(table, rowCount, " WITH COMPACT STORAGE");
    }

    private ByteString createTable(String table, int rowCount, String options) {
        cluster.executeDdl(
                "CREATE TABLE " + table + " (bucket int, id int, payload text, PRIMARY KEY (bucket, id))" + options);
        insertRows(table, 0, rowCount);
        return toBytes(readId(table));
    }

    void createView(String table) {
        cluster.executeDdl("CREATE MATERIALIZED VIEW " + table + "_view AS SELECT bucket, id FROM " + table
                + " WHERE bucket IS NOT NULL AND id IS NOT NULL PRIMARY KEY (id, bucket)");
    }

    void insertRows(String table, int firstId, int endId) {
        IntStream.range(firstId, endId)
                .forEach(id -> cluster.executeCql(
                        "INSERT INTO " + table + " (bucket, id, payload) VALUES (?, ?, ?)",
                        id % 20,
                        id,
                        "x".repeat(ROW_BYTES)));
    }

    UUID readId(String table) {
        String kind = table.endsWith("_view") ? "view" : "table";
        Row row = cluster.executeCql(
                        "SELECT id FROM system_schema." + kind + "s WHERE keyspace_name = ? AND " + kind + "_name = ?",
                        (Object[]) table.split("\\.", 2))
                .one();
        return row.getUuid(0);
    }

    static ByteString toBytes(UUID tableId) {
        return new TableId(tableId).toBytes();
    }
}
