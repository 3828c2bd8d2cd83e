package io.schemafence.acceptance.restoredata;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.NodeSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes and reads rows through the driver. */
final class TableRows {
    private TableRows() {}

    static String createKeyspace(String name, int replicationFactor) {
        return "CREATE KEYSPACE " + name
                + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': " + replicationFactor
                + "}";
    }

    /** Inserts incompressible values into a table with the columns {@code k int} and {@code v blob}. */
    static void insertBlobs(TestCluster cluster, String table, int firstKey, int rowCount, int valueBytes) {
        Random random = new Random(firstKey);
        for (List<Integer> keys : Lists.partition(
                IntStream.range(firstKey, firstKey + rowCount).boxed().toList(), 16)) {
            List<CompletableFuture<?>> writes = new ArrayList<>();
            for (int key : keys) {
                byte[] value = new byte[valueBytes];
                random.nextBytes(value);
                SimpleStatement insert = SimpleStatement.newInstance(
                        "INSERT INTO " + table + " (k, v) VALUES (?, ?)", key, ByteBuffer.wrap(value));
                writes.add(cluster.getSession()
                        .executeAsync(insert.setConsistencyLevel(ConsistencyLevel.ALL))
                        .toCompletableFuture());
            }
            writes.forEach(CompletableFuture::join);
        }
    }

    /** Returns the reconciled rows of all replicas. */
    static List<String> readRows(TestCluster cluster, String query) {
        return formatRows(cluster.getSession()
                .execute(SimpleStatement.newInstance(query)
                        .setConsistencyLevel(ConsistencyLevel.ALL)
                        .setPageSize(100)));
    }

    /** Returns the bytes of each row as text, with long values replaced by their hash. */
    static List<String> formatRows(ResultSet rows) {
        return rows.map(row -> IntStream.range(0, row.size())
                        .mapToObj(index -> formatValue(row.getBytesUnsafe(index)))
                        .collect(Collectors.joining(" ")))
                .all();
    }

    /** Makes nodes tolerate a loaded machine. */
    static void extendTimeouts(NodeSettings.Builder node) {
        node.putYaml("native_transport_timeout", "100s");
        for (String kind : List.of("read_", "range_", "write_", "counter_write_", "")) {
            node.putYaml(kind + "request_timeout", "100s");
        }
    }

    private static String formatValue(ByteBuffer value) {
        if (value == null) {
            return "null";
        }
        byte[] bytes = ByteString.copyFrom(value.duplicate()).toByteArray();
        return bytes.length > 32
                ? Hashing.sha256().hashBytes(bytes).toString()
                : HexFormat.of().formatHex(bytes);
    }
}
