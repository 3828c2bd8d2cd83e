package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An asynchronous copy of the repository has the metadata of the newest backup and points, but not yet their newest packs. */
class LaggingCopyIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster target;
    private static List<String> earlyRows;
    private static String wholeBackupId;
    private static String partialBackupId;
    private static String partialPointId;

    @BeforeAll
    static void copyAllButTheNewestPacks() throws IOException {
        Path copy = FIXTURE.createDirectory();
        Path original;
        List<Path> earlyFiles;
        try (TestCluster source = FIXTURE.startCluster(
                settings -> settings.nodeCount(1).continuous(true).putConfig(ClusterSettings.WINDOW_KEY, "1d"))) {
            original = source.getRepositoryDirectory();
            source.executeDdl(
                    TableRows.createKeyspace("shop", 1), "CREATE TABLE shop.orders (k int PRIMARY KEY, v blob)");
            TableRows.insertBlobs(source, "shop.orders", 0, 100, 1000);
            earlyRows = TableRows.readRows(source, "SELECT * FROM shop.orders");
            wholeBackupId = source.runJson("backup").get("id").asText();
            ContinuousBackups.awaitBases(source);
            ContinuousBackups.awaitNewPoint(source);
            earlyFiles = TableFiles.listFiles(original);
            TableRows.insertBlobs(source, "shop.orders", 100, 100, 1000);
            partialBackupId = source.runJson("backup").get("id").asText();
            partialPointId = ContinuousBackups.awaitNewPoint(source);
        }
        for (Path file : TableFiles.listFiles(original)) {
            if (earlyFiles.contains(file) || !file.getFileName().toString().startsWith("pack")) {
                Path copied = copy.resolve(original.relativize(file));
                Files.createDirectories(copied.getParent());
                Files.copy(file, copied);
            }
        }
        target = FIXTURE.startCluster(settings -> settings.nodeCount(1).repository(copy.toUri()));
    }

    @Test
    void latestIsTheNewestWholeBackup() {
        JsonNode restore = target.runJson("restore", "latest", "--rename", "shop=from_backup");

        assertThat(restore.get("backup_id").asText()).isEqualTo(wholeBackupId);
        assertThat(restore.get("warnings").toString()).contains("lacks objects", partialBackupId);
        assertThat(TableRows.readRows(target, "SELECT * FROM from_backup.orders"))
                .isEqualTo(earlyRows);
    }

    @Test
    void latestPointIsTheNewestWholePoint() {
        JsonNode restore = target.runJson("restore", "latest-point", "--rename", "shop=from_point");

        assertThat(restore.get("warnings").toString()).contains("lacks objects");
        assertThat(TableRows.readRows(target, "SELECT * FROM from_point.orders"))
                .isEqualTo(earlyRows);
    }

    @Test
    void downloadTakesTheNewestWholeBackupToo() {
        CommandResult download = target.runCli(
                        "download",
                        "latest",
                        "--output-directory",
                        FIXTURE.createDirectory().toString())
                .requireSuccess();

        assertThat(download.stderr()).contains("latest is " + wholeBackupId);
    }

    @Test
    void dryRunOfAPartialSourceIsRefused() {
        for (String id : List.of(partialBackupId, partialPointId)) {
            CommandResult plan = target.runCli("restore", id, "--dry-run");

            assertThat(plan.exitCode()).isEqualTo(1);
            assertThat(plan.stdout()).contains("shop.orders is damaged");
        }
    }
}
