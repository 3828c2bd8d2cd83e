package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.Restores.assertCompleted;
import static io.schemafence.acceptance.restoredata.Restores.awaitEnd;
import static io.schemafence.acceptance.restoredata.Restores.backUpKeyspace;
import static io.schemafence.acceptance.restoredata.Restores.createItems;
import static io.schemafence.acceptance.restoredata.Restores.readLocalKeys;
import static io.schemafence.acceptance.restoredata.Restores.startRestore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.fill.DrainClientRequestsRequest;
import io.schemafence.protocol.fill.FillMethods;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.SchemaMethods;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.SchemaChange;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acts on a {@code restore --replace} between its drops of the tables {@code early} and {@code items}. Each test has its own keyspace. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InterruptedDropsIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        FIXTURE.setEndsFaults(true);
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(2)
                .cmsCount(1)
                .continuous(true)
                .putConfig(ClusterSettings.WINDOW_KEY, "1h")
                .configureNodes(Restores::isolateReplicas));
        cluster.executeDdl(
                TableRows.createKeyspace("exported", 2), "CREATE TABLE exported.items (k int PRIMARY KEY, v blob)");
        cluster.executeCql("INSERT INTO exported.items (k) VALUES (-1)");
    }

    @Test
    void backupsNameTheDroppedTableUntilAnUndoThatKeepsTheOtherTable() {
        String restoreId = suspendAfterFirstDrop("cancelled");
        JsonNode whileRunning = runBackup("cancelled");
        String safetyBackupId = cancelRestore(restoreId).get("safety_backup_id").asText();
        cluster.executeCql("INSERT INTO cancelled.items (k) VALUES (-1)");
        assertThat(cluster.runCli("cancel", restoreId).exitCode())
                .as("a repeated cancellation")
                .isZero();
        // A copy is no undo.
        cluster.runJson("restore", safetyBackupId, "--rename", "cancelled=inspected");

        for (JsonNode backup : List.of(whileRunning, runBackup("cancelled"))) {
            assertThat(backup.path("reason_code").asText()).as("%s", backup).isEqualTo("restore_unfinished");
            assertThat(cluster.runCli("restore", backup.get("id").asText(), "--rename", "cancelled=partial")
                            .stderr())
                    .contains("cancelled.early", "had dropped the table");
        }
        cluster.runJson("restore", safetyBackupId, "--replace", "--yes");
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM cancelled.early")).containsExactly(7);
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM cancelled.items")).contains(-1);
        cluster.executeDdl("DROP TABLE cancelled.early");
        assertThat(Restores.readProblems(cluster, "replace_unfinished")).doesNotContain(restoreId);
        assertThat(runBackup("cancelled").get("status").asText()).isEqualTo("restorable");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsImportedAfterTheFirstDropAreSavedBeforeTheNext(boolean restartsManager) {
        String keyspace = "imported_" + restartsManager;
        Path snapshot = exportRows(keyspace);
        String restoreId = suspendAfterFirstDrop(keyspace);
        if (restartsManager) {
            cluster.getManager(1).kill();
        }
        cluster.getNode(1)
                .runNodetool("import", keyspace, "items", snapshot.toString())
                .requireSuccess();
        resumeLogReplication();
        cluster.start();

        JsonNode restore = awaitEnd(cluster, restoreId);
        assertCompleted(restore);
        Matcher laterBackup = Pattern.compile("saved again in backup ([\\w-]+)")
                .matcher(restore.get("warnings").toString());
        assertThat(laterBackup.find()).as("%s", restore).isTrue();
        cluster.runJson("restore", laterBackup.group(1), "--rename", keyspace + "=" + keyspace + "_saved");
        assertThat(readLocalKeys(cluster, 2, "SELECT k FROM " + keyspace + "_saved.items"))
                .contains(-1);
    }

    @Test
    void importFailsBetweenTheLastCheckOfATableAndItsDrop() {
        Path snapshot = exportRows("checked");
        String restoreId = suspendAfterFirstDrop("checked");
        sendLastCheck("checked");

        CommandResult result = cluster.getNode(1).runNodetool("import", "checked", "items", snapshot.toString());

        resumeLogReplication();
        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(result.exitCode()).as("%s", result).isNotZero();
    }

    /** The stream into a table with a view adds no SSTable. */
    @Test
    void bulkLoadFailsBetweenTheLastCheckOfATableAndItsDrop() throws IOException {
        Path directory = Files.createDirectories(FIXTURE.createDirectory().resolve("streamed/items"));
        for (Path file : TableFiles.listFiles(exportRows("streamed"))) {
            Files.copy(file, directory.resolve(file.getFileName()));
        }
        String restoreId = suspendAfterFirstDrop(
                "streamed",
                "CREATE MATERIALIZED VIEW streamed.by_v AS SELECT * FROM streamed.items WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (v, k)");
        Runnable bulkLoad = () -> cluster.getNode(2)
                .getJmx()
                .invoke("org.apache.cassandra.db:type=StorageService", "bulkLoad", directory.toString());
        bulkLoad.run();
        sendLastCheck("streamed");

        Throwable failure = catchThrowable(bulkLoad::run);

        resumeLogReplication();
        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(failure).as("failure of the second bulk load").isNotNull();
    }

    @Test
    void dropIsRejectedOnceItsLastCheckHasExpired() throws InterruptedException {
        String restoreId = suspendAfterFirstDrop("delayed");
        sendLastCheck("delayed");
        // A longer delay has the same result.
        Thread.sleep(WriteBlock.DROP_LEASE_DURATION.toMillis() + 1);

        List<String> rejections = new PluginClient(cluster.getNode(1).getPluginSocket())
                .call(
                        SchemaMethods.APPLY_SCHEMA_CHANGES,
                        ApplySchemaChangesRequest.newBuilder()
                                .addChanges(SchemaChange.newBuilder()
                                        .setKeyspace("delayed")
                                        .setTableName("items")
                                        .setTableId(readTableId("delayed"))
                                        .setPrecondition(SchemaChange.Precondition.SAME_TABLE_ID)
                                        .setUnchangedSinceEpoch(
                                                cluster.getNode(1).getEpoch())
                                        .addStatements("DROP TABLE delayed.items"))
                                .build())
                .getRejectionsList();

        resumeLogReplication();
        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(rejections).singleElement().asString().contains(WriteBlock.DROP_LEASE_EXPIRED);
    }

    @Test
    void tableThatAClientCreatesAfterTheDropIsUnfinishedUntilTheUndo() {
        String restoreId = suspendAfterFirstDrop("recreated");
        executeWithoutAgreement("CREATE TABLE IF NOT EXISTS recreated.early (k int PRIMARY KEY)");
        JsonNode whileRunning = runBackup("recreated");
        resumeLogReplication();
        String safetyBackupId =
                awaitEnd(cluster, restoreId).get("safety_backup_id").asText();
        Restores.awaitRelease(cluster, restoreId);

        assertThat(Restores.readProblems(cluster, "replace_unfinished")).contains("recreated.early", safetyBackupId);
        for (JsonNode backup : List.of(whileRunning, runBackup("recreated"))) {
            assertThat(backup.path("reason_code").asText()).as("%s", backup).isEqualTo("restore_unfinished");
        }
        cluster.runJson("restore", safetyBackupId, "--replace", "--yes");
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM recreated.early")).containsExactly(7);
        assertThat(runBackup("recreated").get("status").asText()).isEqualTo("restorable");
    }

    @Test
    void backupsNameATableThatWasDroppedWithoutASafetyBackup() {
        String backupId = createAndBackUpTables("unsaved");
        cluster.getNode(2).blockLogReplication();
        String restoreId = startRestore(cluster, backupId, "--replace", "--skip-safety-backup", "--yes");
        awaitFirstDrop("unsaved");

        cancelRestore(restoreId);

        JsonNode backup = runBackup("unsaved");
        assertThat(backup.path("reason_code").asText()).as("%s", backup).isEqualTo("restore_unfinished");
        assertThat(backup.path("reason").asText()).contains("unsaved.early");
    }

    @Test
    void undroppedTableGetsAllItsViewsBack() {
        String definition = " AS SELECT * FROM viewed.items WHERE k IS NOT NULL AND v IS NOT NULL PRIMARY KEY (v, k)";
        String builtView = " FROM system.built_views WHERE keyspace_name = 'viewed' AND view_name = 'building'";
        String restoreId = suspendAfterFirstDrop(
                "viewed",
                "CREATE MATERIALIZED VIEW viewed.dropped" + definition,
                "CREATE MATERIALIZED VIEW viewed.building" + definition);
        // No fault can end a restore between two statements of one request, or hold a build, so the test sets both
        // states.
        executeWithoutAgreement("DROP MATERIALIZED VIEW viewed.dropped");
        cluster.executeOnNode(1, ConsistencyLevel.ONE, "DELETE" + builtView);

        String safetyBackupId = cancelRestore(restoreId).get("safety_backup_id").asText();

        Polling.waitUntil(
                "the stopped build has finished",
                () -> cluster.executeOnNode(1, ConsistencyLevel.ONE, "SELECT *" + builtView)
                                .one()
                        != null);
        cluster.executeCql("INSERT INTO viewed.items (k, v) VALUES (-1, 0x01)");
        cluster.runJson("restore", safetyBackupId, "--exclude", "viewed.early", "--replace", "--yes");
        assertThat(TableRows.readRows(cluster, "SELECT k FROM viewed.dropped")).hasSize(101);
    }

    @Test
    void readOnlyRestoreDropsNoTableOfTheOwner() {
        String backupId = createAndBackUpTables("unrecorded");
        cluster.executeCql("INSERT INTO unrecorded.early (k) VALUES (8)");

        CommandResult result =
                cluster.runCli("restore", backupId, "--replace", "--read-only", "--skip-safety-backup", "--yes");

        assertThat(result.stderr()).contains("nothing was changed", "--read-only cannot replace");
        assertThat(readLocalKeys(cluster, 1, "SELECT k FROM unrecorded.early")).containsExactlyInAnyOrder(7, 8);
    }

    /** journal/rare-restore-and-paxos-failures.md */
    @Test
    @Order(Order.DEFAULT + 1)
    void nodeThatIsKilledInADropListsNoWriteBlock() {
        String restoreId = suspendAfterFirstDrop("killed");
        cluster.getManager(1).kill();
        CassandraNode node = cluster.getNode(2);
        String stall = "io.schemafence.testkit:type=RequestStall";
        node.getJmx().createMBean(stall, "io.schemafence.testnode.RequestStall");
        // The drop waits for this read after the node has stored its log entry, and before it updates system_schema.
        node.getJmx().invoke(stall, "startRead", "killed", "early");
        node.flushTables("system_schema");
        long dropEpoch = cluster.getNode(1).getEpoch();
        resumeLogReplication();
        Polling.waitUntil(
                "node 2 has logged the drop",
                () -> cluster.executeOnNode(
                                        2,
                                        ConsistencyLevel.ONE,
                                        "SELECT epoch FROM system.local_metadata_log WHERE epoch = ?",
                                        dropEpoch)
                                .one()
                        != null);
        node.flushTables("system");

        node.kill();
        node.start();
        cluster.awaitConnectivity();

        Polling.waitUntil(
                "node 2 lists only the block of the undropped table",
                () -> listTablesWithTriggers("killed").equals(List.of("items")));
        cluster.start();
        assertCompleted(awaitEnd(cluster, restoreId));
        assertThat(listTablesWithTriggers("killed")).isEmpty();
    }

    /** journal/backup-between-drop-and-create.md */
    @Test
    @Order(Order.DEFAULT + 2)
    @ExpectedFailure("status of the backup to another repository")
    void backupToAnotherRepositoryNamesTheDroppedTable() {
        suspendAfterFirstDrop("foreign");
        List<ServiceProcess> services = Stream.concat(cluster.getManagers().stream(), cluster.getAgents().stream())
                .toList();
        services.forEach(ServiceProcess::kill);
        resumeLogReplication();
        cluster.awaitSchemaAgreement();
        cluster.getCli()
                .configFile()
                .putValues(Map.of(
                        "repository.uri", FIXTURE.createDirectory().toUri().toString()));
        cluster.getAgents()
                .forEach(agent -> agent.putConfig(
                        "agent.state_directory", FIXTURE.createDirectory().toString()));
        cluster.start();

        JsonNode backup = runBackup("foreign");

        assertThat(backup.path("status").asText()).as("%s", backup).isIn("restorable", "incomplete");
        assertThat(backup.path("reason_code").asText()).as("%s", backup).isIn("", "null", "restore_unfinished");
        assertThat(backup.path("status").asText())
                .as("status of the backup to another repository")
                .isEqualTo("incomplete");
    }

    private static List<String> listTablesWithTriggers(String keyspace) {
        return cluster.executeOnNode(
                        2,
                        ConsistencyLevel.ONE,
                        "SELECT table_name FROM system_schema.triggers WHERE keyspace_name = ?",
                        keyspace)
                .map(row -> row.getString(0))
                .all();
    }

    /** The manager sends this request directly before the drop of {@code keyspace.items}, where no fault can suspend it. */
    private static void sendLastCheck(String keyspace) {
        new PluginClient(cluster.getNode(1).getPluginSocket())
                .call(
                        FillMethods.DRAIN_CLIENT_REQUESTS,
                        DrainClientRequestsRequest.newBuilder()
                                .addDroppingTableIds(readTableId(keyspace))
                                .build());
    }

    private static ByteString readTableId(String keyspace) {
        return new TableId(cluster.executeOnNode(
                                1,
                                ConsistencyLevel.ONE,
                                "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = 'items'",
                                keyspace)
                        .one()
                        .getUuid(0))
                .toBytes();
    }

    /** Returns the result of {@code cancel}, once the restore is released. */
    private static JsonNode cancelRestore(String restoreId) {
        JsonNode cancelled = cluster.runJson("cancel", restoreId);
        resumeLogReplication();
        Restores.awaitRelease(cluster, restoreId);
        cluster.awaitSchemaAgreement();
        return cancelled;
    }

    /** Returns once node 1 has applied {@code statement}. */
    private static void executeWithoutAgreement(String statement) {
        long epoch = cluster.getNode(1).getEpoch();
        var unused = cluster.getSession()
                .executeAsync(SimpleStatement.newInstance(statement)
                        .setNode(CqlSessions.awaitNode(
                                cluster.getSession(), cluster.getNode(1).getAddress())));
        Polling.waitUntil(
                "node 1 has applied " + statement, () -> cluster.getNode(1).getEpoch() > epoch);
    }

    private static String createAndBackUpTables(String keyspace, String... statements) {
        createItems(cluster, keyspace, 2);
        cluster.executeDdl(ObjectArrays.concat("CREATE TABLE " + keyspace + ".early (k int PRIMARY KEY)", statements));
        cluster.executeCql("INSERT INTO " + keyspace + ".early (k) VALUES (7)");
        return backUpKeyspace(cluster, keyspace);
    }

    /** Returns the restore's ID. It waits for node 2 to apply the first drop, until {@link #resumeLogReplication}. */
    private static String suspendAfterFirstDrop(String keyspace, String... statements) {
        String backupId = createAndBackUpTables(keyspace, statements);
        // The restore cannot confirm its write block until node 2 has applied it, so it is paused before any drop.
        cluster.getNode(2).blockLogReplication();
        String restoreId = startRestore(cluster, backupId, "--replace", "--yes");
        Polling.waitUntil(
                "both tables are blocked",
                () -> cluster.executeOnNode(
                                        1,
                                        ConsistencyLevel.ONE,
                                        "SELECT trigger_name FROM system_schema.triggers WHERE keyspace_name = ?",
                                        keyspace)
                                .all()
                                .size()
                        == 2);
        cluster.getManager(1).pause();
        resumeLogReplication();
        cluster.awaitSchemaAgreement();
        cluster.getNode(2).blockLogReplication();
        cluster.getManager(1).resume();
        awaitFirstDrop(keyspace);
        return restoreId;
    }

    private static void awaitFirstDrop(String keyspace) {
        Polling.waitUntil(
                "the first table is dropped",
                () -> cluster.executeOnNode(
                                        1,
                                        ConsistencyLevel.ONE,
                                        "SELECT id FROM system_schema.tables WHERE keyspace_name = ? AND table_name = 'early'",
                                        keyspace)
                                .one()
                        == null);
    }

    private static void resumeLogReplication() {
        cluster.clearMessageFilters();
    }

    private static JsonNode runBackup(String keyspace) {
        return cluster.runCli("backup", "--include", keyspace + ".*", "--json").parseJson();
    }

    /** Returns a new directory on node 1 with an SSTable of the key -1. */
    private static Path exportRows(String tag) {
        cluster.getNode(1).runNodetool("snapshot", "--tag", tag, "exported").requireSuccess();
        return TableFiles.listFiles(cluster.getNode(1).getDataDirectory().resolve("exported")).stream()
                .map(Path::getParent)
                .filter(directory -> directory.endsWith(tag))
                .findFirst()
                .orElseThrow();
    }
}
