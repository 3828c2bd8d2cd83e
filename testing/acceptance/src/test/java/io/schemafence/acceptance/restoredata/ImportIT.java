package io.schemafence.acceptance.restoredata;

import static io.schemafence.acceptance.restoredata.TableRows.createKeyspace;
import static io.schemafence.acceptance.restoredata.TableRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.MoreCollectors;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The failure cases of the data path, between two single nodes that have the same host ID. */
class ImportIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final String BLOB_COLUMNS = " (k int PRIMARY KEY, v blob)";
    private static final String COUNTER_COLUMNS = " (k int PRIMARY KEY, v counter)";
    private static final String UNCOMPRESSED = " WITH compression = {'enabled': false}";

    private static TestCluster source;
    private static TestCluster target;
    private static DirectLoads loads;
    private static String backupId;
    private static Path repository;

    @BeforeAll
    static void backUpSource() {
        repository = FIXTURE.createDirectory();
        Consumer<ClusterSettings.Builder> oneNode = settings ->
                settings.nodeCount(1).repository(repository.toUri()).configureNodes(TableRows::extendTimeouts);
        target = FIXTURE.startCluster(oneNode.andThen(settings -> settings.configureNodes(
                node -> node.putYaml("data_file_directories", List.of("storage/data", "storage/second"))
                        .putYaml("row_cache_size", "16MiB"))));
        source = FIXTURE.startCluster(oneNode);
        target.executeDdl(createKeyspace("existing", 1));
        source.executeDdl(
                createKeyspace("shop", 1),
                "CREATE TABLE shop.copied" + BLOB_COLUMNS + UNCOMPRESSED,
                "CREATE TABLE shop.merged" + BLOB_COLUMNS + UNCOMPRESSED,
                "CREATE TABLE shop.small" + BLOB_COLUMNS + UNCOMPRESSED,
                "CREATE TABLE shop.counters" + COUNTER_COLUMNS,
                "CREATE TYPE shop.address (street text, zip int)",
                "CREATE TABLE shop.altered (k int, c int, name text, home frozen<address>, note text, tags list<int>, PRIMARY KEY (k, c))");
        TableRows.insertBlobs(source, "shop.copied", 0, 1000, 2000);
        TableRows.insertBlobs(source, "shop.small", 1000, 10, 2000);
        source.executeCql("UPDATE shop.counters SET v = v + 100 WHERE k = 1");
        source.executeCql(
                "INSERT INTO shop.altered (k, c, name, home, note, tags) VALUES (1, 1, 'a', {street: 's', zip: 1}, 'old', [1])");
        source.getNode(1).flushTables("shop");
        TableRows.insertBlobs(source, "shop.merged", 2000, 1000, 2000);
        source.executeCql("UPDATE shop.counters SET v = v + 20 WHERE k = 1");
        source.executeDdl("ALTER TABLE shop.altered DROP (name, home, note)", "ALTER TABLE shop.altered ADD note text");
        source.executeCql("INSERT INTO shop.altered (k, c, note, tags) VALUES (2, 2, 'new', [2, 3])");
        backupId = source.runJson("backup").get("id").asText();
        // A recovery point would record a pack that one test has deleted, and the others' restores would be refused.
        source.pauseRenewals();
        loads = FIXTURE.registerResource(new DirectLoads(target, repository, backupId));
    }

    @Test
    void writesAfterARestoreSurviveACrash() {
        assertThat(target.getNode(1).getHostId()).isEqualTo(source.getNode(1).getHostId());
        target.runJson("restore", backupId, "--include", "shop.*", "--rename", "shop=crash");
        for (String table : List.of("copied", "merged")) {
            assertThat(TableFiles.listDataFiles(target.getNode(1), "crash", table))
                    .as("one SSTable in each data directory")
                    .hasSize(2)
                    .allSatisfy(dataFile -> assertThat(target.getNode(1)
                                    .runTool("org.apache.cassandra.tools.SSTableMetadataViewer", dataFile.toString())
                                    .requireSuccess()
                                    .stdout())
                            .contains("Originating host id: --", "Replay positions covered: {}"));
            target.executeCql("INSERT INTO crash." + table + " (k, v) VALUES (-1, 0x01)");
        }

        restartTargetNode();

        for (String table : List.of("copied", "merged")) {
            assertThat(readRows(target, "SELECT * FROM crash." + table))
                    .hasSize(1001)
                    .containsAll(readSourceRows(table));
        }
        target.getNode(1).compactTables("crash");
        assertThat(readRows(target, "SELECT * FROM crash.altered")).hasSize(2);
        assertThat(target.executeCql("SELECT note FROM crash.altered WHERE k = 1")
                        .one()
                        .isNull(0))
                .isTrue();
    }

    @Test
    void counterUpdatesBeforeAndAfterTheImportAddToTheRestoredValue() throws InterruptedException {
        target.executeDdl("CREATE TABLE existing.counters" + COUNTER_COLUMNS);
        target.executeCql("UPDATE existing.counters SET v = v + 3 WHERE k = 1");
        DirectLoader loader = loads.createLoader(RestoreId.generate(), "counters", "existing", "counters");

        loads.importTable(loader);
        loader.endRestore();

        assertThat(target.executeCql("SELECT v FROM existing.counters").one().getLong(0))
                .isEqualTo(123);
        target.executeCql("UPDATE existing.counters SET v = v + 4000 WHERE k = 1");
        assertThat(target.executeCql("SELECT v FROM existing.counters").one().getLong(0))
                .isEqualTo(4123);
    }

    @Test
    void resumesAfterAgentAndNodeAreKilledWithoutDownloadingOrImportingTwice() throws InterruptedException {
        target.executeDdl("CREATE TABLE existing.resumed" + BLOB_COLUMNS);
        RestoreId restoreId = RestoreId.generate();
        DirectLoader loader = loads.createLoader(restoreId, "merged", "existing", "resumed");
        loader.awaitStaged();
        assertThat(loader.getDownloadedBytes()).isGreaterThan(2_000_000);
        assertThat(readRows(target, "SELECT * FROM existing.resumed")).isEmpty();

        Epoch epoch = new Epoch(target.getNode(1).getEpoch());
        restartTargetAgent();
        target.getNode(1).kill();
        target.getNode(1).launch();
        loader.importTables(epoch);
        assertThat(loader.getDownloadedBytes()).isZero();
        restartTargetAgent();
        loader.importTables(epoch);
        loader.endRestore();

        target.getNode(1).awaitReady();
        target.awaitConnectivity();
        assertThat(readRows(target, "SELECT * FROM existing.resumed")).isEqualTo(readSourceRows("merged"));
        assertThat(TableFiles.listDataFiles(target.getNode(1), "existing", "resumed"))
                .as("one SSTable in each data directory")
                .hasSize(2);
        DirectLoader lateManager = loads.createLoader(restoreId, "merged", "existing", "resumed");

        assertThatThrownBy(lateManager::startStaging).hasMessageContaining("has already ended");
    }

    @Test
    void resumesAfterAnIoErrorOfTheStore() throws IOException, InterruptedException {
        target.executeDdl("CREATE TABLE existing.outage" + BLOB_COLUMNS);
        RestoreId restoreId = RestoreId.generate();
        DirectLoader loader = loads.createLoader(restoreId, "merged", "existing", "outage");
        try (Closeable outage = Restores.injectIoError(FIXTURE, findPack(backupId, "merged", 2500))) {
            loader.startStaging();
            awaitStagingFailure(target, restoreId.value());
        }
        loads.importTable(loader);
        loader.endRestore();

        assertThat(readRows(target, "SELECT * FROM existing.outage")).isEqualTo(readSourceRows("merged"));
    }

    @Test
    void refusesABackupThatExceedsTheFreeDiskSpace() throws IOException {
        // The five tables together are as large as the whole disk.
        String oversizedId = OversizedBackups.commitCopy(
                repository,
                backupId,
                Files.getFileStore(target.getNode(1).getDataDirectory()).getTotalSpace() / 5);
        long epoch = target.getNode(1).getEpoch();

        CommandResult result =
                target.runCli("restore", oversizedId, "--include", "shop.*", "--rename", "shop=oversized");
        source.runJson("expire", oversizedId, "--yes");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).containsPattern("needs up to \\d+ bytes of disk, but has \\d+ free");
        assertThat(target.getNode(1).getEpoch()).isEqualTo(epoch);
    }

    @Test
    void aReadOnlyRestoreReportsThatItsBackupHasExpired() throws IOException {
        source.executeDdl("CREATE TABLE shop.expiring" + BLOB_COLUMNS + UNCOMPRESSED);
        TableRows.insertBlobs(source, "shop.expiring", 5000, 10, 2000);
        String expiringId =
                source.runJson("backup", "--include", "shop.expiring").get("id").asText();
        Path pack = findPack(expiringId, "expiring", 5005);
        Restores.injectIoError(FIXTURE, pack);
        String restoreId = target.runJson("restore", expiringId, "--rename", "shop=expired", "--read-only", "--detach")
                .get("id")
                .asText();
        awaitStagingFailure(target, restoreId);

        source.runJson("expire", expiringId, "--yes");
        // Cleanup would delete the pack, but not the link that has replaced it.
        Files.delete(pack);

        assertThat(Restores.awaitEnd(target, restoreId).get("reason_code").asText())
                .isEqualTo("backup_expired");
        assertThat(target.runCli("status").stdout()).contains("expired.expiring");
    }

    @Test
    void fillsANodeThatJoinsDuringTheRestore() throws IOException {
        // Without a base, this table is saved outside the log, whose packs planning reads.
        source.executeDdl("CREATE TABLE shop.joined" + BLOB_COLUMNS + UNCOMPRESSED);
        TableRows.insertBlobs(source, "shop.joined", 7000, 1000, 2000);
        String joinedId =
                source.runJson("backup", "--include", "shop.joined").get("id").asText();
        try (TestCluster growing = FIXTURE.startCluster(settings ->
                settings.nodeCount(1).repository(repository.toUri()).configureNodes(TableRows::extendTimeouts))) {
            String restoreId;
            try (Closeable outage = Restores.injectIoError(FIXTURE, findPack(joinedId, "joined", 7500))) {
                restoreId = growing.runJson("restore", joinedId, "--include", "shop.joined", "--detach")
                        .get("id")
                        .asText();
                awaitStagingFailure(growing, restoreId);

                growing.addNode(growing.describeNode(2).build()).start();
                growing.awaitSchemaAgreement();
            }
            growing.start();

            JsonNode restore = Restores.awaitEnd(growing, restoreId);
            assertThat(restore.get("status").asText()).isEqualTo("completed");
            assertThat(restore.get("pending_nodes")).isEmpty();
            assertThat(readRows(growing, "SELECT * FROM shop.joined")).isEqualTo(readSourceRows("joined"));
        }
    }

    @Test
    void resumesWhenTheNodeIsKilledAsStagingStarts() throws InterruptedException {
        target.executeDdl("CREATE TABLE existing.interrupted" + BLOB_COLUMNS);
        DirectLoader loader = loads.createLoader(RestoreId.generate(), "merged", "existing", "interrupted");

        loader.startStaging();
        restartTargetNode();
        loads.importTable(loader);
        loader.endRestore();

        assertThat(readRows(target, "SELECT * FROM existing.interrupted")).isEqualTo(readSourceRows("merged"));
    }

    @Test
    void buildsTheIndexesOfAnExistingTable() throws InterruptedException {
        target.executeDdl(
                "CREATE TABLE existing.indexed (k int, c int, note text, tags list<int>, PRIMARY KEY (k, c))",
                "CREATE INDEX ON existing.indexed (note) USING 'sai'",
                "CREATE INDEX ON existing.indexed (tags) USING 'legacy_local_table'");
        Polling.waitUntil(
                "both indexes are built",
                () -> target.executeCql("SELECT * FROM system.\"IndexInfo\" WHERE table_name = 'existing'")
                                .all()
                                .size()
                        == 2);
        DirectLoader loader = loads.createLoader(RestoreId.generate(), "altered", "existing", "indexed");

        loads.importTable(loader);
        loader.endRestore();

        assertThat(target.executeCql("SELECT k FROM existing.indexed WHERE note = 'new'")
                        .one()
                        .getInt(0))
                .isEqualTo(2);
        assertThat(target.executeCql("SELECT k FROM existing.indexed WHERE tags CONTAINS 1")
                        .one()
                        .getInt(0))
                .isEqualTo(1);
    }

    @Test
    void indexesTheRestoredCellsOfACachedPartition() throws InterruptedException {
        target.executeDdl(
                createKeyspace("cached", 1),
                "CREATE TABLE cached.notes (k int, c int, note text, tags list<int>, PRIMARY KEY (k, c))"
                        + " WITH caching = {'rows_per_partition': 'ALL'}",
                "CREATE INDEX ON cached.notes (note) USING 'legacy_local_table'");
        Polling.waitUntil(
                "the index is built",
                () -> target.executeCql("SELECT * FROM system.\"IndexInfo\" WHERE table_name = 'cached'")
                                .one()
                        != null);
        target.executeCql("UPDATE cached.notes SET tags = [4] WHERE k = 2 AND c = 2");
        assertThat(readRows(target, "SELECT * FROM cached.notes WHERE k = 2")).hasSize(1);
        DirectLoader loader = loads.createLoader(RestoreId.generate(), "altered", "cached", "notes");

        loads.importTable(loader);
        loader.endRestore();

        assertThat(target.executeCql("SELECT JSON k, note, tags FROM cached.notes WHERE note = 'new'")
                        .map(row -> row.getString(0)))
                .containsExactly("{\"k\": 2, \"note\": \"new\", \"tags\": [4]}");
    }

    @Test
    void importsNothingIntoATableThatWasCreatedAgain() throws InterruptedException {
        target.executeDdl("CREATE TABLE existing.recreated" + BLOB_COLUMNS);

        DirectLoader loader = loads.createLoader(RestoreId.generate(), "small", "existing", "recreated");
        target.executeDdl("DROP TABLE existing.recreated", "CREATE TABLE existing.recreated" + BLOB_COLUMNS);

        assertThatThrownBy(() -> loads.importTable(loader))
                .hasMessageContaining("existing.recreated")
                .hasMessageContaining("has been dropped");
        loader.endRestore();
        assertThat(readRows(target, "SELECT * FROM existing.recreated")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"copied, 500", "merged, 2500", "small, 1005"})
    void aCorruptObjectFailsTheRestoreAndIsNamedWithItsTable(String table, int key) throws IOException {
        byte[] value = readValuePrefix(table, key);
        Path pack = findPack(backupId, table, key);
        byte[] original = Files.readAllBytes(pack);
        byte[] corrupt = original.clone();
        corrupt[Bytes.indexOf(original, value)] ^= 1;
        Files.write(pack, corrupt);
        try {
            assertRestoreFails(table, "corrupt_" + table, pack);
            Files.delete(pack);
            assertRestoreFails(table, "missing_" + table, pack);
        } finally {
            Files.write(pack, original);
        }
    }

    @Test
    void stockImportAcceptsADownload() throws IOException {
        Path output = FIXTURE.createDirectory().resolve("download");
        assertThat(source.runJson("download", backupId, "--output-directory", output.toString(), "--include", "shop.*")
                        .get("table_count")
                        .asInt())
                .isEqualTo(5);

        target.executeDdl(Files.readString(output.resolve("schema.cql")).strip().split(";\\s*"));
        for (String table : List.of("copied", "merged", "small", "counters", "altered")) {
            Path directory = output.resolve(Path.of(source.getNode(1).getHostId(), "shop", table));
            target.getNode(1)
                    .runNodetool("import", "--extended-verify", "shop", table, directory.toString())
                    .requireSuccess();
        }

        for (String table : List.of("copied", "merged", "small", "counters")) {
            assertThat(readRows(target, "SELECT * FROM shop." + table))
                    .isNotEmpty()
                    .isEqualTo(readSourceRows(table));
        }
        assertThat(target.executeCql("SELECT JSON k, note, tags FROM shop.altered WHERE k IN (1, 2)")
                        .map(row -> row.getString(0)))
                .containsExactly(
                        "{\"k\": 1, \"note\": null, \"tags\": [1]}", "{\"k\": 2, \"note\": \"new\", \"tags\": [2, 3]}");
        assertThat(source.runCli("download", backupId, "--output-directory", output.toString())
                        .stderr())
                .contains("not an empty directory");
    }

    /** Any other restore than a read-only one would record the damage, and the next would be refused before it reads. */
    private static void assertRestoreFails(String table, String keyspace, Path pack) {
        CommandResult result = target.runCli(
                "restore", backupId, "--include", "shop." + table, "--rename", "shop=" + keyspace, "--read-only");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stdout() + result.stderr())
                .contains(keyspace + "." + table, repository.relativize(pack).toString());
        assertThat(TableFiles.listDataFiles(target.getNode(1), keyspace, table)).isEmpty();
        Polling.waitUntil(
                "the staging directory is deleted",
                () -> TableFiles.listStagedFiles(target.getNode(1)).isEmpty());
    }

    private static void awaitStagingFailure(TestCluster cluster, String restoreId) {
        Polling.waitUntil(
                "staging has failed", () -> cluster.getAgent(1).readLog().contains(restoreId + " has failed"));
    }

    private static byte[] readValuePrefix(String table, int key) {
        return ByteString.copyFrom(
                        source.executeCql("SELECT v FROM shop." + table + " WHERE k = ?", key)
                                .one()
                                .getByteBuffer(0),
                        16)
                .toByteArray();
    }

    /** Returns the pack from which backup {@code id} reads a row. A later merge of the log copies rows into other packs. */
    private static Path findPack(String id, String table, int key) {
        byte[] value = readValuePrefix(table, key);
        return ContinuousBackups.readTable(source, id, "shop." + table).stream()
                .flatMap(replica -> replica.listPackKeys().stream())
                .map(repository::resolve)
                .filter(pack -> Bytes.indexOf(Unchecked.call(() -> Files.readAllBytes(pack)), value) >= 0)
                .collect(MoreCollectors.onlyElement());
    }

    private static List<String> readSourceRows(String table) {
        return readRows(source, "SELECT * FROM shop." + table);
    }

    private static void restartTargetAgent() {
        target.getAgent(1).kill();
        target.getAgent(1).start();
    }

    private static void restartTargetNode() {
        target.getNode(1).kill();
        target.getNode(1).start();
        target.awaitConnectivity();
    }
}
