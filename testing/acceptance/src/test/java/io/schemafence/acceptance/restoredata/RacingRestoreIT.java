package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.awaitRestore;
import static io.schemafence.acceptance.restoredata.Restores.blockDownloads;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpBaseItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.readProblems;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static io.schemafence.acceptance.restoredata.Restores.startRestoreWithFault;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.cluster.TaskControl;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Other clients and other restores act on a table while it is restored. Each test has its own keyspace. */
class RacingRestoreIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(
                settings -> settings.nodeCount(2).cmsCount(1).configureNodes(Restores::isolateReplicas));
    }

    /** Returns the ID of a replacement whose safety backup has its snapshots, and uploads until it is resumed. */
    private static String startThrottledReplace(String keyspace) {
        String backupId = createAndBackUpBaseItems(cluster, keyspace, 2);
        SafetyBackups.throttleUploads(cluster, keyspace);
        String restoreId = startRestore(cluster, backupId, "--replace", "--yes");
        SafetyBackups.awaitSnapshots(cluster, 2);
        return restoreId;
    }

    private static boolean isBlocked(String keyspace) {
        return cluster.executeOnNode(
                                1,
                                ConsistencyLevel.ONE,
                                "SELECT * FROM system_schema.triggers WHERE keyspace_name = ?",
                                keyspace)
                        .one()
                != null;
    }

    @Test
    void replaceFillsTheReplicasOfAReplicationThatChangedDuringTheDownload() throws IOException {
        String backupId = createAndBackUpBaseItems(cluster, "widened", 1);
        String restoreId;
        try (Closeable outage = blockDownloads(FIXTURE, cluster)) {
            restoreId = startRestore(cluster, backupId, "--replace", "--yes");
            cluster.executeDdl(
                    "ALTER KEYSPACE widened WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
        }

        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM widened.items")).hasSize(100);
        assertThat(readLocalKeys(cluster, 2, "SELECT k FROM widened.items")).hasSize(100);
    }

    @Test
    void everyWriteAcknowledgedDuringAReplaceIsInTheTableOrTheSafetyBackup() {
        String backupId = createAndBackUpBaseItems(cluster, "busy", 2);
        CompletableFuture<CommandResult> restore =
                cluster.getCli().runAsync("restore", backupId, "--replace", "--yes", "--json");
        Set<Integer> acknowledgedKeys = new HashSet<>();
        Set<String> errors = new HashSet<>();
        for (int key = 1000; !restore.isDone(); key++) {
            try {
                cluster.executeOnNode(
                        key % 2 + 1, ConsistencyLevel.QUORUM, "INSERT INTO busy.items (k, v) VALUES (?, 0x01)", key);
                acknowledgedKeys.add(key);
            } catch (DriverException e) {
                errors.add(e.getMessage());
            }
        }

        cluster.runJson(
                "restore",
                restore.join()
                        .requireSuccess()
                        .parseJson()
                        .get("safety_backup_id")
                        .asText(),
                "--rename",
                "busy=busy_before");
        assertThat(acknowledgedKeys).isNotEmpty();
        acknowledgedKeys.removeAll(readLocalKeys(cluster, 1, "SELECT k FROM busy.items"));
        acknowledgedKeys.removeAll(readLocalKeys(cluster, 1, "SELECT k FROM busy_before.items"));
        assertThat(acknowledgedKeys.size()).as("lost writes").isZero();
        assertThat(errors).anyMatch(error -> error.contains("WritesAreBlockedWhileARestoreReplacesThisTable"));
        cluster.executeCql("INSERT INTO busy.items (k, v) VALUES (-1, 0x01)");
        cluster.executeCql("INSERT INTO busy_before.items (k, v) VALUES (-1, 0x01)");
    }

    @Test
    void successorBacksUpAgainAfterTheWriteBlockWasRemoved() {
        String restoreId = startThrottledReplace("resumed");
        cluster.getManager(1).kill();
        int logLength = cluster.getManager(1).readLog().length();
        cluster.executeDdl("DROP TRIGGER \"" + restoreId + "\" ON resumed.items");
        cluster.executeCql("INSERT INTO resumed.items (k) VALUES (-1)");
        cluster.start();
        SafetyBackups.awaitSnapshots(cluster, 2);
        // The trigger appears before the successor reads the schema again, which would undo an earlier drop.
        Polling.waitUntil(
                "the successor has blocked writes",
                () -> cluster.getManager(1).readLog().indexOf(restoreId + " has blocked writes", logLength) >= 0);
        cluster.executeDdl("DROP TRIGGER \"" + restoreId + "\" ON resumed.items");
        cluster.executeCql("INSERT INTO resumed.items (k) VALUES (-2)");
        SafetyBackups.resumeUploads(cluster);

        JsonNode restore = awaitEnd(cluster, restoreId);

        assertCompleted(restore);
        assertThat(cluster.getManager(1).readLog()).contains(restoreId + " repeats its safety backup");
        SafetyBackups.assertNoWriteIsLost(cluster, "resumed", restore, Set.of(-1, -2));
    }

    @Test
    void dropIsRejectedIfTheWriteBlockWasRemovedAfterItsConfirmation() {
        String restoreId = startThrottledReplace("guarded");
        // Before the drop, the restore waits until node 2 has applied this change.
        cluster.getNode(2).blockLogReplication();
        Node coordinator =
                CqlSessions.awaitNode(cluster.getSession(), cluster.getNode(1).getAddress());
        long epoch = cluster.getNode(1).getEpoch();
        var unusedCreation = cluster.getSession()
                .executeAsync(SimpleStatement.newInstance("CREATE TYPE guarded.unused (f int)")
                        .setNode(coordinator));
        Polling.waitUntil("node 2 lags", () -> cluster.getNode(1).getEpoch() > epoch);
        SafetyBackups.resumeUploads(cluster);
        awaitRestore(
                cluster,
                restoreId,
                "is creating the schema",
                restore -> restore.get("phase").asText().equals("creating_schema"));
        var unusedDrop = cluster.getSession()
                .executeAsync(SimpleStatement.newInstance("DROP TRIGGER \"" + restoreId + "\" ON guarded.items")
                        .setNode(coordinator));
        Polling.waitUntil("writes are unblocked", () -> !isBlocked("guarded"));
        cluster.clearMessageFilters();

        JsonNode restore = awaitEnd(cluster, restoreId);

        assertThat(restore.path("reason").asText())
                .as("%s", restore)
                .contains("guarded.items", "write block", "No table was dropped")
                .doesNotContain("been dropped", "brings them back");
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM guarded.items")).hasSize(200);
    }

    @Test
    void replaceBacksUpAgainAfterAnImportDuringTheWriteBlock() throws IOException {
        cluster.executeDdl(
                TableRows.createKeyspace("exported", 2), "CREATE TABLE exported.items (k int PRIMARY KEY, v blob)");
        cluster.executeCql("INSERT INTO exported.items (k) VALUES (-1)");
        cluster.getNode(1)
                .runNodetool("snapshot", "--tag", "export", "exported")
                .requireSuccess();
        Path snapshot = TableFiles.listFiles(
                        cluster.getNode(1).getDataDirectory().resolve("exported"))
                .stream()
                .map(Path::getParent)
                .filter(directory -> directory.endsWith("export"))
                .findFirst()
                .orElseThrow();
        String restoreId = startThrottledReplace("imported");
        cluster.getNode(1)
                .runNodetool("import", "imported", "items", snapshot.toString())
                .requireSuccess();
        SafetyBackups.resumeUploads(cluster);

        JsonNode restore = awaitEnd(cluster, restoreId);

        assertCompleted(restore);
        SafetyBackups.assertNoWriteIsLost(cluster, "imported", restore, Set.of(-1));
    }

    @Test
    void managerOfAnotherRepositoryKeepsTheWriteBlock() {
        String restoreId = startThrottledReplace("foreign");
        ServiceProcess manager = ServiceProcess.createManager(
                FIXTURE.createDirectory(), cluster.getNode(2).getAddress(), cluster.getCli());
        manager.putConfig("repository.uri", FIXTURE.createDirectory().toUri().toString());
        TaskControl tasks = manager.enableTaskControl();
        try {
            manager.start();
            tasks.runTask("connections");
            // This task removes abandoned blocks.
            tasks.runTask("pending-nodes");
        } finally {
            manager.kill();
        }
        boolean isStillBlocked = isBlocked("foreign");
        SafetyBackups.resumeUploads(cluster);

        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(isStillBlocked).as("writes are blocked").isTrue();
    }

    @Test
    void successorUnblocksTheWritesOfAReplaceThatWasCancelledBeforeTheDrop() {
        String backupId = createAndBackUpBaseItems(cluster, "blocked", 2);
        String selectTriggers = "SELECT trigger_name FROM system_schema.triggers WHERE keyspace_name = 'blocked'";
        cluster.getNode(2).blockLogReplication();
        String restoreId = startRestore(cluster, backupId, "--replace", "--yes");
        Polling.waitUntil(
                "writes are blocked",
                () -> cluster.executeOnNode(1, ConsistencyLevel.ONE, selectTriggers)
                                .one()
                        != null);
        // Without the agent of the only CMS member, the first manager cannot release the restore.
        cluster.getAgent(1).kill();
        assertThat(cluster.runJson("cancel", restoreId).get("reason").asText()).contains("Nothing was changed");
        cluster.getManager(1).kill();

        cluster.clearMessageFilters();
        cluster.start();

        Polling.waitUntil(
                "the restore is released",
                () -> cluster.runJson("audit")
                        .valueStream()
                        .anyMatch(entry -> entry.get("action").asText().equals("restore_released")
                                && entry.at("/details/id").asText().equals(restoreId)));
        cluster.awaitSchemaAgreement();
        cluster.executeCql("INSERT INTO blocked.items (k, v) VALUES (-1, 0x01)");
        assertThat(readLocalKeys(cluster, 2, "SELECT k FROM blocked.items")).hasSize(101);
    }

    @Test
    void replaceThatEndsAfterTheDropNamesTheCommandThatUndoesIt() {
        String backupId = createAndBackUpBaseItems(cluster, "undone", 2);
        cluster.executeCql("INSERT INTO undone.items (k, v) VALUES (-1, 0x01)");
        String selectComment = "SELECT comment FROM system_schema.tables WHERE keyspace_name = 'undone'";
        SafetyBackups.throttleUploads(cluster, "undone");
        String restoreId = startRestore(cluster, backupId, "--replace", "--yes");
        // Node 2 has applied the write block, and needs no further log entry for the safety backup.
        SafetyBackups.awaitSnapshots(cluster, 2);
        cluster.getNode(2).blockLogReplication();
        SafetyBackups.resumeUploads(cluster);
        Polling.waitUntil(
                "the table is created again",
                () -> cluster.executeOnNode(1, ConsistencyLevel.ONE, selectComment).all().stream()
                        .anyMatch(row -> row.getString(0).startsWith("[incomplete")));

        JsonNode cancelled = cluster.runJson("cancel", restoreId);
        cluster.clearMessageFilters();
        cluster.awaitSchemaAgreement();

        String safetyBackupId = cancelled.get("safety_backup_id").asText();
        String undoCommand = "schemafence restore " + safetyBackupId + " --replace";
        assertThat(cancelled.get("reason").asText()).contains("dropped", undoCommand);
        assertThat(readProblems(cluster, "replace_unfinished")).contains("undone.items", undoCommand);
        cluster.runJson("restore", safetyBackupId, "--replace", "--yes");
        assertThat(readLocalKeys(cluster, 2, "SELECT k FROM undone.items")).hasSize(201);
        assertThat(readProblems(cluster, "replace_unfinished")).isEmpty();
    }

    @Test
    void onlyOneOfTwoRestoresFillsAnEmptyTable() {
        cluster.executeDdl(
                TableRows.createKeyspace("twice", 2), "CREATE TABLE twice.counts (k int PRIMARY KEY, v counter)");
        cluster.executeCql("UPDATE twice.counts SET v = v + 7 WHERE k = 1");
        String backupId =
                cluster.runJson("backup", "--include", "twice.*").get("id").asText();

        for (int round = 0; round < 3; round++) {
            cluster.executeCql("TRUNCATE twice.counts");
            CompletableFuture<CommandResult> first = cluster.getCli().runAsync("restore", backupId);
            CompletableFuture<CommandResult> second = cluster.getCli().runAsync("restore", backupId, "--read-only");

            assertThat(List.of(first.join().exitCode(), second.join().exitCode()))
                    .as("%s %s", first.join(), second.join())
                    .containsExactlyInAnyOrder(0, 1);
            assertThat(cluster.executeCql("SELECT v FROM twice.counts").one().getLong(0))
                    .isEqualTo(7);
        }
    }

    @Test
    void truncationBetweenTheImportsOfTwoNodesFailsTheRestore() throws IOException {
        String backupId = createAndBackUpBaseItems(cluster, "emptied", 2);
        cluster.executeCql("TRUNCATE emptied.items");
        String restoreId = startRestoreWithFault(FIXTURE, cluster, cluster.getAgent(2)::pause, backupId);
        Polling.waitUntil(
                "node 1 has imported",
                () -> !readLocalKeys(cluster, 1, "SELECT k FROM emptied.items").isEmpty());

        cluster.executeCql("TRUNCATE emptied.items");
        cluster.getAgent(2).resume();

        assertThat(awaitEnd(cluster, restoreId).get("reason").asText()).contains("truncated table emptied.items");
    }

    @Test
    void dropOfOneTableBeforeTheImportDoesNotStopTheOthers() throws IOException {
        Restores.createBaseItems(cluster, "pair", 2);
        cluster.executeDdl("CREATE TABLE pair.dropped (k int PRIMARY KEY)");
        cluster.executeCql("INSERT INTO pair.dropped (k) VALUES (1)");
        String restoreId = startRestoreWithFault(
                FIXTURE,
                cluster,
                () -> cluster.executeDdl("DROP TABLE pair_copy.dropped"),
                Restores.backUpKeyspace(cluster, "pair"),
                "--rename",
                "pair=pair_copy");

        assertThat(awaitEnd(cluster, restoreId).get("reason").asText())
                .contains("pair_copy.dropped", "Restored 1 of 2 tables");
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM pair_copy.items")).hasSize(100);
    }

    @Test
    void alteredAndTruncatedTablesDoNotStopTheOthers() throws IOException {
        List<String> failedTables = List.of("commented", "compacted", "unmarked", "truncated");
        Restores.createBaseItems(cluster, "several", 2);
        for (String table : failedTables) {
            cluster.executeDdl("CREATE TABLE several." + table + " (k int PRIMARY KEY)");
            cluster.executeCql("INSERT INTO several." + table + " (k) VALUES (1)");
        }
        String compaction = "compaction = {'class': 'LeveledCompactionStrategy'}";
        String restoreId = startRestoreWithFault(
                FIXTURE,
                cluster,
                () -> {
                    cluster.executeDdl(
                            "ALTER TABLE changed.commented WITH comment = 'new'",
                            "ALTER TABLE changed.compacted WITH " + compaction,
                            "ALTER TABLE changed.unmarked WITH comment = 'new' AND " + compaction);
                    cluster.executeCql("TRUNCATE changed.truncated");
                },
                Restores.backUpKeyspace(cluster, "several"),
                "--rename",
                "several=changed");

        String[] failedNames =
                failedTables.stream().map(table -> "changed." + table).toArray(String[]::new);
        assertThat(awaitEnd(cluster, restoreId).get("reason").asText())
                .contains(failedNames)
                .contains("Restored 1 of 5 tables");
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM changed.items")).hasSize(100);
        assertThat(readLocalKeys(cluster, 2, "SELECT k FROM changed.items")).hasSize(100);
        JsonNode backup =
                cluster.runCli("backup", "--include", "changed.*", "--json").parseJson();
        assertThat(backup.path("reason").asText()).contains(failedNames).doesNotContain("changed.items");
        assertThat(readProblems(cluster, "restore_unfinished"))
                .contains(failedNames)
                .doesNotContain("changed.items");
    }

    @Test
    void turningCompactionOnBeforeTheImportFailsTheRestore() throws IOException {
        String backupId = createAndBackUpBaseItems(cluster, "compacted", 2);
        String restoreId = startRestoreWithFault(
                FIXTURE,
                cluster,
                () -> cluster.executeDdl(
                        "ALTER TABLE compacted.copy WITH compaction = {'class': 'LeveledCompactionStrategy'}"),
                backupId,
                "--rename",
                "compacted.items=compacted.copy");

        assertThat(awaitEnd(cluster, restoreId).get("reason").asText())
                .contains("turned on the compaction of table compacted.copy");
    }
}
