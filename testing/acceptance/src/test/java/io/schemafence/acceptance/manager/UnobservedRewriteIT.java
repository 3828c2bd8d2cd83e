package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Node 2 rewrites files several times after a restart, while its agent is down. Each keyspace has one sequence of operations. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnobservedRewriteIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static CassandraNode node;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> GapChecks.configureCluster(settings)
                .configureNodes(each -> each.pluginEnabled(false)
                        .putYaml("num_tokens", 16)
                        .putYaml("uuid_sstable_identifiers_enabled", true)));
        node = cluster.getNode(2);
        cluster.getAgent(2).runCli("javaagent");
    }

    @Test
    @Order(1)
    void onlyTheFileThatCassandraHasNotDeletedIsLost() throws IOException {
        GapChecks checks = new GapChecks(cluster);
        for (String keyspace : List.of("scrubbed", "cleaned", "emptied", "anticompacted", "lost")) {
            cluster.executeDdl(
                    "CREATE KEYSPACE " + keyspace + SequenceTable.formatReplication(2),
                    "CREATE TABLE " + keyspace + ".items (id int PRIMARY KEY)");
        }
        cluster.executeDdl(
                "ALTER TABLE anticompacted.items WITH compression = {'class': 'ZstdCompressor'}",
                "CREATE KEYSPACE source" + SequenceTable.formatReplication(3));
        List<Integer> ids = IntStream.range(0, 300).boxed().toList();
        for (int index = 0; index < 3; index++) {
            Path file = writeForeignFile("version_" + index, ids);
            List.of("cleaned", "anticompacted", "lost")
                    .forEach(keyspace -> RewrittenTables.importFile(node, keyspace, "items", file));
        }
        RewrittenTables.importFile(
                node,
                "emptied",
                "items",
                writeForeignFile(
                        "unowned_rows", ids.stream().filter(id -> !isOwned(id)).toList()));
        ids.forEach(id -> cluster.executeCql("INSERT INTO scrubbed.items (id) VALUES (?)", id));
        Inventories.awaitUnflushedRecord(cluster, node, "scrubbed", "items");
        GapChecks.assertQuorum(checks.callWithoutAgent(3, () -> cluster.runJson("backup")));
        cluster.getAgent(2).kill();
        node.kill();
        Files.delete(RewrittenTables.listDataFiles(node, "lost", "items").get(0));
        node.start();
        cluster.awaitConnectivity();

        checks.runNodetool(2, "scrub", "--no-snapshot", "scrubbed");
        for (String keyspace : List.of("cleaned", "emptied", "lost")) {
            checks.runNodetool(2, "cleanup", keyspace);
            node.compactTables(keyspace);
        }
        assertThat(RewrittenTables.listDataFiles(node, "emptied", "items")).isEmpty();
        checks.runNodetool(2, "repair", "--partitioner-range", "anticompacted");
        cluster.getAgent(2).start();
        checks.awaitNodes();

        JsonNode backup = checks.callWithoutAgent(
                3, () -> cluster.runCli("backup", "--json").parseJson());
        assertThat(checks.getCauses(backup, 1)).isEmpty();
        assertThat(checks.getCauses(backup, 2)).containsOnly("files_lost", "crashed");
        assertThat(checks.getKeyspaces(backup, 2, "files_lost")).containsExactly("lost");
    }

    @Test
    @Order(2)
    void nodeThatRanWithoutThePluginHasAGapAndReportsNoFalseLoss() throws IOException {
        GapChecks checks = new GapChecks(cluster);
        SequenceTable damaged = new SequenceTable(cluster, "damaged", 3);
        damaged.appendRows(300, 1_000);
        damaged.flushMemtables();
        SequenceTable merged = new SequenceTable(cluster, "merged", 3);
        Path copiedFile = RewrittenTables.listDataFiles(cluster.getNode(1), "damaged", "numbers")
                .get(0);
        cluster.executeDdl("ALTER TABLE merged.numbers WITH compaction = "
                + "{'class': 'SizeTieredCompactionStrategy', 'enabled': false}");
        IntStream.range(0, 3).forEach(index -> RewrittenTables.importFile(node, "merged", "numbers", copiedFile));
        GapChecks.assertQuorum(checks.backUpWithoutAgent(3, damaged, merged));
        cluster.getAgent(2).runCli("javaagent", "--remove");
        cluster.getAgent(2).kill();
        node.stop();
        node.start();
        cluster.awaitConnectivity();
        try (RandomAccessFile file = new RandomAccessFile(
                RewrittenTables.listDataFiles(node, "damaged", "numbers").get(0).toFile(), "rw")) {
            file.seek(file.length() / 2);
            file.write(new byte[4_096]);
        }
        // With assertions enabled, Cassandra can fail when it closes the corrupt input.
        var unused = node.runNodetool("scrub", "--no-snapshot", "damaged");
        checks.runNodetool(2, "repair", "--partitioner-range", "merged");
        cluster.getAgent(2).start();
        checks.awaitNodes();

        JsonNode backup = checks.backUpWithoutAgent(3, damaged, merged);

        checks.assertUncounted(backup, 2, "crashed");
        assertThat(checks.getKeyspaces(backup, 2, "crashed")).contains("damaged");
        assertThat(checks.getKeyspaces(backup, 2, "files_lost")).doesNotContain("damaged", "merged");
    }

    private static boolean isOwned(int id) {
        return String.valueOf(node.getJmx()
                        .invoke(
                                "org.apache.cassandra.db:type=StorageService",
                                "getNaturalEndpointsWithPort",
                                "emptied",
                                "items",
                                String.valueOf(id)))
                .contains(node.getAddress() + ":");
    }

    private static Path writeForeignFile(String table, List<Integer> ids) {
        cluster.executeDdl("CREATE TABLE source." + table + " (id int PRIMARY KEY)");
        ids.forEach(id -> cluster.executeCql("INSERT INTO source." + table + " (id) VALUES (?)", id));
        cluster.getNodes().forEach(each -> each.flushTables("source"));
        return RewrittenTables.listDataFiles(cluster.getNode(1), "source", table)
                .get(0);
    }
}
