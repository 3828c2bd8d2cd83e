package io.schemafence.acceptance.schema;

import static io.schemafence.acceptance.schema.KeyspaceContents.readContents;
import static io.schemafence.acceptance.schema.Refusals.assertRefused;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.acceptance.continuous.LogReplay;
import io.schemafence.protocol.id.TableId;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.Polling;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Changes schemas before, between and after the snapshots and the barrier of one backup, and restores it into another
 * cluster. Nodes 1 and 2 hold the data. A node's snapshot waits for its agent to be started, and the barrier waits for
 * the snapshot of node 3, which holds none.
 *
 * <p>The system properties {@code schemafence.history.count} and {@code schemafence.history.firstSeed} select the
 * random histories. The next {@code schemafence.history.continuousCount} seeds run with continuous backup on.
 */
class SchemaHistoryIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final int HISTORY_COUNT = Integer.getInteger("schemafence.history.count", 4);
    private static final int CONTINUOUS_COUNT = Integer.getInteger("schemafence.history.continuousCount", 3);
    private static final int FIRST_SEED = Integer.getInteger("schemafence.history.firstSeed", 1);
    private static final String HEAP = (512 + 5 * (HISTORY_COUNT + CONTINUOUS_COUNT)) + "m";
    private static final String REPLICATION = "{'class': 'NetworkTopologyStrategy', 'datacenter1': 2}";
    /** What the source answered at the barrier. */
    private static final Map<SchemaHistory, KeyspaceContents> RECORDS = new LinkedHashMap<>();
    /** For each continuous history's keyspace, the log records that follow bases from before its schema changes. */
    private static final Map<String, Long> LOG_RECORD_COUNTS = new LinkedHashMap<>();

    private static TestCluster target;
    private static String backupWithDropsId;
    private static String backupWithTruncationId;

    @BeforeAll
    static void backUpAndRestore() {
        URI repository = FIXTURE.createDirectory().toUri();
        CompletableFuture<TestCluster> targetStart = FIXTURE.startClusterAsync(
                settings -> settings.nodeCount(1).repository(repository).configureNodes(node -> node.heap(HEAP)));
        String backupId;
        String continuousBackupId;
        try (TestCluster source = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .repository(repository)
                .putConfig("backup.unreachable_node_timeout", "1h")
                .putConfig("backup.deadline", "2h")
                .configureEachNode((number, node) -> node.heap(HEAP)
                        .skipSchemaFlushes()
                        .putYaml("auto_snapshot", false)
                        .putYaml("request_timeout", "30s")
                        .datacenter(number == 3 ? "datacenter2" : "datacenter1")))) {
            createFixedTables(source);
            backupWithDropsId = backUpWhileDropping(source);
            backupWithTruncationId = backUpWhileTruncating(source);
            backupId = runHistories(source, createHistories(source, FIRST_SEED, HISTORY_COUNT));
            continuousBackupId = runContinuousHistories(source);
        }
        target = targetStart.join();
        target.runJson("restore", backupId, "--replication", "datacenter1=1");
        List<String> arguments =
                new ArrayList<>(List.of("restore", continuousBackupId, "--replication", "datacenter1=1"));
        LOG_RECORD_COUNTS.keySet().forEach(keyspace -> arguments.addAll(List.of("--include", keyspace + ".*")));
        target.runJson(arguments.toArray(String[]::new));
    }

    @Test
    void randomHistoriesRestoreAsAtTheBarrierAlsoAfterRestartAndCompaction() {
        assertThat(RECORDS.values()).anyMatch(record -> !record.rows().isEmpty());
        assertHistoriesMatchRecords();

        target.getNode(1).kill();
        target.start();
        target.awaitConnectivity();
        RECORDS.keySet().forEach(history -> target.getNode(1).compactTables(history.getKeyspace()));

        assertHistoriesMatchRecords();
    }

    @Test
    void mostContinuousHistoriesRestoreFromTheLog() {
        long historyCount =
                LOG_RECORD_COUNTS.values().stream().filter(count -> count > 0).count();

        System.out.println("histories that use the log: " + historyCount + " of " + CONTINUOUS_COUNT);
        assertThat(2 * historyCount)
                .as("records by keyspace: %s", LOG_RECORD_COUNTS)
                .isGreaterThan(CONTINUOUS_COUNT);
    }

    @Test
    void keyspaceDroppedDuringTheBackupIsAbsentUnlessRequested() {
        assertThat(target.executeCql("SELECT * FROM system_schema.keyspaces WHERE keyspace_name = 'removed'")
                        .all())
                .isEmpty();
        assertRefused(target.runCli("restore", backupWithDropsId, "--include", "removed.*"), "--dropped");

        target.runJson(
                "restore", backupWithDropsId, "--include", "removed.*", "--dropped", "--replication", "datacenter1=1");

        assertThat(target.executeCql("SELECT toJson(points) FROM removed.routes")
                        .one()
                        .getString(0))
                .isEqualTo("[{\"x\": 1}]");
    }

    @Test
    void tableCreatedAgainDuringTheBackupGetsNoneOfItsPredecessorsRows() {
        target.runJson(
                "restore",
                backupWithDropsId,
                "--include",
                "fixed.recreated",
                "--rename",
                "fixed.recreated=fixed.successor");
        assertThat(target.executeCql("SELECT * FROM fixed.successor").all()).isEmpty();

        target.runJson(
                "restore",
                backupWithDropsId,
                "--include",
                "fixed.recreated",
                "--dropped",
                "--rename",
                "fixed.recreated=fixed.predecessor");

        assertThat(target.executeCql("SELECT value FROM fixed.predecessor")
                        .one()
                        .getInt(0))
                .isEqualTo(7);
    }

    @Test
    void truncationBetweenTwoSnapshotsBringsNoRowBack() {
        target.runJson(
                "restore",
                backupWithTruncationId,
                "--include",
                "fixed.truncated",
                "--rename",
                "fixed.truncated=fixed.copy");

        assertThat(target.executeCql("SELECT id FROM fixed.copy")
                        .map(row -> row.getInt(0))
                        .all())
                .containsExactly(2);
    }

    private static List<SchemaHistory> createHistories(TestCluster source, int firstSeed, int count) {
        return IntStream.range(firstSeed, firstSeed + count)
                .mapToObj(seed -> new SchemaHistory(source, seed, REPLICATION))
                .toList();
    }

    /** All but the first change of each history, with their writes, follow the bases of its tables. */
    private static String runContinuousHistories(TestCluster source) {
        List<SchemaHistory> histories = createHistories(source, FIRST_SEED + HISTORY_COUNT, CONTINUOUS_COUNT);
        histories.forEach(history -> history.advanceHistory(1, false));
        source.getManager(1).putConfig(ClusterSettings.CONTINUOUS_KEY, true);
        source.getManager(1).kill();
        source.start();
        ContinuousBackups.awaitBases(source);
        Set<?> initialGenerations = LogReplay.readReplays(source, ContinuousBackups.takeBackup(source)).stream()
                .map(replay -> replay.base().getGeneration())
                .collect(toSet());
        Map<TableId, String> keyspacesByTableId = new HashMap<>();
        source.executeCql("SELECT id, keyspace_name FROM system_schema.tables")
                .forEach(row -> keyspacesByTableId.put(new TableId(row.getUuid(0)), row.getString(1)));

        String backupId = runHistories(source, histories);

        histories.forEach(history -> LOG_RECORD_COUNTS.put(history.getKeyspace(), 0L));
        LogReplay.readReplays(source, backupId).stream()
                .filter(replay -> initialGenerations.contains(replay.base().getGeneration()))
                .forEach(replay -> LOG_RECORD_COUNTS.computeIfPresent(
                        keyspacesByTableId.get(replay.tableId()), (keyspace, count) -> count + replay.recordCount()));
        return backupId;
    }

    /** Returns the ID of the backup. */
    private static String runHistories(TestCluster source, List<SchemaHistory> histories) {
        histories.forEach(history -> history.advanceHistory(5, false));
        source.getAgent(2).kill();
        source.getAgent(3).kill();
        String backupId = source.runJson("backup", "--detach").get("id").asText();
        awaitSnapshot(source, backupId, 1);

        histories.forEach(history -> history.advanceHistory(2, true));

        source.getAgent(2).start();
        awaitSnapshot(source, backupId, 2);

        histories.forEach(history -> history.advanceHistory(2, true));

        awaitViewBuilds(source);
        histories.forEach(history -> RECORDS.put(history, readContents(source, history.getKeyspace())));
        finishBackup(source, backupId);

        histories.forEach(history -> history.advanceHistory(1, false));
        return backupId;
    }

    private static String backUpWhileTruncating(TestCluster source) {
        source.getAgent(2).kill();
        String backupId = source.runJson("backup", "--detach").get("id").asText();
        awaitSnapshot(source, backupId, 1);
        source.executeDdl("TRUNCATE fixed.truncated");
        source.executeCql("INSERT INTO fixed.truncated (id) VALUES (2)");
        finishBackup(source, backupId);
        return backupId;
    }

    private static String backUpWhileDropping(TestCluster source) {
        source.getAgent(3).kill();
        String backupId = source.runJson("backup", "--detach").get("id").asText();
        awaitSnapshot(source, backupId, 1);
        awaitSnapshot(source, backupId, 2);
        source.executeDdl(
                "DROP KEYSPACE removed",
                "DROP TABLE fixed.recreated",
                "CREATE TABLE fixed.recreated (id int PRIMARY KEY, value float)");
        finishBackup(source, backupId);
        return backupId;
    }

    private static void finishBackup(TestCluster source, String backupId) {
        source.start();
        Polling.waitUntil(
                "the backup ends",
                () -> !showBackup(source, backupId).get("status").asText().equals("running"));
        JsonNode backup = showBackup(source, backupId);
        assertThat(backup.get("status").asText()).as(backup.toPrettyString()).isEqualTo("restorable");
    }

    private static void createFixedTables(TestCluster source) {
        source.executeDdl(
                "CREATE KEYSPACE fixed WITH replication = " + REPLICATION,
                "CREATE TABLE fixed.recreated (id int PRIMARY KEY, value int)",
                "CREATE TABLE fixed.truncated (id int PRIMARY KEY)",
                "CREATE KEYSPACE removed WITH replication = " + REPLICATION,
                "CREATE TYPE removed.point (x int)",
                "CREATE TABLE removed.routes (id int PRIMARY KEY, points list<frozen<point>>)");
        source.executeCql("INSERT INTO fixed.recreated (id, value) VALUES (1, 7)");
        source.executeCql("INSERT INTO fixed.truncated (id) VALUES (1)");
        source.executeCql("INSERT INTO removed.routes (id, points) VALUES (1, [{x: 1}])");
    }

    private static void awaitSnapshot(TestCluster source, String backupId, int nodeNumber) {
        Polling.waitUntil(
                "node " + nodeNumber + " has taken its snapshot",
                () -> Streams.stream(showBackup(source, backupId).path("nodes"))
                        .anyMatch(node -> node.get("address")
                                        .asText()
                                        .equals(source.getNode(nodeNumber).getAddress())
                                && node.get("state").asText().startsWith("upload")));
    }

    private static void awaitViewBuilds(TestCluster source) {
        int viewCount = source.executeCql("SELECT view_name FROM system_schema.views")
                .all()
                .size();
        for (int nodeNumber : List.of(1, 2)) {
            Polling.waitUntil(
                    "every view is built",
                    () -> source.executeOnNode(
                                            nodeNumber,
                                            ConsistencyLevel.ONE,
                                            "SELECT view_name FROM system.built_views")
                                    .all()
                                    .size()
                            >= viewCount);
        }
    }

    private static JsonNode showBackup(TestCluster source, String backupId) {
        return source.runCli("show", backupId, "--json").parseJson();
    }

    private static void assertHistoriesMatchRecords() {
        SoftAssertions.assertSoftly(softly -> RECORDS.forEach((history, record) -> {
            KeyspaceContents restored = readContents(target, history.getKeyspace());
            String description = history.getKeyspace() + " after\n" + history + "\n";
            softly.assertThat(Sets.symmetricDifference(restored.schema(), record.schema()))
                    .as("Schema differences of %s", description)
                    .isEmpty();
            softly.assertThat(Sets.difference(restored.rows(), record.rows()))
                    .as("Unexpected rows of %s", description)
                    .isEmpty();
            softly.assertThat(Sets.difference(record.rows(), restored.rows()).stream()
                            .filter(not(SchemaHistory::isConcurrentRow)))
                    .as("Missing rows of %s", description)
                    .isEmpty();
        }));
    }
}
