package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Takes backups while nodes have removed the store of a dropped table, and apply no further epoch. */
class SlowDropIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String STALL = "io.schemafence.testkit:type=RequestStall";
    private static final int ROW_COUNT = 20;

    /** A backup may leave out a node that is late. */
    private static final int MAX_BACKUP_COUNT = 20;

    private static TestCluster cluster;

    private final List<CassandraNode> stalledNodes = new ArrayList<>();

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3).cmsCount(3));
        cluster.getNodes().forEach(node -> node.getJmx().createMBean(STALL, "io.schemafence.testnode.RequestStall"));
    }

    @AfterEach
    void endStalls() {
        stalledNodes.forEach(node -> node.getJmx().invoke(STALL, "endRead"));
        stalledNodes.clear();
        cluster.awaitSchemaAgreement();
    }

    /** A Paxos read from the first node would wait until a second member has applied that node's epoch. */
    @Test
    void backupEndsWhileAMajorityOfTheCmsIsApplyingADrop() {
        long stalledEpoch = startStalledDrop("majority", List.of(cluster.getNode(2), cluster.getNode(3)));

        assertThat(captureSchema(1, IndexedSchema.EMPTY, 0).getBarrierEpoch()).isEqualTo(stalledEpoch + 1);
        assertThat(backUpAndRestore("majority", stalledEpoch)).hasSize(ROW_COUNT);
    }

    @Test
    void stalledNodeCapturesWhatOthersHaveApplied() {
        IndexedSchema initial = IndexedSchema.EMPTY.applyDifference(
                captureSchema(3, IndexedSchema.EMPTY, 0).getSchemaDifference());
        long stalledEpoch = startStalledDrop("behind", List.of(cluster.getNode(3)));
        executeOnFirstNode(
                RestoredKeys.describeKeyspace("added", 2),
                "CREATE TYPE added.address (street text)",
                "CREATE TABLE added.people (id int PRIMARY KEY, name text, home frozen<address>)",
                "CREATE INDEX ON added.people (name) USING 'sai'",
                "ALTER TYPE added.address ADD city text",
                "ALTER TABLE added.people DROP home",
                RestoredKeys.describeKeyspace("removed", 1),
                "CREATE TABLE removed.items (id int PRIMARY KEY)",
                "DROP KEYSPACE removed",
                "CREATE TABLE behind.obsolete (name text PRIMARY KEY)");
        cluster.getNode(1).runNodetool("cms", "snapshot").requireSuccess();
        executeOnFirstNode("ALTER TABLE behind.items WITH comment = 'last'");

        CaptureSchemaResponse applied = captureSchema(1, IndexedSchema.EMPTY, stalledEpoch);
        CaptureSchemaResponse derived = captureSchema(3, initial, stalledEpoch);

        IndexedSchema schema = initial.applyDifference(derived.getSchemaDifference());
        assertThat(schema.toSchema()).isEqualTo(applied.getSchemaDifference().getSchema());
        assertThat(schema.streamTables().map(TableDefinition::getKeyspace))
                .contains("added")
                .doesNotContain("removed");
        assertThat(derived.getBarrierEpoch()).isEqualTo(cluster.getNode(1).getEpoch());
        assertThat(derived.getPlacementHistory().getComplete()).isTrue();
        assertThat(derived.getPlacementHistory().getPlacementsList())
                .flatMap(placement -> placement.getKeyspacesList())
                .contains("added", "removed");
        // A node other than the one that gave the known schema sends no table again.
        assertThat(captureSchema(1, schema, 0).getSchemaDifference().getBucketIndexesList())
                .isEmpty();
        assertThat(backUpAndRestore("behind", stalledEpoch)).hasSize(ROW_COUNT);
    }

    @Test
    void stalledNodeDoesNotReturnTheRowsOfATableWhoseIdWasUsedAgain() {
        long stalledEpoch = reuseTableIdWithoutThirdNode("reused");

        assertThat(backUpAndRestore("reused", stalledEpoch)).containsExactly(-1);
    }

    /** The other nodes restart after the creation, so they know only that the table has changed. */
    @Test
    void stalledNodeDoesNotCountForATableWhoseCreationNoCapturingNodeHasSeen() {
        long stalledEpoch = reuseTableIdWithoutThirdNode("unseen");
        for (CassandraNode node : List.of(cluster.getNode(1), cluster.getNode(2))) {
            node.stop();
            node.start();
            node.getJmx().createMBean(STALL, "io.schemafence.testnode.RequestStall");
        }
        cluster.awaitConnectivity();
        // Until a restarted node has checked its disk, it does not count toward a quorum.
        for (CassandraNode node : List.of(cluster.getNode(1), cluster.getNode(2))) {
            PluginProbe probe = new PluginProbe(node);
            Polling.waitUntil(
                    "node " + node.getAddress() + " has checked its disk",
                    () -> !probe.awaitReady().getDataGaps().getChecking());
        }

        // --require-all-replicas would refuse the backup, because node 3 does not count for the table.
        JsonNode backup = cluster.runJson("backup", "--include", "unseen.*");
        for (int count = 1;
                count < MAX_BACKUP_COUNT && !backup.get("missing_nodes").isEmpty();
                count++) {
            backup = cluster.runJson("backup", "--include", "unseen.*");
        }

        assertThat(cluster.getNode(3).getEpoch()).isEqualTo(stalledEpoch);
        assertThat(backup.get("missing_nodes")).isEmpty();
        endStalls();
        assertThat(RestoredKeys.readKeys(cluster, RestoredKeys.restoreKeyspace(cluster, backup, "unseen") + ".items"))
                .containsExactly(-1);
    }

    @Test
    void backupHoldsTheOtherTablesWhileAKeyspaceIsHalfDropped() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("half", 3),
                "CREATE TABLE half.first (id int PRIMARY KEY)",
                "CREATE TABLE half.obsolete (id int PRIMARY KEY)",
                "CREATE TABLE half.last (id int PRIMARY KEY)");
        createTables("kept");
        cluster.runJson("backup");
        long stalledEpoch = startStalledStatement("half", List.of(cluster.getNode(3)), "DROP KEYSPACE half");

        assertThat(backUpAndRestore("kept", stalledEpoch)).hasSize(ROW_COUNT);
    }

    /** Returns the epoch at which node 3 is stalled. The new table has only the key -1. */
    private long reuseTableIdWithoutThirdNode(String keyspace) {
        long stalledEpoch = startStalledDrop(keyspace, List.of(cluster.getNode(3)));
        UUID tableId = cluster.executeOnNode(
                        1,
                        ConsistencyLevel.ONE,
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = '" + keyspace
                                + "' AND table_name = 'items'")
                .one()
                .getUuid(0);
        executeOnFirstNode(
                "DROP TABLE " + keyspace + ".items",
                "CREATE TABLE " + keyspace + ".items (id int PRIMARY KEY) WITH id = " + tableId);
        Polling.waitUntil("node 2 has the new table", () -> cluster.getNode(2).getEpoch() == stalledEpoch + 3);
        cluster.executeOnNode(1, ConsistencyLevel.QUORUM, "INSERT INTO " + keyspace + ".items (id) VALUES (-1)");
        return stalledEpoch;
    }

    /** Returns the epoch before the drop. A drop waits for the table's open reads after it has removed the store. */
    private long startStalledDrop(String keyspace, List<CassandraNode> nodes) {
        createTables(keyspace);
        return startStalledStatement(keyspace, nodes, "DROP TABLE " + keyspace + ".obsolete");
    }

    private static void createTables(String keyspace) {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace(keyspace, 3),
                "CREATE TABLE " + keyspace + ".items (id int PRIMARY KEY)",
                "CREATE TABLE " + keyspace + ".obsolete (id int PRIMARY KEY)");
        IntStream.range(0, ROW_COUNT)
                .forEach(id -> cluster.executeCql("INSERT INTO " + keyspace + ".items (id) VALUES (?)", id));
    }

    private long startStalledStatement(String keyspace, List<CassandraNode> nodes, String statement) {
        long epoch = cluster.getNode(1).getEpoch();
        for (CassandraNode node : nodes) {
            node.getJmx().invoke(STALL, "startRead", keyspace, "obsolete");
            stalledNodes.add(node);
        }
        executeOnFirstNode(statement);
        for (CassandraNode node : nodes) {
            Polling.waitUntil("node " + node.getAddress() + " has removed the store", () -> {
                try (PluginProbe.OpenSnapshot snapshot = new PluginProbe(node).openSnapshot(keyspace + ".obsolete")) {
                    return snapshot.pinned().getDroppedTableIdsCount() > 0;
                }
            });
        }
        return epoch;
    }

    /** Returns the restored keys of the table {@code items}. */
    private List<Integer> backUpAndRestore(String keyspace, long stalledEpoch) {
        JsonNode backup = cluster.runJson("backup", "--require-all-replicas");

        assertThat(stalledNodes).allMatch(node -> node.getEpoch() == stalledEpoch);
        assertThat(backup.get("status").asText()).isEqualTo("restorable");
        assertThat(backup.get("coverage").asText()).isEqualTo("all");
        assertThat(backup.get("schema_epoch").asLong())
                .isEqualTo(cluster.getNode(1).getEpoch());
        endStalls();
        return RestoredKeys.readKeys(cluster, RestoredKeys.restoreKeyspace(cluster, backup, keyspace) + ".items");
    }

    private static CaptureSchemaResponse captureSchema(int nodeNumber, IndexedSchema known, long historyStartEpoch) {
        return new PluginClient(cluster.getNode(nodeNumber).getPluginSocket())
                .call(
                        PluginMethods.CAPTURE_SCHEMA,
                        CaptureSchemaRequest.newBuilder()
                                .setRunBarrier(true)
                                .setKnownBucketDigests(known.getBucketDigests())
                                .setPlacementHistoryFromEpoch(historyStartEpoch)
                                .build());
    }

    private static void executeOnFirstNode(String... statements) {
        for (String statement : statements) {
            cluster.executeOnNode(1, ConsistencyLevel.ONE, statement);
        }
    }
}
