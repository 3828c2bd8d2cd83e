package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.repository.Orders;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each error must name its cause and a remedy. The last test damages the catalog. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ErrorRemediesIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1));
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 5);
    }

    @Test
    @Order(1)
    void refusalOfADroppedTableLeadsToItsLastBackup() {
        cluster.executeDdl("CREATE TABLE shop.dropped (id int PRIMARY KEY)");
        String backupId = Orders.takeBackup(cluster);
        cluster.executeDdl("DROP TABLE shop.dropped");
        Orders.takeBackup(cluster);

        assertThat(readReason("restore", "latest", "--include", "shop.dropped", "--json"))
                .contains("matches no table", "schemafence list --table shop.dropped");
        assertThat(cluster.runJson("list", "--table", "shop.dropped").findValuesAsText("id"))
                .filteredOn(id -> !id.startsWith("point-"))
                .endsWith(backupId);
    }

    @Test
    @Order(2)
    void rolledBackCatalogNamesTheLostBackupAndTheReadOnlyRestore() throws IOException {
        String keptId = Orders.takeBackup(cluster);
        Path catalog = cluster.getRepositoryDirectory().resolve("catalog");
        Path older = FIXTURE.createDirectory().resolve("older");
        cluster.getManager(1).kill();
        CommandResult.runCommand(List.of("cp", "-a", catalog.toString(), older.toString()), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
        cluster.getManager(1).start();
        String lostId = Orders.takeBackup(cluster);
        cluster.getManager(1).kill();
        Files.move(catalog, older.resolveSibling("newer"));
        Files.move(older, catalog);
        cluster.getManager(1).start();
        Polling.waitUntil(
                "status reports the rollback",
                () -> cluster.runCli("status").stdout().contains("catalog_damaged"));

        assertThat(cluster.runCli("repository", "repair", "--dry-run").stdout())
                .containsPattern("Unlisted.*" + lostId)
                .contains("Holds");
        assertThat(readReason("restore", keptId, "--include", "shop.orders", "--rename", "shop=copy", "--json"))
                .contains("rolled back", "--read-only");
        cluster.runJson("restore", keptId, "--include", "shop.orders", "--rename", "shop=copy", "--read-only");
        Orders.checkRows(cluster, "copy.orders", 5);
    }

    private static String readReason(String... arguments) {
        return cluster.runCli(arguments).parseJson().path("reason").asText();
    }
}
