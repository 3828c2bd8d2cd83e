package io.schemafence.acceptance.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class UnreplicatedEntryIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    @Test
    void provesAnEntryThatOnlyItsDeadCommitterHasApplied() {
        TestCluster cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(3).configureNodes(node -> node.putYaml("cms_await_timeout", "600s")));
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}",
                "CREATE TABLE shop.orders (id int PRIMARY KEY)");
        long previousEpoch = cluster.getNode(1).getEpoch();
        cluster.getNode(2).blockLogReplication();
        cluster.getNode(3).blockLogReplication();
        var unused = CompletableFuture.runAsync(
                () -> cluster.executeOnNode(1, ConsistencyLevel.ONE, "ALTER TABLE shop.orders ADD note text"));
        Polling.waitUntil(
                "the first node has applied the change",
                () -> cluster.getNode(1).getEpoch() > previousEpoch);
        cluster.getNode(1).kill();

        JsonNode backup = cluster.runJson("backup");

        assertThat(backup.path("status").asText()).isEqualTo("restorable");
        assertThat(backup.path("schema_epoch").asLong()).isGreaterThan(previousEpoch);
    }
}
