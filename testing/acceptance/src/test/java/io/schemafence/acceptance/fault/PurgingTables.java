package io.schemafence.acceptance.fault;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The tables and writes of {@link TableKindsCampaignIT}. Every deletion reaches all replicas, and a write that is older than a
 * deletion follows its purge on all of them. So no row is superseded on only some replicas, and a restore must equal its source.
 */
final class PurgingTables {
    static final String SINGLE = "single";
    static final String PAIRED = "paired";
    static final List<String> KEYSPACES = List.of(SINGLE, PAIRED);
    static final List<String> NAMES = List.of("counters", "viewed", "expiring", "plain");

    private static final int KEY_COUNT = 200;
    private static final int WRITE_COUNT = 20;
    private static final Duration PURGEABLE_AGE = Duration.ofDays(11);

    private final TestCluster cluster;
    private final Random random;
    private final List<Tombstone> tombstones = new ArrayList<>();
    private int nextKey = KEY_COUNT;
    private boolean hasViews;

    private record Tombstone(String keyspace, String name, int key) {}

    PurgingTables(TestCluster cluster, Random random) {
        this.cluster = cluster;
        this.random = random;
        for (String keyspace : KEYSPACES) {
            // A read must leave the replicas' differences to the repair.
            String options = ", PRIMARY KEY (id, line)) WITH read_repair = 'NONE'";
            cluster.executeDdl(
                    "CREATE KEYSPACE %s WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}"
                            .formatted(keyspace, keyspace.equals(SINGLE) ? 1 : 2),
                    "CREATE TABLE " + keyspace + ".counters (id int, line int, amount counter" + options,
                    "CREATE TABLE " + keyspace + ".plain (id int, line int, amount int" + options,
                    "CREATE TABLE " + keyspace + ".viewed (id int, line int, amount int" + options,
                    "CREATE TABLE " + keyspace + ".expiring (id int, line int, amount int" + options
                            + " AND gc_grace_seconds = 0 AND default_time_to_live = 86400");
        }
        toggleViews();
    }

    void toggleViews() {
        hasViews = !hasViews;
        for (String keyspace : KEYSPACES) {
            cluster.executeDdl((hasViews
                            ? "CREATE MATERIALIZED VIEW %1$s.by_line AS SELECT * FROM %1$s.viewed"
                                    + " WHERE id IS NOT NULL AND line IS NOT NULL PRIMARY KEY (line, id)"
                            : "DROP MATERIALIZED VIEW %s.by_line")
                    .formatted(keyspace));
        }
    }

    boolean hasViews() {
        return hasViews;
    }

    void writeRows() {
        for (String keyspace : KEYSPACES) {
            for (int index = 0; index < WRITE_COUNT; index++) {
                NAMES.forEach(name -> cluster.executeCql(renderWrite(keyspace, name, random.nextInt(KEY_COUNT), "")));
            }
        }
    }

    /** One node misses these writes. */
    void writeToOneReplica() {
        List<CassandraNode> nodes = cluster.getRunningNodes();
        int index = random.nextInt(nodes.size());
        int coordinatorNumber = cluster.getNodes().indexOf(nodes.get((index + 1) % nodes.size())) + 1;
        nodes.get(index).blockVerbs("MUTATION_REQ");
        for (int count = 0; count < WRITE_COUNT; count++) {
            for (String name : NAMES) {
                cluster.executeOnNode(
                        coordinatorNumber,
                        ConsistencyLevel.ONE,
                        renderWrite(PAIRED, name, random.nextInt(KEY_COUNT), ""));
            }
        }
        nodes.get(index).clearMessageFilters();
    }

    /** Writes tombstones and expired cells that the next compaction may purge. */
    void deleteRows() {
        String table = pickKeyspace() + "." + NAMES.get(1 + random.nextInt(NAMES.size() - 1));
        List<String> statements = List.of(
                "DELETE FROM %s WHERE id = %d",
                "DELETE FROM %s WHERE id = %d AND line > 0",
                "DELETE amount FROM %s WHERE id = %d AND line = 0",
                "INSERT INTO %s (id, line, amount) VALUES (%d, 1, 0) USING TTL 60");
        for (int index = 0; index < WRITE_COUNT; index++) {
            String statement = statements.get(random.nextInt(statements.size()));
            cluster.getSession()
                    .execute(SimpleStatement.newInstance(statement.formatted(table, random.nextInt(KEY_COUNT)))
                            .setNowInSeconds(Math.toIntExact(
                                    Instant.now().minus(PURGEABLE_AGE).getEpochSecond())));
        }
    }

    /** Deletes a cell of a new partition, for {@link #writeAfterPurge}. */
    void addTombstone() {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        // A read ignores a replica's purgeable tombstone, and a restore does not.
        Tombstone tombstone = new Tombstone(name.equals("expiring") ? SINGLE : pickKeyspace(), name, nextKey++);
        cluster.executeCql("DELETE amount FROM %s.%s WHERE id = %d AND line IN (0, 1, 2)"
                .formatted(tombstone.keyspace(), name, tombstone.key()));
        tombstones.add(tombstone);
    }

    /** Purges the tombstones of {@link #addTombstone}, and then writes what they would hide. */
    void writeAfterPurge() {
        for (Tombstone tombstone : tombstones) {
            for (CassandraNode node : cluster.getRunningNodes()) {
                node.flushTables(tombstone.keyspace(), tombstone.name());
                node.getJmx()
                        .invoke(
                                JmxClient.STORAGE_SERVICE,
                                "forceCompactionKeysIgnoringGcGrace",
                                tombstone.keyspace(),
                                tombstone.name(),
                                new String[] {Integer.toString(tombstone.key())});
            }
            cluster.executeCql(renderWrite(
                    tombstone.keyspace(),
                    tombstone.name(),
                    tombstone.key(),
                    tombstone.name().equals("counters") ? "" : "USING TIMESTAMP 1"));
        }
        tombstones.clear();
    }

    String pickKeyspace() {
        return KEYSPACES.get(random.nextInt(KEYSPACES.size()));
    }

    private String renderWrite(String keyspace, String name, int key, String using) {
        return "UPDATE %s.%s %s SET amount = %s%d WHERE id = %d AND line = %d"
                .formatted(
                        keyspace,
                        name,
                        using,
                        name.equals("counters") ? "amount + " : "",
                        random.nextInt(1000),
                        key,
                        random.nextInt(3));
    }
}
