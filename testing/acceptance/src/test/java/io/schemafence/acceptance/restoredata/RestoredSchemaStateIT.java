package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.backUpKeyspace;
import static io.schemafence.acceptance.restoredata.Restores.createAndBackUpItems;
import static io.schemafence.acceptance.restoredata.Restores.createItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.readProblems;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The marks, settings and views that a restore or download leaves on one node. Each test has its own keyspaces. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredSchemaStateIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        FIXTURE.setEndsFaults(true);
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1).configureNodes(Restores::isolateReplicas));
    }

    /** Precedes every restore, which lowers the setting. */
    @Test
    @Order(1)
    void dryRunChangesNoSettingOfCassandra() {
        String query = "SELECT value FROM system_views.settings WHERE name = 'cms_commit_retry_initial_delay'";
        String backupId = createAndBackUpItems(cluster, "planned", 1);
        cluster.executeCql("TRUNCATE planned.items");

        cluster.runJson("restore", backupId, "--dry-run");

        assertThat(cluster.executeCql(query).one().getString(0)).isEqualTo("200ms");
    }

    @Test
    void copyOfATableThatIsBeingRestoredLosesTheMark() {
        createItems(cluster, "original", 1);
        String restoreId = startThrottledRestore("original", "original=copied", "--yes");

        cluster.executeCql("CREATE TABLE original.similar LIKE copied.items");
        cluster.runJson("rate-limit", "unlimited");

        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(describeTable("original.similar")).doesNotContain("incomplete", "fAlSe");
        cluster.runJson("backup", "--include", "original.*");
    }

    @Test
    void readOnlyRestoreMarksAColumnWithTheLongestComment() {
        String comment = "c".repeat(128);
        createItems(cluster, "commented", 1);
        cluster.executeDdl("COMMENT ON COLUMN commented.items.k IS '" + comment + "'");
        String restoreId = startThrottledRestore("commented", "commented=altered", "--read-only");

        cluster.executeCql(
                "ALTER TABLE altered.items WITH comment = '' AND compaction = {'class': 'LeveledCompactionStrategy'}");

        JsonNode backup =
                cluster.runCli("backup", "--include", "altered.*", "--json").parseJson();
        assertThat(backup.path("reason_code").asText()).as("%s", backup).isEqualTo("restore_unfinished");
        cluster.runJson("rate-limit", "unlimited");
        String backupId = awaitEnd(cluster, restoreId).get("backup_id").asText();
        cluster.runJson("restore", backupId, "--rename", "commented=complete", "--read-only");
        assertThat(describeTable("complete.items"))
                .contains("'" + comment + "'")
                .doesNotContain("incomplete");
    }

    @Test
    void undoBringsBackAnUnfinishedTableWithItsMark() {
        createItems(cluster, "undone", 1);
        cluster.executeDdl("CREATE TABLE undone.partial (k int PRIMARY KEY)");
        String backupId = backUpKeyspace(cluster, "undone");
        cluster.executeCql("INSERT INTO undone.items (k) VALUES (-1)");
        cluster.executeCql("INSERT INTO undone.partial (k) VALUES (-1)");
        cluster.executeCql("ALTER TABLE undone.partial WITH comment = '[incomplete: schemafence " + RestoreId.generate()
                + ", then compaction enabled=true]'");
        String undoCommand = cluster.runJson("restore", backupId, "--replace", "--yes")
                .get("undo_command")
                .asText();

        JsonNode undo = cluster.runJson(
                Splitter.on(' ').splitToStream(undoCommand + " --yes").skip(1).toArray(String[]::new));

        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM undone.items")).hasSize(101);
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM undone.partial")).containsExactly(-1);
        assertThat(undo.get("warnings").toString()).contains("undone.partial");
        assertThat(readProblems(cluster, "restore_unfinished"))
                .contains("undone.partial")
                .doesNotContain("undone.items");
    }

    @Test
    void downloadBuildsAViewFromItsLoadedTable() throws IOException {
        createItems(cluster, "loaded", 1);
        cluster.executeDdl(
                "CREATE MATERIALIZED VIEW loaded.by_value AS SELECT * FROM loaded.items WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (v, k)");
        Path output = FIXTURE.createDirectory();
        cluster.runJson(
                "download",
                backUpKeyspace(cluster, "loaded"),
                "--include",
                "loaded.*",
                "--output-directory",
                output.toString());
        cluster.executeDdl("DROP KEYSPACE loaded");

        executeScript(output.resolve("schema.cql"));
        // The view's files are not imported, so it is as empty as at the start of a build.
        TableFiles.listFiles(output).stream()
                .map(Path::getParent)
                .filter(directory -> directory.endsWith("items"))
                .distinct()
                .forEach(directory -> cluster.getNode(1)
                        .runNodetool("import", "loaded", "items", directory.toString())
                        .requireSuccess());
        executeScript(output.resolve("views.cql"));

        Polling.waitUntil(
                "the view has every row",
                () -> readLocalKeys(cluster, 1, "SELECT k FROM loaded.by_value").size() == 100);
    }

    @Test
    @ExpectedFailure("estimate with the target's view")
    void estimateIncludesAViewThatTheBackupLacks() {
        String backupId = createAndBackUpItems(cluster, "widened", 1);
        cluster.executeCql("TRUNCATE widened.items");
        long tableBytes = estimateBytes(backupId);

        cluster.executeDdl(
                "CREATE MATERIALIZED VIEW widened.by_value AS SELECT * FROM widened.items WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (v, k)");

        assertThat(estimateBytes(backupId))
                .as("estimate with the target's view")
                .isGreaterThan(tableBytes * 3 / 2);
    }

    @Test
    void tableWhoseViewHasTombstonesIsNotFilled() {
        createItems(cluster, "hidden", 1);
        cluster.executeDdl(
                "CREATE MATERIALIZED VIEW hidden.by_value AS SELECT * FROM hidden.items WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (v, k)");
        // The view has this row whether or not its build has finished.
        cluster.executeCql("INSERT INTO hidden.items (k, v) VALUES (0, 0x01)");
        String backupId = backUpKeyspace(cluster, "hidden");
        deleteAndPurgeItems("hidden");

        assertThat(cluster.runCli("restore", backupId).stderr()).contains("hidden.items holds data", "--replace");
    }

    @Test
    void tableWhoseIndexHasTombstonesIsNotFilled() {
        cluster.executeDdl(
                TableRows.createKeyspace("unindexed", 1),
                "CREATE TABLE unindexed.items (k int PRIMARY KEY, v int)",
                "CREATE INDEX ON unindexed.items (v) USING 'legacy_local_table'");
        cluster.executeCql("INSERT INTO unindexed.items (k, v) VALUES (0, 1)");
        String backupId = backUpKeyspace(cluster, "unindexed");
        cluster.getNode(1).flushTables("unindexed");
        deleteAndPurgeItems("unindexed");

        assertThat(cluster.runCli("restore", backupId).stderr()).contains("unindexed.items holds data", "--replace");
    }

    @Test
    void incrementAfterAFillIgnoresTheDeletedCounter() {
        String increment = "UPDATE counted.items SET v = v + 1000 WHERE k = 0";
        cluster.executeDdl(
                TableRows.createKeyspace("counted", 1), "CREATE TABLE counted.items (k int PRIMARY KEY, v counter)");
        cluster.executeCql(increment);
        String backupId = backUpKeyspace(cluster, "counted");
        deleteAndPurgeItems("counted");
        cluster.runJson("restore", backupId);

        cluster.executeCql(increment);

        assertThat(cluster.executeCql("SELECT v FROM counted.items").one().getLong(0))
                .isEqualTo(2000);
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void tableWithPaxosStateIsNotFilled() {
        String backupId = createAndBackUpItems(cluster, "conditional", 1);
        cluster.executeCql("DELETE FROM conditional.items WHERE k = 1 IF EXISTS");
        cluster.executeCql("TRUNCATE conditional.items");

        assertThat(cluster.runCli("restore", backupId).stderr()).contains("lightweight transactions", "--replace");
        cluster.getNode(1).stop();
        cluster.start();
        cluster.awaitConnectivity();
        Polling.waitUntil(
                "the restarted node reports its flushed Paxos state",
                () -> cluster.runCli("restore", backupId).stderr().contains("lightweight transactions"));
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void crashAfterAFillReplaysNoPurgedDeletion() {
        String backupId = createAndBackUpItems(cluster, "purged", 1);
        deleteAndPurgeItems("purged");
        cluster.runJson("restore", backupId);

        cluster.getNode(1).kill();
        cluster.start();
        cluster.awaitConnectivity();

        assertThat(Restores.readLocalKeys(cluster, 1, "SELECT k FROM purged.items"))
                .hasSize(100);
    }

    private static void deleteAndPurgeItems(String keyspace) {
        cluster.executeDdl("ALTER TABLE " + keyspace + ".items WITH gc_grace_seconds = 1");
        IntStream.range(0, 100)
                .forEach(key -> cluster.executeCql("DELETE FROM " + keyspace + ".items WHERE k = ?", key));
        cluster.getNode(1).flushTables(keyspace);
        Polling.waitUntil("the tombstones are purged", () -> {
            cluster.getNode(1).runNodetool("compact", keyspace, "items").requireSuccess();
            return cluster.getNode(1)
                    .runNodetool("tablestats", keyspace + ".items")
                    .stdout()
                    .matches("(?s).*\tTable: items\\R\\s*SSTable count: 0\\R.*");
        });
    }

    private static long estimateBytes(String backupId) {
        return cluster.runJson("restore", backupId, "--dry-run")
                .requiredAt("/nodes/0/restored_bytes")
                .asLong();
    }

    /** Returns the ID of a restore of {@code keyspace} that has created its table, and downloads until the limit is removed. */
    private static String startThrottledRestore(String keyspace, String rename, String flag) {
        TableRows.insertBlobs(cluster, keyspace + ".items", 0, 200, 100_000);
        String backupId = backUpKeyspace(cluster, keyspace);
        cluster.runJson("rate-limit", "50KiB/s");
        String restoreId = Restores.startRestore(cluster, backupId, "--rename", rename, flag);
        Restores.awaitRestore(
                cluster,
                restoreId,
                "is importing",
                restore -> restore.get("phase").asText().equals("importing"));
        return restoreId;
    }

    private static void executeScript(Path script) throws IOException {
        Splitter.on(";\n")
                .trimResults()
                .omitEmptyStrings()
                .split(Files.readString(script))
                .forEach(cluster::executeCql);
    }

    private static String describeTable(String table) {
        return String.join(
                "\n", cluster.executeCql("DESCRIBE TABLE " + table).map(row -> row.getString("create_statement")));
    }
}
