package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitRestore;
import static io.schemafence.acceptance.restoredata.Restores.blockDownloads;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpBaseItems;
import static io.schemafence.acceptance.restoredata.Restores.readProblems;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.process.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A table that a restore touches during a backup is saved whole or named. Each test has its own keyspace. */
class BackupDuringRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(2).cmsCount(1).configureNodes(Restores::isolateReplicas));
    }

    @Test
    void tablesThatAreRestoredBetweenTheSnapshotsOfTwoNodesAreSavedWhole() {
        String filledId = createAndBackUpBaseItems(cluster, "filled", 1);
        String createdId = createAndBackUpBaseItems(cluster, "created", 1);
        cluster.executeCql("TRUNCATE filled.items");
        cluster.executeDdl(
                "DROP TABLE created.items",
                TableRows.createKeyspace("bulk", 2),
                "CREATE TABLE bulk.items (k int PRIMARY KEY, v blob)");
        cluster.runJson("rate-limit", "500KB/s");
        ContinuousBackups.configureAgents(cluster);
        TableRows.insertBlobs(cluster, "bulk.items", 1, 1500, 100_000);
        String backupId = cluster.runJson("backup", "--detach", "--exclude", "*.copy")
                .get("id")
                .asText();
        awaitRestore(
                cluster,
                backupId,
                "has both snapshots",
                backup -> backup.path("nodes").findValuesAsText("state").equals(List.of("uploading", "uploading")));

        cluster.runJson("restore", filledId);
        cluster.runJson("restore", createdId);
        cluster.getAgent(2).kill();
        cluster.start();
        cluster.runJson("rate-limit", "unlimited");

        JsonNode backup = awaitEnd(cluster, backupId);
        assertThat(backup.get("status").asText()).as(backup.toString()).isEqualTo("restorable");
        for (String keyspace : List.of("filled", "created")) {
            cluster.runJson(
                    "restore", backupId, "--include", keyspace + ".*", "--rename", keyspace + "=" + keyspace + "_copy");
            assertThat(TableRows.readRows(cluster, "SELECT k, v FROM " + keyspace + "_copy.items"))
                    .hasSize(100)
                    .isEqualTo(TableRows.readRows(cluster, "SELECT k, v FROM " + keyspace + ".items"));
        }
    }

    @Test
    void tableStaysUnfinishedAfterAClientReplacesItsComment() throws IOException {
        String restoreId = alterTableDuringRestore("commented", "comment = 'owner: team a'", "--read-only");

        awaitEnd(cluster, restoreId);

        assertTableIsReportedAsUnfinished("commented");
    }

    @Test
    void tableStaysUnfinishedAfterAClientReplacesItsCommentAndCompaction() throws IOException {
        String restoreId = alterTableDuringRestore(
                "altered",
                "comment = 'owner: team a' AND compaction = {'class': 'LeveledCompactionStrategy'}",
                "--yes");

        awaitEnd(cluster, restoreId);

        assertTableIsReportedAsUnfinished("altered");
        assertThat(cluster.executeCql("SELECT JSON comment, compaction FROM system_schema.tables"
                                + " WHERE keyspace_name = 'altered' AND table_name = 'copy'")
                        .one()
                        .getString(0))
                .contains("owner: team a", "LeveledCompactionStrategy");
    }

    @Test
    void tableOfAReadOnlyRestoreStaysUnfinishedAfterAClientReplacesItsCommentAndCompaction() throws IOException {
        String restoreId = alterTableDuringRestore(
                "unrecorded",
                "comment = 'owner: team a' AND compaction = {'class': 'LeveledCompactionStrategy'}",
                "--read-only");

        String backupId = awaitEnd(cluster, restoreId).get("backup_id").asText();
        assertTableIsReportedAsUnfinished("unrecorded");

        cluster.runJson(
                "restore",
                backupId,
                "--rename",
                "unrecorded.items=unrecorded.copy",
                "--replace",
                "--skip-safety-backup",
                "--yes");
        assertTableIsFinished("unrecorded.copy");

        // A read-only restore cannot replace a table of the owner.
        cluster.executeDdl("DROP TABLE unrecorded.copy");
        cluster.runJson("restore", backupId, "--rename", "unrecorded.items=unrecorded.copy", "--read-only");
        assertTableIsFinished("unrecorded.copy");
    }

    @Test
    void tableIsNamedIfItsRestoreStartsAfterTheBackupAndLosesItsMark() throws IOException {
        String sourceId = createSourceBackup("later");
        try (Closeable outage = blockDownloads(FIXTURE, cluster)) {
            Restores.createItems(cluster, "slow", 2);
            SafetyBackups.throttleUploads(cluster, "slow");
            String backupId = cluster.runJson("backup", "--detach", "--include", "slow.*")
                    .get("id")
                    .asText();
            SafetyBackups.awaitSnapshots(cluster, 2);
            String restoreId = startRestore(cluster, sourceId, "--rename", "later.items=slow.copy");
            awaitRestore(
                    cluster,
                    restoreId,
                    "is importing",
                    restore -> restore.get("phase").asText().equals("importing"));
            cluster.executeDdl(
                    "ALTER TABLE slow.copy WITH comment = '' AND compaction = {'class': 'LeveledCompactionStrategy'}");
            cluster.getAgent(2).kill();
            cluster.start();
            SafetyBackups.resumeUploads(cluster);

            JsonNode backup = awaitEnd(cluster, backupId);
            cluster.runJson("cancel", restoreId);
            assertThat(backup.path("reason_code").asText())
                    .as(backup.toString())
                    .isEqualTo("restore_unfinished");
        }
    }

    /** Sets {@code options} before any row is imported, checks a backup at that time, and returns the restore's ID. */
    private static String alterTableDuringRestore(String keyspace, String options, String restoreFlag)
            throws IOException {
        String backupId = createSourceBackup(keyspace);
        try (Closeable outage = blockDownloads(FIXTURE, cluster)) {
            String restoreId =
                    startRestore(cluster, backupId, "--rename", keyspace + ".items=" + keyspace + ".copy", restoreFlag);
            awaitRestore(
                    cluster,
                    restoreId,
                    "is importing",
                    restore -> restore.get("phase").asText().equals("importing"));
            cluster.executeDdl("ALTER TABLE " + keyspace + ".copy WITH " + options);
            assertBackupNamesTable(keyspace);
            return restoreId;
        }
    }

    private static String createSourceBackup(String keyspace) {
        // The two backups of the roles keep the one under test from reusing a blocked pack.
        cluster.runJson("backup", "--include", "system_auth.*");
        String backupId = createAndBackUpBaseItems(cluster, keyspace, 2);
        cluster.runJson("backup", "--include", "system_auth.*");
        return backupId;
    }

    private static void assertTableIsFinished(String table) {
        assertThat(cluster.executeCql("DESCRIBE TABLE " + table).map(row -> row.getString("create_statement")))
                .noneMatch(statement -> statement.contains("incomplete"));
        cluster.runJson("backup", "--include", table);
    }

    private static void assertTableIsReportedAsUnfinished(String keyspace) {
        assertBackupNamesTable(keyspace);
        Polling.waitUntil(
                "status names the table",
                () -> readProblems(cluster, "restore_unfinished").contains(keyspace + ".copy"));
        assertBackupNamesTable(keyspace);
    }

    private static void assertBackupNamesTable(String keyspace) {
        JsonNode backup = cluster.runCli("backup", "--include", keyspace + ".copy", "--json")
                .parseJson();
        assertThat(backup.path("reason_code").asText()).as(backup.toString()).isEqualTo("restore_unfinished");
        assertThat(backup.path("reason").asText()).contains(keyspace + ".copy");
    }
}
