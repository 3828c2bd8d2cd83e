package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.TestCluster;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One table of incompressible rows whose values follow from their IDs. */
public final class Orders {
    public static final int ROW_SIZE = 20_000;

    private Orders() {}

    public static void createTable(TestCluster cluster) {
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY, payload blob) WITH compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
    }

    public static void writeRows(TestCluster cluster, int firstId, int endId) {
        IntStream.range(firstId, endId)
                .forEach(id -> cluster.executeCql(
                        "INSERT INTO shop.orders (id, payload) VALUES (?, ?)", id, createPayload(id)));
        cluster.getRunningNodes().forEach(node -> node.flushTables("shop"));
    }

    public static String takeBackup(TestCluster cluster) {
        return cluster.runJson("backup").path("id").asText();
    }

    public static void checkRows(TestCluster cluster, String table, int rowCount) {
        Map<Integer, ByteBuffer> rows = new HashMap<>();
        cluster.executeCql("SELECT id, payload FROM " + table)
                .forEach(row -> rows.put(row.getInt(0), row.getByteBuffer(1)));
        assertThat(rows)
                .isEqualTo(IntStream.range(0, rowCount)
                        .boxed()
                        .collect(Collectors.toMap(id -> id, Orders::createPayload)));
    }

    static ByteBuffer createPayload(int id) {
        byte[] payload = new byte[ROW_SIZE];
        new Random(id).nextBytes(payload);
        return ByteBuffer.wrap(payload);
    }
}
