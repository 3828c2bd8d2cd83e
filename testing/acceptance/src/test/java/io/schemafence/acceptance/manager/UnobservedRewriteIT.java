package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Node 2 rewrites files several times while it runs without the plugin. Each keyspace has one sequence of operations. */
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
    }

    @Test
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
        Path inventory = node.getDataDirectory().resolve("schemafence-plugin/sstable-inventory");
        long inventoryBytes = Files.size(inventory);
        ids.forEach(id -> cluster.executeCql("INSERT INTO scrubbed.items (id) VALUES (?)", id));
        Polling.waitUntil(
                "the unflushed writes are recorded", () -> inventory.toFile().length() > inventoryBytes);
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
