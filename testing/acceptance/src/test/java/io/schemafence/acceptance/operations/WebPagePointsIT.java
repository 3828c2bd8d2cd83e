package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.repository.Orders;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;

/** The web page must name what the commands name. */
@Tag("external")
class WebPagePointsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ChromeDriver browser;
    private static String backupId;

    @BeforeAll
    static void openPage() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1));
        Orders.createTable(cluster);
        backupId = Orders.takeBackup(cluster);
        browser = Browser.startChromium(FIXTURE.createDirectory());
        FIXTURE.<AutoCloseable>registerResource(browser::quit);
        browser.get(cluster.getManager(1).getUrl());
        awaitText("sign-in", "API token");
        browser.findElement(By.id("token"))
                .sendKeys(
                        cluster.runJson("token", "create", "viewer")
                                .path("token")
                                .asText(),
                        Keys.ENTER);
    }

    @Test
    void offersAndShowsANewerRecoveryPoint() {
        awaitText("summary", "schemafence restore point-");
        assertThat(readText("summary")).containsSubsequence("restore point-", "restore " + backupId);

        String pointId = cluster.runJson("show", "latest-point").path("id").asText();
        browser.executeScript("location.hash = arguments[0]", pointId);
        awaitText("backup", pointId + " restorable");
    }

    @Test
    void linkToAnExpiredBackupShowsNoOtherBackup() {
        browser.executeScript("location.hash = '20200101T000000Z-abcdef'");

        awaitText("backup", "20200101T000000Z-abcdef does not exist or has expired");
    }

    @Test
    void outageOfTheStoreIsNotShownAsAnEmptyRepository() throws IOException {
        Path repository = cluster.getRepositoryDirectory();
        Path unmounted = Files.move(repository, repository.resolveSibling("unmounted"));
        try {
            awaitText("timeline", "cannot be listed");
        } finally {
            // A write that was in progress may have created the directory again.
            if (Files.exists(repository)) {
                Files.move(repository, repository.resolveSibling("mount-point"));
            }
            Files.move(unmounted, repository);
        }
    }

    @Test
    void warnsOfIncompleteRolesAndKeepsMarkupInProblemsAsText() {
        ObjectNode backup = (ObjectNode) cluster.runJson("show", backupId);
        backup.withArrayProperty("keyspace_coverage")
                .addObject()
                .put("coverage", "insufficient")
                .putArray("keyspaces")
                .add("system_auth");
        ObjectNode status = (ObjectNode) cluster.runCli("status", "--json").parseJson();
        status.withArrayProperty("problems")
                .addObject()
                .put("message", "Column <img src=x>")
                .put("remedy", "");

        Object text = browser.executeAsyncScript("""
        const [status, backup, returnText] = arguments;
        import('/summary.js').then(module => returnText(module
            .renderSummary(JSON.parse(status), { backup: JSON.parse(backup) })
            .map(element => element.textContent).join()));
        """, status.toString(), backup.toString());

        assertThat(text).asString().contains("Its roles are incomplete", "Column <img src=x>");
    }

    private static String readText(String elementId) {
        return browser.findElement(By.id(elementId)).getText();
    }

    private static void awaitText(String elementId, String expected) {
        Polling.waitUntil(
                "#" + elementId + " shows '" + expected + "'",
                () -> readText(elementId).contains(expected));
    }
}
