package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A lightweight transaction that commits at ANY is acknowledged while its row is only in system.paxos. */
class PaxosCommitIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final List<Integer> KEYS = IntStream.range(0, 30).boxed().toList();

    private static TestCluster cluster;

    /** The coordinator's setting decides the variant. */
    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .configureEachNode((number, node) -> node.putYaml("paxos_variant", number == 1 ? "v1" : "v2")
                        .putYaml("hinted_handoff_enabled", false)));
    }

    @AfterEach
    void clearFilters() {
        cluster.clearMessageFilters();
    }

    @Test
    void transactionsThatNoReplicaHasCommittedAreRestored() {
        cluster.executeDdl(RestoredKeys.describeKeyspace("orders", 2));
        insertWithoutCommit(1, "orders.flushed_v1");

        cluster.getNodes().forEach(node -> node.flushTables("system", "paxos"));
        insertWithoutCommit(1, "orders.unflushed_v1");

        cluster.clearMessageFilters();

        String copy =
                RestoredKeys.restoreKeyspace(cluster, cluster.runJson("backup", "--include", "orders.*"), "orders");

        assertThat(List.of("flushed_v1", "unflushed_v1"))
                .allSatisfy(table -> assertThat(RestoredKeys.readKeys(cluster, copy + "." + table))
                        .hasSameElementsAs(KEYS));
    }

    /** Paxos v2 waits for one replica even at ANY. */
    @Test
    void transactionsThatOnlyAMissingNodeHasCommittedAreRestored() {
        cluster.executeDdl(RestoredKeys.describeKeyspace("stock", 3));
        insertWithoutCommit(3, "stock.flushed_v2");
        cluster.getNodes().forEach(node -> node.flushTables("system", "paxos"));
        insertWithoutCommit(3, "stock.unflushed_v2");
        cluster.clearMessageFilters();
        cluster.getAgent(3).stop();
        JsonNode backup;
        try {
            backup = cluster.runJson("backup", "--include", "stock.*");
        } finally {
            cluster.start();
        }

        String copy = RestoredKeys.restoreKeyspace(cluster, backup, "stock");

        assertThat(List.of("flushed_v2", "unflushed_v2"))
                .allSatisfy(table -> assertThat(RestoredKeys.readKeys(cluster, copy + "." + table))
                        .hasSameElementsAs(KEYS));
    }

    @Test
    void tableWhoseTransactionsCannotBeCommittedIsNotRestorable() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("blocked", 2), "CREATE TABLE blocked.other (id int PRIMARY KEY)");
        insertWithoutCommit(1, "blocked.items");

        JsonNode backup =
                cluster.runCli("backup", "--include", "blocked.*", "--json").parseJson();

        assertThat(backup.get("status").asText()).isEqualTo("incomplete");
        assertThat(backup.get("reason_code").asText()).isEqualTo("unfinished_transactions");
        assertThat(backup.get("table_problems").findValuesAsText("table")).containsOnly("blocked.items");
    }

    @Test
    void backupDoesNotCommitProposalsFromBeforeATruncation() {
        cluster.executeDdl(RestoredKeys.describeKeyspace("truncated", 3));
        insertWithoutCommit(1, "truncated.items");
        cluster.executeCql("TRUNCATE truncated.items");
        // A recovery point's repair may be in flight. It ends before this backup does.
        cluster.runCli("backup", "--include", "truncated.*");
        cluster.clearMessageFilters();

        String copy = RestoredKeys.restoreKeyspace(
                cluster, cluster.runJson("backup", "--include", "truncated.*"), "truncated");

        assertThat(RestoredKeys.readKeys(cluster, "truncated.items")).isEmpty();
        assertThat(RestoredKeys.readKeys(cluster, copy + ".items")).isEmpty();
    }

    /** Only the coordinator commits, if it is a replica. */
    private static void insertWithoutCommit(int coordinator, String table) {
        cluster.clearMessageFilters();
        cluster.executeDdl("CREATE TABLE " + table + " (id int PRIMARY KEY)");
        cluster.getNodes().forEach(node -> node.blockVerbs("PAXOS_COMMIT_REQ"));
        KEYS.forEach(key -> assertThat(cluster.executeOnNode(
                                coordinator,
                                ConsistencyLevel.ANY,
                                "INSERT INTO " + table + " (id) VALUES (?) IF NOT EXISTS",
                                key)
                        .wasApplied())
                .isTrue());
    }
}
