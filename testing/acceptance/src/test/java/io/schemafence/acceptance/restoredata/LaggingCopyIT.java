package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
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
    private static Path original;
    private static Path copy;
    private static List<Path> firstNodesLatePacks;
    private static List<String> allRows;
    private static List<String> earlyRows;
    private static String wholeBackupId;
    private static String partialBackupId;
    private static String partialPointId;

    @BeforeAll
    static void copyAllButTheNewestPacks() throws IOException {
        copy = FIXTURE.createDirectory();
        List<Path> earlyFiles;
        String firstHostId;
        try (TestCluster source = FIXTURE.startCluster(
                settings -> settings.nodeCount(2).continuous(true).putConfig(ClusterSettings.WINDOW_KEY, "1d"))) {
            original = source.getRepositoryDirectory();
            source.executeDdl(
                    TableRows.createKeyspace("shop", 2), "CREATE TABLE shop.orders (k int PRIMARY KEY, v blob)");
            TableRows.insertBlobs(source, "shop.orders", 0, 100, 1000);
            earlyRows = TableRows.readRows(source, "SELECT * FROM shop.orders");
            wholeBackupId =
                    source.runJson("backup", "--require-all-replicas").get("id").asText();
            ContinuousBackups.awaitBases(source);
            ContinuousBackups.awaitNewPoint(source);
            earlyFiles = TableFiles.listFiles(original);
            TableRows.insertBlobs(source, "shop.orders", 100, 100, 1000);
            allRows = TableRows.readRows(source, "SELECT * FROM shop.orders");
            firstHostId = source.getNode(1).getHostId().toString();
            partialBackupId =
                    source.runJson("backup", "--require-all-replicas").get("id").asText();
            partialPointId = ContinuousBackups.awaitNewPoint(source);
        }
        for (Path file : TableFiles.listFiles(original)) {
            if (earlyFiles.contains(file) || !file.getFileName().toString().startsWith("pack")) {
                Path copied = copy.resolve(original.relativize(file));
                Files.createDirectories(copied.getParent());
                Files.copy(file, copied);
            }
        }
        firstNodesLatePacks = TableFiles.listFiles(original).stream()
                .map(original::relativize)
                .filter(file -> file.toString().contains(firstHostId) && Files.notExists(copy.resolve(file)))
                .toList();
        target = FIXTURE.startCluster(settings -> settings.nodeCount(2).repository(copy.toUri()));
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
    void aSourceThatOnlyOneReplicaLacksNeedsAllowIncomplete() throws IOException {
        try (Closer arrivals = Closer.create()) {
            for (Path pack : firstNodesLatePacks) {
                MoreFiles.createParentDirectories(copy.resolve(pack));
                Path copied = Files.copy(original.resolve(pack), copy.resolve(pack));
                arrivals.register(() -> Files.delete(copied));
            }

            CommandResult plan = target.runCli("restore", partialBackupId, "--dry-run");

            assertThat(plan.exitCode()).isEqualTo(1);
            assertThat(plan.stdout()).contains("have not arrived", "the other replicas hold every write");
            target.runJson("restore", partialBackupId, "--allow-incomplete", "--rename", "shop=from_replica");
            assertThat(TableRows.readRows(target, "SELECT * FROM from_replica.orders"))
                    .isEqualTo(allRows);
        }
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
