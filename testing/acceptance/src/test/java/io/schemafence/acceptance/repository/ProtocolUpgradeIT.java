package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Upgrades a cluster from the programs of 0.3.0, which have no backup protocol version. */
@EnabledIfSystemProperty(named = ProtocolUpgradeIT.LAUNCHER_PROPERTY, matches = ".+")
class ProtocolUpgradeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** The path of {@code bin/schemafence} of version 0.3.0. */
    static final String LAUNCHER_PROPERTY = "schemafence.previous.launcher";

    @Test
    void programsOfTwoVersionsRefuseEachOtherAndTheUpgradeKeepsEveryRow() {
        TestCluster cluster = FIXTURE.createCluster(
                settings -> settings.nodeCount(1).managerCount(1).configureNodes(node -> node.pluginEnabled(false)));
        ServiceProcess agent = cluster.getAgent(1);
        ServiceProcess manager = cluster.getManager(1);
        usePreviousVersion(agent, "agent");
        usePreviousVersion(manager, "manager");
        cluster.start();
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 10);
        String previousId = Orders.takeBackup(cluster);

        restartProcess(manager, () -> manager.setCommandMapper(UnaryOperator.identity()));
        Orders.writeRows(cluster, 10, 20);
        assertBackupFails(cluster, "the agent has backup protocol version 0, but the manager has version");
        assertThat(cluster.runCli("status", "--json").stdout()).contains("version_mismatch");

        restartProcess(agent, () -> agent.setCommandMapper(UnaryOperator.identity()));
        restartProcess(manager, () -> usePreviousVersion(manager, "manager"));
        Orders.writeRows(cluster, 20, 30);
        assertBackupFails(cluster, "the manager has backup protocol version 0, but the agent has version");

        restartProcess(manager, () -> manager.setCommandMapper(UnaryOperator.identity()));
        assertRestores(cluster, Orders.takeBackup(cluster), 30);
        assertRestores(cluster, previousId, 10);
    }

    private static void assertBackupFails(TestCluster cluster, String expectedReason) {
        Polling.waitUntil(
                "the node is ready",
                () -> cluster.runCli("status", "--json")
                        .parseJson()
                        .at("/nodes/0/ready")
                        .asBoolean());
        JsonNode backup = cluster.runCli("backup", "--json").parseJson();
        assertThat(backup.path("status").asText()).as("status of %s", backup).isEqualTo("failed");
        assertThat(backup.path("reason").asText()).contains(expectedReason);
    }

    private static void usePreviousVersion(ServiceProcess process, String subcommand) {
        process.setCommandMapper(command -> List.of(
                System.getProperty(LAUNCHER_PROPERTY),
                "--config",
                process.getDirectory().resolve("schemafence.yaml").toString(),
                subcommand));
    }

    private static void restartProcess(ServiceProcess process, Runnable change) {
        process.stop();
        change.run();
        process.start();
    }

    private static void assertRestores(TestCluster cluster, String id, int rowCount) {
        cluster.runJson("restore", id, "--include", "shop.orders", "--rename", "shop.orders=shop.restored_" + rowCount);
        Orders.checkRows(cluster, "shop.restored_" + rowCount, rowCount);
    }
}
