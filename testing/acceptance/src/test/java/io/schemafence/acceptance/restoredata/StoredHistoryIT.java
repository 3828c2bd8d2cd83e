package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Continues the committed repositories whose catalogs hold a long history. Never change them. For a new format, run
 * {@code StoredHistoryIT#writeFixture} with {@code -Dschemafence.fixture=NAME}, and add the name below.
 *
 * <p>A fixture's {@code expected.json} holds the output of {@code list} and {@code audit} of the version that wrote
 * it, and the row count of each restorable backup. Commit 632743b wrote {@code format-1-history}, and 883ab03 wrote
 * {@code format-2-history}, whose {@code catalog/reserve} is omitted.
 */
@SnapshotMode
class StoredHistoryIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Path FIXTURES = Path.of("src/test/fixtures").toAbsolutePath();
    private static final String FIXTURE_PROPERTY = "schemafence.fixture";
    private static final ObjectMapper JSON = new ObjectMapper();

    @ParameterizedTest
    @CsvSource({"format-1-history, false", "format-2-history, true"})
    void opensAnEarlierRepositoryWholeAndAddsBackups(String name, boolean recordsDamagePerTable) throws IOException {
        Path fixture = FIXTURE.createDirectory();
        TableFiles.copyFiles(FIXTURES.resolve(name), fixture);
        JsonNode expected = JSON.readTree(fixture.resolve("expected.json").toFile());
        try (TestCluster target = FIXTURE.startCluster(settings ->
                settings.nodeCount(1).repository(fixture.resolve("repository").toUri()))) {
            JsonNode backups = target.runJson("list");
            for (String field : List.of("id", "status", "held", "schedule", "coverage", "reason_code", "started_at")) {
                assertThat(backups)
                        .extracting(backup -> backup.path(field))
                        .as(field)
                        .isEqualTo(expected.path("list")
                                .valueStream()
                                .map(backup -> backup.path(field))
                                .toList());
            }
            assertThat(target.runJson("audit")).hasSameSizeAs(expected.path("audit"));
            assertBackupsRestore(target, expected.path("row_counts"), "before");

            target.runJson("repository", "adopt");
            String added = takeBackup(target);
            String damagedId = expected.path("damaged_id").asText();
            if (recordsDamagePerTable) {
                // The adoption has held it, as the newest backup of its undamaged tables.
                target.runJson("release", damagedId);
            }
            target.runJson("expire", damagedId, "--yes");
            target.runJson("cleanup", "--full");

            assertBackupsRestore(target, expected.path("row_counts"), "after");
            target.runJson("restore", added, "--include", "before0.*", "--rename", "before0=added");
            assertRows(target, "added", 1);
        }
    }

    /** Writes a scheduled, a held, an expired, a partial, a safety, a failed, a quorum and a damaged backup. */
    @Test
    @EnabledIfSystemProperty(named = FIXTURE_PROPERTY, matches = "[a-z0-9-]+")
    void writeFixture() throws IOException {
        Path destination = FIXTURES.resolve(System.getProperty(FIXTURE_PROPERTY));
        assertThat(destination).doesNotExist();
        Path fixture = FIXTURE.createDirectory();
        Path repository = fixture.resolve("repository");
        ObjectNode expected = JSON.createObjectNode();
        ObjectNode rowCounts = expected.putObject("row_counts");
        try (TestCluster source = FIXTURE.startCluster(settings -> settings.repository(repository.toUri()))) {
            source.executeDdl(
                    TableRows.createKeyspace("fixture", 3), "CREATE TABLE fixture.items (k int PRIMARY KEY, v int)");
            insertRow(source, 0);
            rowCounts.put(takeScheduledBackup(source), 1);

            insertRow(source, 1);
            String held = takeBackup(source);
            rowCounts.put(held, 2);
            source.runJson("hold", held);

            insertRow(source, 2);
            String expired = takeBackup(source);
            insertRow(source, 3);
            rowCounts.put(
                    source.runJson("backup", "--include", "fixture.*")
                            .path("id")
                            .asText(),
                    4);
            source.runJson("expire", expired, "--yes");
            source.runJson("cleanup");

            insertRow(source, 4);
            JsonNode restore = source.runJson("restore", held, "--include", "fixture.items", "--replace", "--yes");
            expected.set("safety_backup_id", restore.path("safety_backup_id"));
            rowCounts.put(restore.path("safety_backup_id").asText(), 5);
            assertThat(source.runCli("backup", "--include", "absent.*").exitCode())
                    .isEqualTo(1);
            source.runJson("rate-limit", "100MiB");

            insertRow(source, 2);
            source.getAgent(3).kill();
            rowCounts.put(takeBackup(source), 3);

            insertRow(source, 3);
            String damaged = takeBackup(source);
            expected.put("damaged_id", damaged);
            Files.delete(TableFiles.listFiles(repository).stream()
                    .filter(file -> file.toString().matches(".*/" + damaged + "/(data-[0-9a-f]+/)?pack-[0-9a-f]+-0"))
                    .findFirst()
                    .orElseThrow());
            assertThat(source.runCli("verify", damaged).exitCode()).isEqualTo(1);

            expected.set("list", source.runJson("list"));
            expected.set("audit", source.runJson("audit"));
        }
        JSON.writerWithDefaultPrettyPrinter()
                .writeValue(fixture.resolve("expected.json").toFile(), expected);
        TableFiles.copyFiles(fixture, destination);
    }

    private static String takeBackup(TestCluster cluster) {
        return cluster.runJson("backup").path("id").asText();
    }

    private static String takeScheduledBackup(TestCluster cluster) {
        cluster.getManager(1).stop();
        cluster.getManager(1).putConfig("schedules", List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *")));
        cluster.getManager(1).start();
        Polling.waitUntil(
                "the scheduled backup is restorable",
                () -> cluster.runCli("show", "latest").exitCode() == 0);
        cluster.runJson("schedule", "pause");
        return cluster.runJson("show", "latest").path("id").asText();
    }

    private static void insertRow(TestCluster cluster, int key) {
        cluster.executeCql("INSERT INTO fixture.items (k, v) VALUES (?, ?)", key, key * 10);
        cluster.getNodes().forEach(node -> node.flushTables("fixture"));
    }

    private static void assertBackupsRestore(TestCluster target, JsonNode rowCounts, String keyspacePrefix) {
        assertThat(rowCounts).hasSize(5);
        int index = 0;
        for (Map.Entry<String, JsonNode> backup : rowCounts.properties()) {
            String keyspace = keyspacePrefix + index++;
            target.runJson("verify", backup.getKey(), "--read-data");
            target.runJson(
                    "restore",
                    backup.getKey(),
                    "--include",
                    "fixture.*",
                    "--rename",
                    "fixture=" + keyspace,
                    "--replication",
                    "datacenter1=1",
                    "--read-only");
            assertRows(target, keyspace, backup.getValue().asInt());
        }
    }

    private static void assertRows(TestCluster cluster, String keyspace, int rowCount) {
        assertThat(cluster.executeCql("SELECT k, v FROM " + keyspace + ".items")
                        .map(row -> row.getInt(0) + "=" + row.getInt(1)))
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, rowCount)
                        .mapToObj(key -> key + "=" + key * 10)
                        .toList());
    }
}
