package io.schemafence.acceptance.plugin;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Restores tables that have the key {@code id int} into new keyspaces of their own cluster. */
final class RestoredKeys {
    private static final AtomicInteger COPY_COUNT = new AtomicInteger();

    private RestoredKeys() {}

    static String describeKeyspace(String keyspace, int replicationFactor) {
        return "CREATE KEYSPACE " + keyspace
                + " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': " + replicationFactor
                + "}";
    }

    /** Returns the name of the new keyspace. */
    static String restoreKeyspace(TestCluster cluster, JsonNode backup, String keyspace) {
        String copy = keyspace + "_copy" + COPY_COUNT.incrementAndGet();
        cluster.runJson(
                "restore", backup.get("id").asText(), "--include", keyspace + ".*", "--rename", keyspace + "=" + copy);
        return copy;
    }

    static List<Integer> readKeys(TestCluster cluster, String table) {
        return cluster.executeCql("SELECT id FROM " + table)
                .map(row -> row.getInt(0))
                .all();
    }
}
