package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.plugin.FinishTransactionsRequest;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A lightweight transaction that commits at ANY is acknowledged while its row is only in system.paxos. */
class PaxosCommitIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String MESSAGE_DELAY = "io.schemafence.testkit:type=MessageDelay";
    private static final String PREPARE_VERB = "PAXOS2_PREPARE_REQ";
    private static final List<Integer> KEYS = IntStream.range(0, 30).boxed().toList();

    private static TestCluster cluster;

    /** The coordinator's setting decides the variant. Cassandra's own repair, every 5 minutes, would commit the proposals too. */
    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(3)
                .cmsCount(1)
                .configureEachNode((number, node) -> node.putYaml("paxos_variant", number == 1 ? "v1" : "v2")
                        .putYaml("hinted_handoff_enabled", false)
                        .addJvmFlags("-Dcassandra.disable_paxos_auto_repairs=true")));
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

    @Test
    void uncommittedTransactionsAreRestoredAfterEveryReplicaRestarts() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("drained", 2), "CREATE TABLE drained.items (id int PRIMARY KEY)");
        cluster.getManagers().forEach(ManagedProcess::stop);
        executeWithoutCommit(1, "INSERT INTO drained.items (id) VALUES (?) IF NOT EXISTS");
        cluster.getNodes().forEach(ManagedProcess::stop);
        cluster.start();
        cluster.awaitConnectivity();

        String copy =
                RestoredKeys.restoreKeyspace(cluster, cluster.runJson("backup", "--include", "drained.*"), "drained");

        assertThat(RestoredKeys.readKeys(cluster, copy + ".items")).hasSameElementsAs(KEYS);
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
        cluster.getNodes().forEach(node -> node.blockVerbs("PAXOS_COMMIT_REQ", PREPARE_VERB));

        JsonNode backup =
                cluster.runCli("backup", "--include", "blocked.*", "--json").parseJson();

        assertThat(backup.get("status").asText()).isEqualTo("incomplete");
        assertThat(backup.get("reason_code").asText()).isEqualTo("unfinished_transactions");
        assertThat(backup.get("table_problems").findValuesAsText("table")).containsOnly("blocked.items");
    }

    @Test
    void backupDoesNotCommitProposalsFromBeforeATruncation() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("truncated", 3), "CREATE TABLE truncated.items (id int PRIMARY KEY)");
        cluster.getManagers().forEach(ManagedProcess::stop);
        executeWithoutCommit(1, "INSERT INTO truncated.items (id) VALUES (?) IF NOT EXISTS");
        cluster.executeCql("TRUNCATE truncated.items");
        cluster.clearMessageFilters();
        cluster.start();

        String copy = RestoredKeys.restoreKeyspace(
                cluster, cluster.runJson("backup", "--include", "truncated.*"), "truncated");

        assertThat(RestoredKeys.readKeys(cluster, "truncated.items")).isEmpty();
        assertThat(RestoredKeys.readKeys(cluster, copy + ".items")).isEmpty();
    }

    @Test
    void backupDoesNotCommitProposalsWhoseTombstonesArePurged() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("purged", 3),
                "CREATE TABLE purged.items (id int PRIMARY KEY) WITH gc_grace_seconds = 0");
        cluster.getAgents().forEach(ManagedProcess::stop);
        executeWithoutCommit(1, "INSERT INTO purged.items (id) VALUES (?) IF NOT EXISTS");
        KEYS.forEach(
                key -> cluster.executeOnNode(1, ConsistencyLevel.ALL, "DELETE FROM purged.items WHERE id = ?", key));
        long deletionSecond = Instant.now().getEpochSecond();
        Polling.waitUntil("the tombstones can be purged", () -> Instant.now().getEpochSecond() > deletionSecond);
        for (CassandraNode node : cluster.getNodes()) {
            node.flushTables("purged");
            node.compactTables("purged");
        }
        cluster.clearMessageFilters();
        cluster.start();

        JsonNode backup =
                cluster.runCli("backup", "--include", "purged.*", "--json").parseJson();

        assertThat(RestoredKeys.readKeys(cluster, "purged.items")).isEmpty();
        assertThat(backup.get("reason_code").asText()).isEqualTo("unfinished_transactions");
        assertThat(backup.get("reason").asText()).contains("gc_grace_seconds");
        cluster.executeDdl("DROP KEYSPACE purged");
    }

    @Test
    void conditionalRowDeletionsThatNoReplicaHasCommittedAreRestored() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("deleted", 3),
                "CREATE TABLE deleted.items (id int, position int, PRIMARY KEY (id, position))");
        KEYS.forEach(key -> cluster.executeOnNode(
                1, ConsistencyLevel.ALL, "INSERT INTO deleted.items (id, position) VALUES (?, 1)", key));
        executeWithoutCommit(1, "DELETE FROM deleted.items WHERE id = ? AND position = 1 IF EXISTS");
        cluster.clearMessageFilters();

        String copy =
                RestoredKeys.restoreKeyspace(cluster, cluster.runJson("backup", "--include", "deleted.*"), "deleted");

        assertThat(RestoredKeys.readKeys(cluster, copy + ".items")).isEmpty();
    }

    @Test
    void backupDoesNotCommitProposalsWhoseColumnIsNowAKey() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("renamed", 3),
                "CREATE TABLE renamed.other (id int PRIMARY KEY)",
                "CREATE TABLE renamed.items (id int PRIMARY KEY, value int)");
        cluster.getAgents().forEach(ManagedProcess::stop);
        executeWithoutCommit(1, "INSERT INTO renamed.items (id, value) VALUES (?, 1) IF NOT EXISTS");
        cluster.getNodes().forEach(node -> node.flushTables("renamed"));
        cluster.clearMessageFilters();
        cluster.executeDdl("ALTER TABLE renamed.items DROP value", "ALTER TABLE renamed.items RENAME id TO value");
        cluster.start();

        JsonNode backup =
                cluster.runCli("backup", "--include", "renamed.*", "--json").parseJson();

        assertThat(backup.get("reason_code").asText()).as("%s", backup).isEqualTo("unfinished_transactions");
        assertThat(backup.get("table_problems").findValuesAsText("table")).containsOnly("renamed.items");
        cluster.getNodes().forEach(node -> node.flushTables("renamed"));
        cluster.executeDdl("DROP KEYSPACE renamed");
    }

    @Test
    void backupDuringATruncationDoesNotCommitEarlierProposals() {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace("truncating", 1), "CREATE TABLE truncating.items (id int PRIMARY KEY)");
        KEYS.forEach(key -> cluster.executeCql("INSERT INTO truncating.items (id) VALUES (?)", key));
        cluster.runJson("schedule", "pause");
        try {
            // A running recovery point ends before this backup does.
            cluster.runJson("backup", "--include", "truncating.*");
            executeWithoutCommit(1, "INSERT INTO truncating.items (id) VALUES (100 + (int) ?) IF NOT EXISTS");
            cluster.clearMessageFilters();
            // A backup waits this long for a proposal's coordinator.
            Instant timeout = Instant.now().plusSeconds(10);
            Polling.waitUntil(
                    "the coordinator has timed out", () -> Instant.now().isAfter(timeout));
            setSnapshotLinksPerSecond(1);
            var truncation = cluster.getSession().executeAsync("TRUNCATE truncating.items");
            awaitLogMessage(cluster.getNodes(), "Truncating truncating.items with truncatedAt");

            cluster.runCli("backup", "--include", "truncating.*");
            truncation.toCompletableFuture().join();
        } finally {
            setSnapshotLinksPerSecond(0);
            cluster.runJson("schedule", "resume");
        }

        assertThat(RestoredKeys.readKeys(cluster, "truncating.items")).isEmpty();
    }

    @Test
    void repairThatStartedBeforeATruncationCommitsNothingDuringIt() {
        createTableWithProposals("preceded");
        List<CassandraNode> peers = List.of(cluster.getNode(1), cluster.getNode(2));
        try {
            peers.forEach(node -> delayVerb(node, PREPARE_VERB));
            var completion = CompletableFuture.runAsync(
                    () -> finishTransactions(cluster.getNode(3), "preceded.items", Polling.TIMEOUT),
                    task -> new Thread(task).start());
            Polling.waitUntil(
                    "node 3 has started a repair",
                    () -> !peers.get(0)
                            .getJmx()
                            .invoke(MESSAGE_DELAY, "countMessages", PREPARE_VERB)
                            .orElseThrow()
                            .equals(0));
            setSnapshotLinksPerSecond(1);
            var truncation = cluster.getSession().executeAsync("TRUNCATE preceded.items");
            awaitLogMessage(cluster.getNodes(), "Truncating preceded.items with truncatedAt");

            peers.forEach(node -> releaseVerb(node, PREPARE_VERB));
            completion.join();
            truncation.toCompletableFuture().join();
        } finally {
            peers.forEach(node -> releaseVerb(node, PREPARE_VERB));
            setSnapshotLinksPerSecond(0);
        }

        assertThat(RestoredKeys.readKeys(cluster, "preceded.items")).isEmpty();
    }

    /** journal/paxos-repair-races-with-truncation.md */
    @Test
    void nodeThatATruncationReachesLateCommitsNothingOnItsPeers() {
        createTableWithProposals("delayed");
        CassandraNode lateNode = cluster.getNode(3);
        delayVerb(lateNode, "TRUNCATE_REQ");
        var truncation = cluster.getSession().executeAsync("TRUNCATE delayed.items");
        try {
            awaitLogMessage(List.of(cluster.getNode(1), cluster.getNode(2)), "Truncate of delayed.items is complete");

            finishTransactions(lateNode, "delayed.items", Duration.ofSeconds(30));
        } finally {
            releaseVerb(lateNode, "TRUNCATE_REQ");
        }
        truncation.toCompletableFuture().join();

        assertThat(cluster.executeOnNode(1, ConsistencyLevel.ALL, "SELECT id FROM delayed.items")
                        .all())
                .as("rows after the truncation")
                .isEmpty();
    }

    @Test
    void nodeCommitsNothingOnOtherReplicas() {
        createTableWithProposals("local");

        finishTransactions(cluster.getNode(3), "local.items", Polling.TIMEOUT);

        assertThat(List.of(2, 3).stream().map(number -> countLocalWrites(number, "local")))
                .containsExactly(1L, 1L + KEYS.size());
    }

    /** Node 2 gets the proposals again, under ballots that are later than its truncation. */
    @Test
    void truncatedNodeDoesNotCommitWhatALateNodeProposedAgain() {
        createTableWithProposals("reproposed");
        CassandraNode lateNode = cluster.getNode(3);
        delayVerb(lateNode, "TRUNCATE_REQ");
        var truncation = cluster.getSession().executeAsync("TRUNCATE reproposed.items");
        try {
            awaitLogMessage(
                    List.of(cluster.getNode(1), cluster.getNode(2)), "Truncate of reproposed.items is complete");
            cluster.getNode(1).blockVerbs(PREPARE_VERB);
            finishTransactions(lateNode, "reproposed.items", Polling.TIMEOUT);
        } finally {
            releaseVerb(lateNode, "TRUNCATE_REQ");
        }
        truncation.toCompletableFuture().join();

        cluster.getNodes().forEach(node -> finishTransactions(node, "reproposed.items", Polling.TIMEOUT));

        assertThat(cluster.executeOnNode(1, ConsistencyLevel.ALL, "SELECT id FROM reproposed.items")
                        .all())
                .isEmpty();
    }

    @Test
    void backupDoesNotCommitProposalsOfADroppedTableWithTheSameId() {
        String creation = "CREATE TABLE recreated.items (id int PRIMARY KEY)";
        cluster.executeDdl(RestoredKeys.describeKeyspace("recreated", 3), creation);
        UUID tableId = cluster.executeCql("SELECT id FROM system_schema.tables WHERE keyspace_name = 'recreated'")
                .one()
                .getUuid(0);
        cluster.getManagers().forEach(ManagedProcess::stop);
        executeWithoutCommit(1, "INSERT INTO recreated.items (id) VALUES (?) IF NOT EXISTS");
        // The metadata log commits with Paxos too.
        cluster.clearMessageFilters();
        cluster.executeDdl("DROP TABLE recreated.items");
        cluster.executeCql(creation + " WITH ID = " + tableId);
        cluster.awaitSchemaAgreement();
        cluster.start();

        JsonNode backup =
                cluster.runCli("backup", "--include", "recreated.*", "--json").parseJson();

        assertThat(RestoredKeys.readKeys(cluster, "recreated.items")).isEmpty();
        assertThat(backup.get("reason").asText()).contains("earlier table");
        cluster.executeDdl("DROP KEYSPACE recreated");
    }

    /** Creates {@code keyspace.items} with one row and with proposals. It stops the agents, so that nothing finishes them. */
    private static void createTableWithProposals(String keyspace) {
        cluster.executeDdl(
                RestoredKeys.describeKeyspace(keyspace, 3), "CREATE TABLE " + keyspace + ".items (id int PRIMARY KEY)");
        cluster.getAgents().forEach(ManagedProcess::stop);
        cluster.executeOnNode(1, ConsistencyLevel.ALL, "INSERT INTO " + keyspace + ".items (id) VALUES (-1)");
        executeWithoutCommit(1, "INSERT INTO " + keyspace + ".items (id) VALUES (?) IF NOT EXISTS");
        cluster.clearMessageFilters();
    }

    private static void finishTransactions(CassandraNode node, String table, Duration timeout) {
        new PluginProbe(node)
                .client()
                .call(
                        PluginMethods.FINISH_TRANSACTIONS,
                        FinishTransactionsRequest.newBuilder()
                                .addIncludes(table)
                                .setTimeoutMillis(timeout.toMillis())
                                .build());
    }

    private static Object countLocalWrites(int nodeNumber, String keyspace) {
        return cluster.getNode(nodeNumber)
                .getJmx()
                .getAttribute(
                        "org.apache.cassandra.metrics:type=Table,name=WriteLatency,scope=items,keyspace=" + keyspace,
                        "Count");
    }

    private static void delayVerb(CassandraNode node, String verb) {
        node.getJmx().createMBean(MESSAGE_DELAY, "io.schemafence.testnode.MessageDelay");
        node.getJmx().invoke(MESSAGE_DELAY, "delayVerb", verb);
    }

    private static void releaseVerb(CassandraNode node, String verb) {
        node.getJmx().invoke(MESSAGE_DELAY, "releaseVerb", verb);
    }

    private static void awaitLogMessage(List<CassandraNode> nodes, String message) {
        nodes.forEach(node -> Polling.waitUntil(
                node + " has logged: " + message, () -> node.readLog().contains(message)));
    }

    private static void setSnapshotLinksPerSecond(long rate) {
        cluster.getNodes()
                .forEach(node -> node.getJmx().setAttribute(JmxClient.STORAGE_SERVICE, "SnapshotLinksPerSecond", rate));
    }

    /** Only the coordinator commits, if it is a replica. */
    private static void insertWithoutCommit(int coordinator, String table) {
        cluster.clearMessageFilters();
        cluster.executeDdl("CREATE TABLE " + table + " (id int PRIMARY KEY)");
        executeWithoutCommit(coordinator, "INSERT INTO " + table + " (id) VALUES (?) IF NOT EXISTS");
    }

    private static void executeWithoutCommit(int coordinator, String statement) {
        cluster.getNodes().forEach(node -> node.blockVerbs("PAXOS_COMMIT_REQ"));
        KEYS.forEach(key -> assertThat(cluster.executeOnNode(coordinator, ConsistencyLevel.ANY, statement, key)
                        .wasApplied())
                .isTrue());
    }
}
