package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.AnsweredTruncation;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Takes a backup while a TRUNCATE or a DROP has removed only a part of a table's rows. */
class TruncationIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String STALL = "io.schemafence.testkit:type=PostFlushStall";
    private static final int ROW_COUNT = 30;

    /** A backup that does not wait for the statement ends within this time. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(8);

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2).cmsCount(1));
        cluster.getNodes().forEach(node -> node.getJmx().createMBean(STALL, "io.schemafence.testnode.PostFlushStall"));
        cluster.runJson("backup");
    }

    @Test
    void secondTruncationThatOneNodeAppliesLateGivesNoMix() throws InterruptedException {
        cluster.executeDdl(RestoredKeys.describeKeyspace("twice", 1), "CREATE TABLE twice.items (id int PRIMARY KEY)");
        long startNanos = System.nanoTime();
        cluster.executeCql("TRUNCATE twice.items");
        insertRows("twice.items", 0);
        List<CassandraNode> stalled = List.of(cluster.getNode(2));
        startStalledTruncation("twice.items", stalled, rowCount -> rowCount > 0 && rowCount < ROW_COUNT);
        // Node 2 is now late by more than the time between the two statements.
        TimeUnit.NANOSECONDS.sleep(2 * (System.nanoTime() - startNanos));

        assertThat(backUpAndRestore("twice", stalled)).isEmpty();
    }

    @Test
    void nodesNameTheSameStatementAsTheCauseOfTheirRecords() {
        cluster.executeDdl(RestoredKeys.describeKeyspace("named", 1), "CREATE TABLE named.items (id int PRIMARY KEY)");
        cluster.executeCql("TRUNCATE named.items");
        String first = readNewestStatement(1);
        assertThat(readNewestStatement(2)).isEqualTo(first);

        cluster.executeCql("TRUNCATE named.items");

        assertThat(readNewestStatement(1)).isNotEqualTo(first).isEqualTo(readNewestStatement(2));
    }

    @Test
    void truncationThatHasDiscardedOnlyTheMemtablesGivesNoMix() {
        // A read between the two nodes' discards would otherwise repair the rows into a new memtable.
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("volatile_rows", 2) + " AND durable_writes = false",
                "CREATE TABLE volatile_rows.items (id int PRIMARY KEY) WITH allow_auto_snapshot = false AND read_repair = 'NONE'");
        insertRows("volatile_rows.items", 0);
        cluster.getNodes().forEach(node -> node.flushTables("volatile_rows"));
        insertRows("volatile_rows.items", ROW_COUNT);
        startStalledTruncation("volatile_rows.items", cluster.getNodes(), rowCount -> rowCount == ROW_COUNT);

        assertThat(backUpAndRestore("volatile_rows", cluster.getNodes())).isEmpty();
    }

    @Test
    void truncationThatIsFlushingAtTheRequestSparesLaterRows() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("spared", 2), "CREATE TABLE spared.items (id int PRIMARY KEY)");
        insertRows("spared.items", 0);
        startStalledTruncation("spared.items", cluster.getNodes(), rowCount -> rowCount == ROW_COUNT);
        String metric = "org.apache.cassandra.metrics:type=Table,keyspace=spared,scope=items,name=LiveSSTableCount";
        cluster.getNodes()
                .forEach(node -> Polling.waitUntil(
                        node + " has flushed",
                        () -> !node.getJmx().getAttribute(metric, "Value").equals(0)));
        insertRows("spared.items", ROW_COUNT);

        assertThat(backUpAndRestore("spared", cluster.getNodes()))
                .hasSize(ROW_COUNT)
                .isEqualTo(RestoredKeys.readKeys(cluster, "spared.items"));
    }

    @Test
    void truncationThatTimesOutLeavesWhatTheClusterReturns() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("failed", 1), "CREATE TABLE failed.items (id int PRIMARY KEY)");
        insertRows("failed.items", 0);
        cluster.getNode(2).blockVerbs("TRUNCATE_REQ");
        var statement = cluster.getSession().executeAsync("TRUNCATE failed.items");
        Polling.waitUntil(
                "node 1 has truncated the table",
                () -> RestoredKeys.readKeys(cluster, "failed.items").size() < ROW_COUNT);
        JsonNode backup = cluster.runJson("backup", "--include", "failed.*");
        assertThat(statement).failsWithin(Polling.TIMEOUT);
        cluster.clearMessageFilters();

        String copy = RestoredKeys.restoreKeyspace(cluster, backup, "failed");

        assertThat(RestoredKeys.readKeys(cluster, copy + ".items"))
                .isNotEmpty()
                .isEqualTo(RestoredKeys.readKeys(cluster, "failed.items"));
    }

    @Test
    void tableThatOneNodeDroppedBeforeItsSnapshotIsNotRestoredInPart() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("removed", 1),
                "CREATE TABLE removed.items (id int PRIMARY KEY)",
                "CREATE TABLE removed.other (id int PRIMARY KEY)");
        insertRows("removed.items", 0);
        cluster.getAgent(2).pause();
        String id;
        try {
            id = cluster.runJson("backup", "--include", "removed.*", "--detach")
                    .get("id")
                    .asText();
            Polling.waitUntil(
                    "node 1 has its snapshot",
                    () -> cluster.getAgent(1).readLog().contains(id + ": pinned"));
            cluster.executeDdl("DROP TABLE removed.items");
        } finally {
            cluster.getAgent(2).resume();
        }
        Polling.waitUntil(
                "the backup has ended", () -> cluster.runJson("show", id).hasNonNull("finished_at"));

        CommandResult restore = cluster.runCli("restore", id, "--include", "removed.items", "--dropped");

        assertThat(restore.exitCode()).as(restore.stdout()).isEqualTo(1);
        assertThat(restore.stderr()).contains("too few replicas", "--allow-incomplete");
    }

    @Test
    void backupDoesNotWaitForTheFlushOfADrop() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("flushing", 1),
                "CREATE TABLE flushing.items (id int PRIMARY KEY)",
                "CREATE TABLE flushing.obsolete (id int PRIMARY KEY)");
        insertRows("flushing.items", 0);
        CassandraNode node = cluster.getNode(1);
        long previousEpoch = node.getEpoch();
        JsonNode backup;
        node.getJmx().invoke(STALL, "startStall");
        try {
            var unused = CompletableFuture.runAsync(
                    () -> cluster.executeOnNode(1, ConsistencyLevel.ONE, "DROP TABLE flushing.obsolete"));
            Polling.waitUntil(
                    "node 1 is applying the drop",
                    () -> cluster.executeOnNode(
                                            1,
                                            ConsistencyLevel.ONE,
                                            "SELECT epoch FROM system.local_metadata_log WHERE epoch = ?",
                                            previousEpoch + 1)
                                    .one()
                            != null);
            backup = cluster.runJson("backup", "--include", "flushing.*");
            assertThat(node.getEpoch()).isEqualTo(previousEpoch);
        } finally {
            node.getJmx().invoke(STALL, "endStall");
        }
        Polling.waitUntil(
                "node 2 has applied the drop", () -> cluster.getNode(2).getEpoch() > previousEpoch);

        assertThat(backup.get("coverage").asText()).isEqualTo("all");
        assertThat(backup.get("schema_epoch").asLong()).isEqualTo(previousEpoch + 1);
        String laterId =
                cluster.runJson("backup", "--include", "flushing.*").get("id").asText();
        assertThat(cluster.runCli("schema", "show", backup.get("id").asText())
                        .stdout()
                        .lines()
                        .filter(line -> !line.startsWith("--")))
                .anyMatch(line -> line.contains("flushing.items"))
                .noneMatch(line -> line.contains("obsolete"))
                .isSubsetOf(cluster.runCli("schema", "show", laterId)
                        .stdout()
                        .lines()
                        .toList());
        assertThat(RestoredKeys.readKeys(cluster, RestoredKeys.restoreKeyspace(cluster, backup, "flushing") + ".items"))
                .hasSize(ROW_COUNT);
    }

    private static String readNewestStatement(int nodeNumber) {
        NodeState state = new PluginProbe(cluster.getNode(nodeNumber)).awaitReady();
        ByteString tableId = new TableId(
                        cluster.executeCql("SELECT id FROM system_schema.tables WHERE keyspace_name = 'named'")
                                .one()
                                .getUuid(0))
                .toBytes();
        AnsweredTruncation answer = state.getCoordinatedTruncations().getAnsweredList().stream()
                .filter(candidate -> candidate.getTableId().equals(tableId))
                .collect(MoreCollectors.onlyElement());
        assertThat(state.getTruncationsList())
                .anyMatch(truncation -> truncation.getTableId().equals(tableId)
                        && truncation.getTruncatedAtMillis() == answer.getTruncatedAtMillis());
        return answer.getStatement();
    }

    private static void insertRows(String table, int firstKey) {
        IntStream.range(firstKey, firstKey + ROW_COUNT)
                .forEach(key -> cluster.executeCql("INSERT INTO " + table + " (id) VALUES (?)", key));
    }

    private static void startStalledTruncation(
            String table, List<CassandraNode> stalled, IntPredicate expectedRowCount) {
        stalled.forEach(node -> node.getJmx().invoke(STALL, "startStall"));
        var unused = cluster.getSession().executeAsync("TRUNCATE " + table);
        Polling.waitUntil(
                table + " is truncated in part",
                () -> expectedRowCount.test(
                        RestoredKeys.readKeys(cluster, table).size()));
    }

    private static List<Integer> backUpAndRestore(String keyspace, List<CassandraNode> stalled) {
        CompletableFuture<Void> stallEnd = CompletableFuture.runAsync(
                () -> stalled.forEach(node -> node.getJmx().invoke(STALL, "endStall")),
                CompletableFuture.delayedExecutor(STALL_DURATION.toMillis(), TimeUnit.MILLISECONDS));
        JsonNode backup = cluster.runJson("backup", "--include", keyspace + ".*");
        stallEnd.join();
        return RestoredKeys.readKeys(cluster, RestoredKeys.restoreKeyspace(cluster, backup, keyspace) + ".items");
    }
}
