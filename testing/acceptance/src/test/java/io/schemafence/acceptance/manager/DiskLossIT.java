package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restarts node 2 with less data than it had acknowledged. Node 1 misses writes, and node 3's agent is down. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DiskLossIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String DISK_FAILURE = "io.schemafence.testnode:type=DiskFailure";
    /** With random tokens, node 2 can be one of the two replicas of every range, and have nothing to clean up. */
    private static final List<Long> LAST_TOKENS =
            List.of(-1_126_898_858_147_589_392L, -9_142_710_946_570_942_893L, 3_000_000_000_000_000_000L);

    private static final List<Integer> KEY_SEEDS = List.of(1, 2, 3, 4);

    private static TestCluster cluster;
    private static GapChecks checks;
    private static CassandraNode node;

    @BeforeAll
    static void startCluster() {
        // As in an installation, the agents attach the plugin to the first processes.
        cluster = FIXTURE.startCluster(settings -> GapChecks.configureCluster(settings)
                .configureNodes(each -> each.pluginEnabled(false).putYaml("disk_failure_policy", "best_effort"))
                .configureEachNode((number, each) -> each.putYaml("initial_token", formatTokens(number))));
        cluster.getAgents().forEach(agent -> agent.runCli("javaagent"));
        checks = new GapChecks(cluster);
        node = cluster.getNode(2);
    }

    @Test
    @Order(1)
    void restartsAndCompactionsWithoutAnAgentAreNoLossOfFiles() {
        SequenceTable table = new SequenceTable(cluster, "healthy", 3);
        SequenceTable truncated = new SequenceTable(cluster, "emptied", 3);
        for (SequenceTable each : List.of(table, table, truncated)) {
            each.appendRows(50, 8);
            each.flushMemtables();
        }
        int rowCount = table.appendRows(50, 8);
        awaitWitnesses();
        cluster.getAgent(2).kill();
        Directories.deleteRecursively(cluster.getAgent(2).getStateDirectory());
        node.kill();
        cluster.getNode(1).stop();
        cluster.getNodes().forEach(CassandraNode::launch);
        cluster.getNodes().forEach(CassandraNode::awaitReady);
        cluster.awaitConnectivity();
        node.compactTables("healthy");
        cluster.executeCql("TRUNCATE " + truncated.getName());
        cluster.getAgent(2).start();
        checks.awaitNodes();

        JsonNode beforeRepair = checks.backUpWithoutAgent(3, table, truncated);
        assertThat(checks.getCauses(beforeRepair, 1)).isEmpty();
        assertThat(checks.getCauses(beforeRepair, 2)).containsOnly("crashed");
        assertThat(node.readLog()).doesNotContain("reports files_lost");
        List.of("healthy", "emptied").forEach(keyspace -> checks.runNodetool(2, "repair", "--full", keyspace));
        JsonNode backup = checks.backUpWithoutAgent(3, table, truncated);

        GapChecks.assertQuorum(backup);
        assertThat(backup.path("uncounted_replicas")).isEmpty();
        table.assertRestoresRows(cluster, backup, rowCount);
    }

    @Test
    @Order(2)
    void rewritesOfLocalAndStreamedFilesLeaveReplicasCounted() {
        SequenceTable streamed = new SequenceTable(cluster, "streamed", 3);
        node.blockVerbs("MUTATION_REQ");
        int rowCount = streamed.appendRows(100, 8);
        cluster.clearMessageFilters();
        createTableWithDuplicates("duplicated", "streamed");
        checks.runNodetool(2, "repair", "--full", "streamed");
        Path foreignDataFile = RewrittenTables.listDataFiles(cluster.getNode(1), "streamed", "numbers")
                .get(0);
        RewrittenTables unobserved = new RewrittenTables(cluster, node, "unobserved", foreignDataFile);
        List.of("seeded_cleaned", "seeded_repaired").forEach(keyspace -> createSeededTables(keyspace, foreignDataFile));
        new RewrittenTables(cluster, node, "observed", foreignDataFile).rewriteFiles();
        cluster.getAgent(2).kill();
        checks.runNodetool(2, "drain");
        node.stop();
        node.start();
        cluster.awaitConnectivity();
        node.compactTables("streamed");
        unobserved.rewriteFiles();
        checks.runNodetool(2, "cleanup", "seeded_cleaned");
        checks.runNodetool(2, "repair", "--partitioner-range", "seeded_repaired");
        // The first row goes to its own file, so that no output has the token range of an input.
        long firstToken = cluster.executeCql("SELECT token(id) FROM streamed.numbers LIMIT 1")
                .one()
                .getLong(0);
        checks.runNodetool(2, "repair", "--start-token=" + (firstToken - 1), "--end-token=" + firstToken, "duplicated");
        cluster.getAgent(2).start();
        checks.awaitNodes();

        JsonNode backup = checks.callWithoutAgent(
                3, () -> cluster.runCli("backup", "--json").parseJson());

        assertThat(backup.path("uncounted_replicas")).isEmpty();
        GapChecks.assertQuorum(backup);
        streamed.assertRestoresRows(cluster, backup, rowCount);
    }

    @Test
    @Order(3)
    void replacedPluginDoesNotTakeUnflushedWritesForALoss() throws IOException {
        SequenceTable table = createTable("unflushed");
        Path socket = cluster.getAgent(2).getStateDirectory().resolve("plugin.sock");
        awaitWitnesses();

        cluster.getAgent(2).kill();
        Files.delete(socket);
        cluster.getAgent(2).start();
        Polling.waitUntil("the agent has attached a new plugin", () -> Files.exists(socket));
        checks.awaitNodes();

        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, table));
    }

    @Test
    @Order(4)
    void nodeDoesNotCountWhileItsDiskMonitorFails() throws IOException {
        SequenceTable table = new SequenceTable(cluster, "unmonitored", 3);
        Path temporaryFile = node.getDataDirectory().resolve("schemafence-plugin/disk-history.new");
        Polling.waitUntil("a directory has replaced " + temporaryFile, temporaryFile.toFile()::mkdir);
        try {
            awaitWitnesses();
            checks.assertUncounted(checks.backUpWithoutAgent(3, table), 2, "unchecked");
        } finally {
            Files.delete(temporaryFile);
        }

        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, table));
    }

    @Test
    @Order(5)
    void nodeThatDropsUnreadableFilesNeedsALaterRepair() {
        SequenceTable table = createTable("unreadable");
        SequenceTable other = createTable("readable");
        checks.runNodetool(2, "repair", "--full", "unreadable");
        Path dataFile =
                RewrittenTables.listDataFiles(node, "unreadable", "numbers").get(0);
        node.getJmx().createMBean(DISK_FAILURE, "io.schemafence.testnode.DiskFailure");

        node.getJmx().invoke(DISK_FAILURE, "reportReadError", dataFile.toString());

        checks.assertUncounted(checks.backUpWithoutAgent(3, table), 2, "files_lost");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, other));
        // Cassandra writes to the table's only directory again after a restart.
        node.stop();
        node.start();
        cluster.awaitConnectivity();
        checks.awaitNodes();
        checks.assertSavedWithGap(2, "files_lost", table);
        checks.runNodetool(2, "repair", "--full", "unreadable");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, table));
    }

    @Test
    @Order(6)
    void nodeThatLostFilesCountsAgainAfterARepair() {
        SequenceTable intact = createTable("intact");
        SequenceTable lostAll = createTable("lost_all");
        SequenceTable lostOne = createTable("lost_one");
        SequenceTable reusedId = createTable("reused_id");
        SequenceTable lostLog = createTable("lost_log");
        SequenceTable compacted = new SequenceTable(cluster, "compacted", 3);
        compacted.appendRows(100, 8);
        compacted.flushMemtables();
        node.compactTables("compacted");
        compacted.appendRows(100, 8);
        SequenceTable flushedLater = createTable("flushed_later");
        SequenceTable mergedLater = createTable("merged_later");
        List.of("intact", "lost_all", "reused_id").forEach(node::flushTables);
        awaitWitnesses();
        List<Path> olderFiles = listFiles(node.getDataDirectory().resolve("lost_one"));
        node.flushTables("lost_one");
        cluster.getAgent(2).kill();
        node.kill();
        Directories.deleteRecursively(node.getDataDirectory().resolve("lost_all"));
        listFiles(node.getDataDirectory().resolve("lost_one")).stream()
                .filter(file -> !olderFiles.contains(file))
                .forEach(file -> Unchecked.run(() -> Files.delete(file)));
        listFiles(node.getDataDirectory().resolve("reused_id")).stream()
                .filter(file -> file.getFileName().toString().contains("-2-"))
                .forEach(file -> Unchecked.run(() -> Files.delete(file)));
        Directories.deleteRecursively(node.getStorageDirectory().resolve("commitlog"));
        node.start();
        cluster.awaitConnectivity();
        flushedLater.appendRows(100, 8);
        flushedLater.flushMemtables();
        mergedLater.appendRows(100, 8);
        mergedLater.flushMemtables();
        node.compactTables("merged_later");
        // The flush takes the lost file's ID, and the compaction makes Cassandra record a deletion for that ID.
        reusedId.appendRows(100, 8);
        reusedId.flushMemtables();
        node.compactTables("reused_id");
        cluster.getAgent(2).start();
        checks.awaitNodes();

        JsonNode backup = checks.backUpWithoutAgent(
                3, intact, lostAll, lostOne, reusedId, lostLog, compacted, flushedLater, mergedLater);
        checks.assertUncounted(backup, 2, "files_lost");
        assertThat(backup.path("reason").asText())
                .contains("lost_all", "lost_one", "lost_log", "compacted", "flushed_later");
        assertThat(checks.getKeyspaces(backup, 2, "files_lost"))
                .contains("lost_all", "lost_one", "lost_log", "compacted", "flushed_later", "merged_later")
                .doesNotContain("intact");
        assertThat(checks.getKeyspaces(backup, 2, "disk_rolled_back")).doesNotContain("intact");
        assertThat(backup.path("uncounted_replicas").toString()).contains("reused_id");
        assertThat(node.readLog()).contains("table reused_id.numbers has lost the SSTables with the IDs 2 (");
        GapChecks.assertQuorum(checks.backUpWithoutAgent(2, lostAll));

        checks.runNodetool(2, "repair", "lost_all");
        JsonNode repaired = checks.backUpWithoutAgent(3, lostAll);
        GapChecks.assertQuorum(repaired);
        lostAll.assertRestoresRows(cluster, repaired, 200);
    }

    @Test
    @Order(7)
    void rolledBackDiskIsDetectedByANodeWhoseAgentIsDown() {
        SequenceTable table = new SequenceTable(cluster, "rolled_back", 3);
        table.appendRows(100, 8);
        table.flushMemtables();
        cluster.getNode(1).stop();
        cluster.getAgent(3).kill();
        Path image = FIXTURE.createDirectory().resolve("image");
        node.pause();
        copyDirectory(node.getStorageDirectory(), image);
        node.resume();
        int rowCount = table.appendRows(100, 8);
        cluster.getNode(1).start();
        cluster.awaitConnectivity();
        // The restarted node applies these entries while its plugin is already running.
        cluster.executeDdl(IntStream.range(0, 60)
                .mapToObj(index -> "ALTER TABLE " + table.getName() + " ADD column_" + index + " int")
                .toArray(String[]::new));
        SequenceTable recent = createTable("recent");
        awaitWitnesses();
        node.kill();
        Directories.deleteRecursively(node.getStorageDirectory());
        copyDirectory(image, node.getStorageDirectory());
        cluster.start();
        checks.awaitNodes();

        checks.assertUncounted(checks.backUpWithoutAgent(3, table), 2, "disk_rolled_back");

        node.kill();
        node.start();
        checks.awaitNodes();
        checks.assertSavedWithGap(2, "disk_rolled_back");

        checks.runNodetool(2, "repair", "--full", "rolled_back");
        JsonNode repaired = checks.backUpWithoutAgent(3, table);
        GapChecks.assertQuorum(repaired);
        table.assertRestoresRows(cluster, repaired, rowCount);
        checks.assertUncounted(checks.backUpWithoutAgent(3, recent), 2, "disk_rolled_back");
    }

    private static String formatTokens(int nodeNumber) {
        return IntStream.range(0, 4)
                .mapToObj(index -> Long.toString(LAST_TOKENS.get(nodeNumber - 1) - index * (1L << 54)))
                .collect(Collectors.joining(","));
    }

    /** Returns a table with 100 flushed rows on all nodes, and 100 unflushed ones that node 1 has mostly missed. */
    private static SequenceTable createTable(String keyspace) {
        SequenceTable table = new SequenceTable(cluster, keyspace, 3);
        table.appendRows(100, 8);
        table.flushMemtables();
        cluster.getNode(1).blockVerbs("MUTATION_REQ");
        table.appendRows(100, 8);
        cluster.clearMessageFilters();
        return table;
    }

    /** Gives node 2 three copies of node 1's file, and then a flush. An anticompaction merges two of the copies. */
    private static void createTableWithDuplicates(String keyspace, String sourceKeyspace) {
        SequenceTable table = new SequenceTable(cluster, keyspace, 3);
        cluster.executeDdl("ALTER TABLE " + table.getName()
                + " WITH compaction = {'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
        cluster.getNode(1).flushTables(sourceKeyspace);
        Path dataFile = RewrittenTables.listDataFiles(cluster.getNode(1), sourceKeyspace, "numbers")
                .get(0);
        for (int index = 0; index < 3; index++) {
            RewrittenTables.importFile(node, keyspace, "numbers", dataFile);
        }
        table.appendRows(20, 0);
        node.flushTables(keyspace);
    }

    /** A rewrite's result depends on the rows' positions in the ring, so each table has the keys of another seed. */
    private static void createSeededTables(String keyspace, Path foreignDataFile) {
        cluster.executeDdl(Stream.concat(
                        Stream.of("CREATE KEYSPACE " + keyspace + SequenceTable.formatReplication(2)),
                        KEY_SEEDS.stream()
                                .map(seed -> "CREATE TABLE %s.seed_%d (id int PRIMARY KEY, payload blob)"
                                        .formatted(keyspace, seed)))
                .toArray(String[]::new));
        for (int seed : KEY_SEEDS) {
            cluster.executeCql(new Random(seed)
                    .ints(100)
                    .mapToObj(id -> "INSERT INTO %s.seed_%d (id) VALUES (%d);".formatted(keyspace, seed, id))
                    .collect(Collectors.joining("", "BEGIN UNLOGGED BATCH ", "APPLY BATCH")));
            RewrittenTables.importFile(node, keyspace, "seed_" + seed, foreignDataFile);
        }
        node.flushTables(keyspace);
    }

    /** Waits until node 3 has received five more gossip states of node 2, which publishes a disk mark each second. */
    private static void awaitWitnesses() {
        Pattern heartbeat = Pattern.compile("(?s)/" + Pattern.quote(node.getAddress()) + "\n.*?heartbeat:(\\d+)");
        Set<String> versions = new HashSet<>();
        Polling.waitUntil("node 3 has heard from node 2", () -> {
            Object states = cluster.getNode(3)
                    .getJmx()
                    .getAttribute("org.apache.cassandra.net:type=FailureDetector", "AllEndpointStates");
            heartbeat.matcher(states.toString()).results().forEach(match -> versions.add(match.group(1)));
            return versions.size() > 5;
        });
    }

    private static List<Path> listFiles(Path directory) {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyDirectory(Path source, Path target) {
        CommandResult.runCommand(
                        List.of("cp", "--archive", source.toString(), target.toString()), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
    }
}
