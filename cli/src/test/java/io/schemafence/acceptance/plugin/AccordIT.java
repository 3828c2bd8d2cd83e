package io.schemafence.acceptance.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.TableId;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Accord acknowledges a transaction before a quorum has applied it, so no snapshot is known to hold it. */
class AccordIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        // Recovery would apply the transaction whose messages the test drops.
        Map<String, Object> accord = Map.of("enabled", true, "fetch_txn", "600s", "recover_txn", "600s");
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(2).cmsCount(1).configureNodes(node -> node.putYaml("accord", accord)));
        cluster.executeDdl(
                "CREATE KEYSPACE bank WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 2}",
                "CREATE TABLE bank.branches (id int PRIMARY KEY)",
                "CREATE TABLE bank.accounts (id int PRIMARY KEY, balance int) WITH transactional_mode = 'full'");
    }

    @Test
    void writeAcknowledgedAtAllIsMissingFromReplica() {
        UUID tableId = cluster.executeCql(
                        "SELECT id FROM system_schema.tables WHERE keyspace_name = 'bank' AND table_name = 'accounts'")
                .one()
                .getUuid(0);
        cluster.getNode(2).blockVerbs("ACCORD_APPLY_REQ");
        AtomicInteger nextId = new AtomicInteger();
        await().atMost(Polling.TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> cluster.executeOnNode(
                        1,
                        ConsistencyLevel.ALL,
                        "INSERT INTO bank.accounts (id, balance) VALUES (?, 100)",
                        nextId.incrementAndGet()));

        try (var snapshot = new PluginProbe(cluster.getNode(2)).openSnapshot("bank.accounts")) {
            assertThat(snapshot.pinned().getTableIdsList()).contains(new TableId(tableId).toBytes());
            assertThat(snapshot.describeTable(tableId)).isEmpty();
        } finally {
            cluster.clearMessageFilters();
        }
    }

    @Test
    void backupNamesAccordTableAndIsRestorableOnlyWithoutIt() {
        CommandResult result = cluster.runCli("backup", "--json");
        JsonNode backup = result.parseJson();

        assertThat(result.exitCode()).isEqualTo(3);
        assertThat(backup.get("status").asText()).isNotEqualTo("restorable");
        assertThat(backup.get("reason").asText()).contains("bank.accounts", "Accord");
        assertThat(cluster.runJson("backup", "--exclude", "bank.accounts")
                        .get("status")
                        .asText())
                .isEqualTo("restorable");
    }
}
