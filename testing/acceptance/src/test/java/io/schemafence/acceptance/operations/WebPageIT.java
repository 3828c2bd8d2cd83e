package io.schemafence.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.s3.S3Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the web page in Chromium against a real cluster. Screenshots go to target/web-page-*.png. */
@Tag("external")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WebPageIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Random RANDOM = new Random(1);

    private static TestCluster cluster;
    private static TcpProxy uploadProxy;
    private static ChromeDriver browser;

    @BeforeAll
    static void openPage() {
        S3Server store = FIXTURE.startMinio();
        uploadProxy = FIXTURE.registerResource(new TcpProxy(
                store.getEndpoint().getHost(),
                0,
                new InetSocketAddress(
                        store.getEndpoint().getHost(), store.getEndpoint().getPort())));
        // By default, a continuous backup omits a blocked node after 2 s, and can end before the page refreshes.
        cluster = FIXTURE.createCluster(
                settings -> store.configureCluster(settings, "web").putConfig("backup.unreachable_node_timeout", "1h"));
        cluster.getAgent(3)
                .putConfig(
                        "repository.s3.endpoint", uploadProxy.getHttpEndpoint().toString());
        cluster.start();
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                "CREATE TABLE shop.orders (id bigint PRIMARY KEY, content blob)");
        browser = Browser.startChromium(FIXTURE.createDirectory());
        FIXTURE.<AutoCloseable>registerResource(browser::quit);
        browser.get(cluster.getManager(1).getUrl());
    }

    @Test
    @Order(1)
    void showsNothingWithoutValidToken() {
        awaitText("sign-in", "API token");
        browser.findElement(By.id("token")).sendKeys("wrong", Keys.ENTER);
        awaitText("error", "unknown or revoked");
        assertThat(browser.findElement(By.id("dashboard")).isDisplayed()).isFalse();
        browser.findElement(By.id("token"))
                .sendKeys(
                        cluster.runJson("token", "create", "viewer")
                                .path("token")
                                .asText(),
                        Keys.ENTER);
        awaitText("summary", "No restorable backup");
    }

    @Test
    @Order(2)
    void showsHistoryAndProof() {
        List<JsonNode> backups = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            writeRows();
            cluster.executeDdl("ALTER TABLE shop.orders ADD column" + index + " int");
            backups.add(cluster.runJson("backup"));
        }
        awaitText("summary", "schemafence restore " + backups.get(7).path("id").asText());
        assertThat(browser.findElements(By.cssSelector("#timeline a.restorable")))
                .hasSize(8);
        assertThat(browser.findElements(By.cssSelector("#duration-chart circle, #size-chart circle")))
                .hasSize(16);

        browser.findElement(By.cssSelector("#timeline rect")).click();
        awaitText("backup", backups.get(0).path("id").asText());
        assertThat(readText("backup"))
                .contains(
                        "barrier at " + backups.get(0).path("barrier_epoch"),
                        "schema at " + backups.get(0).path("schema_epoch"));
        browser.findElement(By.linkText("Follow the newest backup")).click();
    }

    @Test
    @Order(3)
    void showsStragglerAndKeepsMarkupAsText() throws IOException {
        writeRows();
        uploadProxy.setBlocked(true);
        String id = cluster.runJson("backup", "--detach", "--exclude", "<img/src=x>.*")
                .path("id")
                .asText();
        await("only node 3 is a straggler")
                .pollInSameThread()
                .atMost(Duration.ofSeconds(20))
                .until(() -> readText("backup")
                        .lines()
                        .filter(line -> line.contains("straggler"))
                        .map(line -> line.split(" ")[0])
                        .toList()
                        .equals(List.of(cluster.getNode(3).getAddress())));
        assertThat(readText("backup")).contains(id + " running", "all except <img/src=x>.*");
        assertThat(browser.findElements(By.tagName("img"))).isEmpty();
        saveScreenshot("running");
        cluster.runJson("cancel", id);
        uploadProxy.setBlocked(false);
        awaitText("backup", id + " failed");
        awaitText(
                "summary",
                "schemafence restore " + cluster.runJson("backup").path("id").asText());
        saveScreenshot("restorable");
    }

    @Test
    @Order(4)
    void recommendsOnlyTheSourceFromBeforeALossOfData() {
        Object summary = browser.executeAsyncScript("""
                const [resolve] = arguments;
                const headers = { Authorization: `Bearer ${sessionStorage.getItem('schemafence-token')}` };
                const fetchJson = path => fetch(`api/v1/${path}`, { headers }).then(response => response.json());
                Promise.all([import(`${location.origin}/summary.js`), fetchJson('status'), fetchJson('backups/latest')])
                  .then(([{ renderSummary }, status, backup]) => {
                    status.problems = [{ code: 'data_lost', message: 'Lost.', remedy: 'schemafence restore EARLIER' }];
                    return renderSummary(status, { backup }).map(element => element.textContent).join(' ');
                  })
                  .then(resolve, error => resolve(String(error)));
                """);

        assertThat(summary)
                .asString()
                .startsWith("Data was lost")
                .contains("schemafence restore EARLIER")
                .containsOnlyOnce("schemafence restore");
    }

    @Test
    @Order(5)
    void loadsOnlyOwnAssetsAndSaysWhenItIsStale() {
        assertThat(
                        browser.executeScript(
                                "return [...new Set(performance.getEntriesByType('resource').map(entry => new URL(entry.name).origin))]"))
                .isEqualTo(List.of(cluster.getManager(1).getUrl()));
        assertThat(browser.manage().logs().get(LogType.BROWSER))
                .map(LogEntry::getMessage)
                .anyMatch(message -> message.contains("401"))
                .allMatch(message -> message.contains("Failed to load resource"));
        cluster.getManager(1).kill();
        awaitText("error", "This page is not current");
    }

    private static void writeRows() {
        for (int index = RANDOM.nextInt(10); index < 20; index++) {
            byte[] content = new byte[50_000];
            RANDOM.nextBytes(content);
            cluster.executeCql(
                    "INSERT INTO shop.orders (id, content) VALUES (?, ?)", RANDOM.nextLong(), ByteBuffer.wrap(content));
        }
        cluster.getNodes().forEach(node -> node.flushTables("shop"));
    }

    private static String readText(String elementId) {
        return browser.findElement(By.id(elementId)).getText();
    }

    private static void awaitText(String elementId, String expected) {
        Polling.waitUntil(
                "#" + elementId + " shows '" + expected + "'",
                () -> readText(elementId).contains(expected));
    }

    private static void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", "web-page-" + name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
    }
}
