package io.schemafence.acceptance.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.TableId;
import io.schemafence.testkit.cluster.JmxClient;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Shows on a real node that a backup holds exactly the live files, whatever happened to their names and directories. */
class ChangeDetectionIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() {
        List<String> dataDirectories = List.of(
                FIXTURE.createDirectory().toString(), FIXTURE.createDirectory().toString());
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .configureNodes(node -> node.putYaml("data_file_directories", dataDirectories)
                        .putYaml("auto_snapshot", false)
                        .putYaml("uuid_sstable_identifiers_enabled", false)));
        cluster.pauseRenewals();
    }

    @Test
    void reusedSstableNameRestoresTheRowsOfEachBackup() {
        TextTable table = TextTable.create(cluster, "reused", "items");
        table.writeAndFlush(Map.of(1, "before"));
        StoredBackup first = StoredBackup.create(cluster, "reused");
        cluster.executeCql("TRUNCATE " + table);
        Polling.waitUntil(
                "the truncated SSTable is deleted", () -> table.listDataFiles().isEmpty());
        cluster.getNode(1).stop();
        cluster.getNode(1).start();
        cluster.awaitConnectivity();
        table.writeAndFlush(Map.of(1, "after!"));

        StoredBackup second = StoredBackup.create(cluster, "reused");

        StoredFile firstFile = first.getOnlyFile(table.readId(), "Data.db");
        assertThat(second.getOnlyFile(table.readId(), "Data.db"))
                .returns(firstFile.getName(), StoredFile::getName)
                .returns(firstFile.getSize(), StoredFile::getSize);
        assertThat(table.restoreRows(first)).isEqualTo(Map.of(1, "before"));
        assertThat(table.restoreRows(second)).isEqualTo(Map.of(1, "after!"));
    }

    @Test
    void rewrittenAndAddedComponentsAreSavedWithoutTheDataFile() {
        TextTable table = TextTable.create(cluster, "rewritten", "items");
        TableId tableId = table.readId();
        table.writeAndFlush(Map.of(1, "value"));
        StoredBackup first = StoredBackup.create(cluster, "rewritten");

        cluster.getNode(1)
                .getJmx()
                .invoke(
                        JmxClient.STORAGE_SERVICE,
                        "mutateSSTableRepairedState",
                        true,
                        false,
                        "rewritten",
                        new ArrayList<>(List.of("items")));
        cluster.invalidateBases(table.toString());
        StoredBackup repaired = StoredBackup.create(cluster, "rewritten");
        cluster.executeDdl("CREATE INDEX by_value ON " + table + " (value) USING 'sai'");
        awaitIndexBuild("rewritten");
        cluster.invalidateBases(table.toString());
        StoredBackup indexed = StoredBackup.create(cluster, "rewritten");

        assertThat(getFirstBlob(repaired.getOnlyFile(tableId, "Statistics.db")).getSha256())
                .isNotEqualTo(getFirstBlob(first.getOnlyFile(tableId, "Statistics.db"))
                        .getSha256());
        assertThat(repaired.listFiles(tableId, "SAI+")).isEmpty();
        assertThat(indexed.listFiles(tableId, "SAI+")).isNotEmpty();
        assertThat(List.of(repaired, indexed))
                .extracting(backup -> backup.getOnlyFile(tableId, "-Data.db"))
                .containsOnly(first.getOnlyFile(tableId, "-Data.db"));
        assertThat(table.restoreRows(indexed)).isEqualTo(Map.of(1, "value"));
    }

    @Test
    void legacyIndexFilesAreNotConfusedWithTheTablesOwn() {
        TextTable table = TextTable.create(cluster, "legacy", "items");
        cluster.executeDdl("CREATE INDEX by_value ON " + table + " (value) USING 'legacy_local_table'");
        awaitIndexBuild("legacy");
        Map<Integer, String> rows = generateRows(200);
        table.writeAndFlush(rows);
        StoredBackup.create(cluster, "legacy");

        StoredBackup backup = StoredBackup.create(cluster, "legacy");

        Map<String, List<String>> namesByIndex = backup.listEntries(table.readId()).stream()
                .collect(Collectors.groupingBy(
                        DataEntry::getIndexName, Collectors.mapping(DataEntry::getName, Collectors.toList())));
        assertThat(namesByIndex).containsOnlyKeys("", "by_value");
        assertThat(namesByIndex.get("")).containsAnyElementsOf(namesByIndex.get("by_value"));
        assertThat(backup.listFiles(table.readId(), "-Data.db"))
                .extracting(file -> getFirstBlob(file).getSha256().asReadOnlyByteBuffer())
                .doesNotHaveDuplicates();
        assertThat(table.restoreRows(backup)).isEqualTo(rows);
    }

    @Test
    void savesAllLiveSstablesAndNoForeignFile() throws IOException {
        TextTable table = TextTable.create(cluster, "system_x", "snapshots");
        table.writeAndFlush(Map.of(-1, "only in foreign directories"));
        cluster.getNode(1).runNodetool("snapshot", "-t", "foreign", "system_x").requireSuccess();
        Path oldFile = table.listDataFiles().get(0);
        Path droppedDirectory =
                Files.createDirectory(oldFile.getParent().resolveSibling("snapshots-" + "1".repeat(32)));
        try (DirectoryStream<Path> components = Files.newDirectoryStream(oldFile.getParent(), Files::isRegularFile)) {
            for (Path component : components) {
                Files.copy(component, droppedDirectory.resolve(component.getFileName()));
            }
        }
        cluster.executeCql("TRUNCATE " + table);
        Polling.waitUntil(
                "the truncated SSTable is deleted", () -> table.listDataFiles().isEmpty());
        Map<Integer, String> rows = generateRows(200);
        table.writeAndFlush(rows);

        StoredBackup backup = StoredBackup.create(cluster, "system_x");

        assertThat(table.listDataFiles().stream().map(Path::getParent).distinct())
                .hasSize(2);
        assertThat(backup.listFiles(table.readId(), "-Data.db"))
                .extracting(StoredFile::getName)
                .containsExactlyInAnyOrderElementsOf(Lists.transform(
                        table.listDataFiles(), file -> file.getFileName().toString()));
        assertThat(table.restoreRows(backup)).isEqualTo(rows);
    }

    @Test
    void nextBackupDoesNotInheritAVanishedPack() throws IOException {
        TextTable table = TextTable.create(cluster, "vanished", "items");
        table.writeAndFlush(Map.of(1, "flushed"));
        cluster.executeCql("INSERT INTO " + table + " (id, value) VALUES (2, 'in the memtable')");
        StoredBackup first = StoredBackup.create(cluster, "vanished");
        String packKey =
                getFirstBlob(first.listFiles(table.readId(), "-Data.db").get(0)).getKey();
        Files.delete(cluster.getRepositoryDirectory().resolve(packKey));

        StoredBackup second = StoredBackup.create(cluster, "vanished");

        assertDamaged(first, cluster.runCli("verify", first.id(), "--json"), packKey, table);
        assertThat(table.restoreRows(second)).isEqualTo(Map.of(1, "flushed", 2, "in the memtable"));
    }

    @Test
    void nextBackupDoesNotInheritAPackThatVerifyFoundCorrupt() throws IOException {
        TextTable table = TextTable.create(cluster, "corrupt_pack", "items");
        table.writeAndFlush(Map.of(1, "value"));
        StoredBackup first = StoredBackup.create(cluster, "corrupt_pack");
        BlobReference blob = getFirstBlob(first.getOnlyFile(table.readId(), "-Data.db"));
        Path pack = cluster.getRepositoryDirectory().resolve(blob.getKey());
        flipBit(pack, blob.getOffset());

        cluster.runJson("verify", first.id());
        assertDamaged(first, cluster.runCli("verify", first.id(), "--read-data", "--json"), blob.getKey(), table);
        assertThat(table.restoreRows(StoredBackup.create(cluster, "corrupt_pack")))
                .isEqualTo(Map.of(1, "value"));

        flipBit(pack, blob.getOffset());
        cluster.runJson("verify", first.id(), "--read-data");
        assertThat(cluster.runJson("show", first.id()).get("status").asText()).isEqualTo("restorable");
    }

    @Test
    void sstableThatFailsItsOwnChecksumIsReportedAndNotStored() throws IOException {
        TextTable table = TextTable.create(cluster, "corrupt_sstable", "items");
        table.writeAndFlush(Map.of(1, "value"));
        Path dataFile = table.listDataFiles().get(0);
        flipBit(dataFile, Files.size(dataFile) - 3);

        CommandResult result = cluster.runCli("backup", "--include", "corrupt_sstable.*", "--json");

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(3);
        assertThat(result.stdout()).contains(dataFile.toString());
        assertThat(StoredBackup.read(cluster, result.parseJson().get("id").asText())
                        .listEntries(table.readId()))
                .isEmpty();
    }

    private static void assertDamaged(StoredBackup backup, CommandResult verification, String key, TextTable table) {
        assertThat(verification.exitCode()).isEqualTo(1);
        assertThat(verification.stdout()).contains(key, table.readId().toString());
        assertThat(cluster.runCli("show", backup.id(), "--json")
                        .parseJson()
                        .get("status")
                        .asText())
                .isEqualTo("damaged");
    }

    private static void awaitIndexBuild(String keyspace) {
        Polling.waitUntil(
                "the index is built",
                () -> cluster.executeCql("SELECT * FROM system.\"IndexInfo\" WHERE table_name = ?", keyspace)
                                .one()
                        != null);
    }

    private static BlobReference getFirstBlob(StoredFile file) {
        return file.getExtents(0).getBlob();
    }

    private static Map<Integer, String> generateRows(int rowCount) {
        return IntStream.range(0, rowCount).boxed().collect(Collectors.toMap(id -> id, id -> "value " + id));
    }

    private static void flipBit(Path file, long offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[(int) offset] ^= 1;
        assertThat(file.toFile().setWritable(true)).isTrue();
        Files.write(file, content);
    }
}
