package io.schemafence.acceptance.restoredata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the committed repositories, which every later version must read. Never change them. For a new format, run
 * {@code StoredFormatIT#writeFixture} with {@code -Dschemafence.fixture=NAME}, and add the name below.
 *
 * <p>Commit 883ab03 wrote {@code format-2-released}, b8f35dc {@code format-3-point-log} and {@code format-2-view-filters}, and
 * 6981cac {@code format-4-point-log}. From the first on, {@code catalog/reserve}, 1 MiB of random bytes, is omitted.
 */
class StoredFormatIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Path FIXTURES = Path.of("src/test/fixtures").toAbsolutePath();
    private static final String FIXTURE_PROPERTY = "schemafence.fixture";
    private static final String KEY_FILE_NAME = "test-keys.json";

    private static final String VIEW_FILTERS_BACKUP_ID = "20270109T210235Z-88b548";

    /** Ends the name of a fixture whose second backup has bases and log. */
    private static final String LOG_SUFFIX = "-log";

    /** Ends the name of a fixture that also has a recovery point after its second backup. */
    private static final String POINT_SUFFIX = "-point" + LOG_SUFFIX;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format-1",
                "format-1-encrypted",
                "format-2",
                "format-2-encrypted",
                "format-2-released",
                "format-3-log",
                "format-3-point-log",
                "format-4-point-log"
            })
    void restoresARepositoryOfAnEarlierVersion(String name) throws IOException {
        Path fixture = FIXTURE.createDirectory();
        TableFiles.copyFiles(FIXTURES.resolve(name), fixture);
        try (TestCluster target = startCluster(fixture, 1, false)) {
            assertThat(target.runJson("list").findValuesAsText("status")).containsExactly("restorable", "restorable");
            target.runJson("verify", "latest", "--read-data");
            target.runJson("restore", "latest", "--read-only", "--replication", "datacenter1=1");

            assertThat(readJson(
                            target, "SELECT JSON id, home, note, tags, writetime(note) AS time FROM fixture.people"))
                    .containsExactlyInAnyOrder(
                            "{'id': 1, 'home': {'street': 'a', 'zip': 1}, 'note': 'newer', 'tags': [1, 2], 'time': 20}",
                            "{'id': 2, 'home': null, 'note': 'kept', 'tags': null, 'time': 10}",
                            "{'id': 4, 'home': null, 'note': 'in memory', 'tags': null, 'time': 15}",
                            "{'id': 5, 'home': null, 'note': 'flushed', 'tags': null, 'time': 20}");
            assertThat(readJson(target, "SELECT JSON id FROM fixture.people WHERE note = 'kept'"))
                    .containsExactly("{'id': 2}");
            assertThat(readJson(target, "SELECT JSON id FROM fixture.people_by_note WHERE note = 'newer'"))
                    .containsExactly("{'id': 1}");
            assertThat(readJson(target, "SELECT JSON total FROM fixture.visits"))
                    .containsExactly("{'total': 111}");
            if (name.endsWith(LOG_SUFFIX)) {
                assertThat(readJson(target, "SELECT JSON id, note, tags, writetime(note) AS time FROM fixture.events"))
                        .containsExactlyInAnyOrder(
                                "{'id': 1, 'note': 'in base', 'tags': [1, 2], 'time': 10}",
                                "{'id': 3, 'note': 'in log', 'tags': null, 'time': 20}");
            }
            if (name.endsWith(POINT_SUFFIX)) {
                target.runJson("verify", "latest-point", "--read-data");
                target.runJson(
                        "restore",
                        "latest-point",
                        "--read-only",
                        "--include",
                        "fixture.events",
                        "--rename",
                        "fixture.events=fixture.point");
                assertThat(readJson(target, "SELECT JSON id, note FROM fixture.point"))
                        .containsExactlyInAnyOrder("{'id': 1, 'note': 'in base'}", "{'id': 4, 'note': 'in point'}");
            }
        }
    }

    /**
     * Version 0.2.0 saved the filters {@code status IN ('new', 'paid')} of by_status and {@code status IN ('new'', ''paid')} of
     * one_string alike. by_region has two strings with =, and by_day has a range of dates.
     */
    @Test
    void restoresUnescapedViewFiltersThatHaveOneMeaning() throws IOException {
        Path fixture = FIXTURE.createDirectory();
        TableFiles.copyFiles(FIXTURES.resolve("format-2-view-filters"), fixture);
        try (TestCluster target = startCluster(fixture, 1, false)) {
            CommandResult refusal = target.runCli("restore", "latest", "--read-only");
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.stderr()).contains("View fixture.one_string").doesNotContain("View fixture.by_");

            target.runJson("restore", "latest", "--read-only", "--exclude", "fixture.one_string");
            assertThat(readIds(target, "by_status")).containsExactlyInAnyOrder(1, 2);
            assertThat(readIds(target, "by_region")).containsExactly(1);
            assertThat(readIds(target, "by_day")).containsExactlyInAnyOrder(2, 3);

            Path download = FIXTURE.createDirectory();
            target.runJson(
                    "download",
                    VIEW_FILTERS_BACKUP_ID,
                    "--output-directory",
                    download.toString(),
                    "--exclude",
                    "fixture.one_string");
            assertThat(download.resolve("views.cql")).content().contains("status IN ('new', 'paid')");

            target.executeCql("TRUNCATE fixture.orders");
            target.executeDdl(
                    "CREATE MATERIALIZED VIEW fixture.one_string AS SELECT * FROM fixture.orders WHERE id IS NOT NULL AND region IS NOT NULL"
                            + " AND status IN ('new'', ''paid') AND day IS NOT NULL PRIMARY KEY (status, id, region, day)");
            target.runJson("restore", "latest", "--read-only");
            assertThat(readIds(target, "one_string")).containsExactly(4);
        }
    }

    /** Writes two backups of two nodes. The second reuses files of the first, and has a changed schema. */
    @Test
    @EnabledIfSystemProperty(named = FIXTURE_PROPERTY, matches = "[a-z0-9-]+")
    void writeFixture() throws IOException {
        Path destination = FIXTURES.resolve(System.getProperty(FIXTURE_PROPERTY));
        assertThat(destination).doesNotExist();
        Path fixture = FIXTURE.createDirectory();
        if (destination.toString().endsWith("-encrypted")) {
            Keysets.createKeyFile(fixture.resolve(KEY_FILE_NAME));
        }
        boolean continuous = destination.toString().endsWith(LOG_SUFFIX);
        try (TestCluster source = startCluster(fixture, 2, continuous)) {
            source.executeDdl(
                    TableRows.createKeyspace("fixture", 2),
                    "CREATE TYPE fixture.address (street text, zip int)",
                    "CREATE TABLE fixture.people (id int PRIMARY KEY, home frozen<address>, note text, tags set<int>, age int)",
                    "CREATE INDEX ON fixture.people (note) USING 'sai'",
                    "CREATE MATERIALIZED VIEW fixture.people_by_note AS SELECT id, note FROM fixture.people WHERE id IS NOT NULL AND note IS NOT NULL PRIMARY KEY (note, id)",
                    "CREATE TABLE fixture.visits (id int PRIMARY KEY, total counter, obsolete counter)",
                    "CREATE TABLE fixture.events (id int PRIMARY KEY, note text, tags set<int>, obsolete bigint)");
            source.executeCql(
                    "INSERT INTO fixture.events (id, note, tags) VALUES (1, 'in base', {1}) USING TIMESTAMP 10");
            source.executeCql("INSERT INTO fixture.events (id, note) VALUES (2, 'deleted') USING TIMESTAMP 10");
            source.executeCql(
                    "INSERT INTO fixture.people (id, home, note, tags) VALUES (1, {street: 'a', zip: 1}, 'older', {1}) USING TIMESTAMP 10");
            source.executeCql("INSERT INTO fixture.people (id, note) VALUES (2, 'kept') USING TIMESTAMP 10");
            source.executeCql("INSERT INTO fixture.people (id, note) VALUES (3, 'deleted') USING TIMESTAMP 10");
            source.executeCql("UPDATE fixture.visits SET total = total + 1, obsolete = obsolete + 1 WHERE id = 1");
            source.getNodes().forEach(node -> node.flushTables("fixture"));
            source.executeCql("INSERT INTO fixture.people (id, note) VALUES (4, 'in memory') USING TIMESTAMP 15");
            source.executeCql("UPDATE fixture.visits SET total = total + 10 WHERE id = 1");
            source.runJson("backup");
            if (continuous) {
                ContinuousBackups.awaitBases(source);
            }

            source.executeCql("UPDATE fixture.events USING TIMESTAMP 20 SET tags = tags + {2} WHERE id = 1");
            source.executeCql("DELETE FROM fixture.events USING TIMESTAMP 20 WHERE id = 2");
            source.executeCql(
                    "INSERT INTO fixture.events (id, note, obsolete) VALUES (3, 'in log', 1) USING TIMESTAMP 20");
            source.executeDdl("ALTER TABLE fixture.events DROP obsolete");

            source.executeDdl("ALTER TABLE fixture.visits DROP obsolete");
            source.executeCql("INSERT INTO fixture.people (id, note) VALUES (5, 'flushed') USING TIMESTAMP 20");
            source.getNode(1).flushTables("fixture", "people");
            source.executeCql(
                    "UPDATE fixture.people USING TIMESTAMP 20 SET note = 'newer', tags = tags + {2} WHERE id = 1");
            source.executeCql("DELETE FROM fixture.people USING TIMESTAMP 20 WHERE id = 3");
            source.executeCql("UPDATE fixture.visits SET total = total + 100 WHERE id = 1");
            String backupId = ContinuousBackups.takeBackup(source);
            if (continuous) {
                ContinuousBackups.assertUsedLog(source, backupId, "fixture.events");
            }
            if (destination.toString().endsWith(POINT_SUFFIX)) {
                source.executeCql("DELETE FROM fixture.events USING TIMESTAMP 30 WHERE id = 3");
                source.executeCql("INSERT INTO fixture.events (id, note) VALUES (4, 'in point') USING TIMESTAMP 30");
                Instant writeTime = Instant.now();
                Polling.waitUntil(
                        "a point follows the writes",
                        () -> source.runJson("list", "--recovery-window")
                                .path("points")
                                .valueStream()
                                .anyMatch(point -> Instant.parse(
                                                point.path("time").asText())
                                        .isAfter(writeTime)));
            }
        }
        MoreFiles.deleteRecursively(
                fixture.resolve("repository/catalog/reserve"), RecursiveDeleteOption.ALLOW_INSECURE);
        TableFiles.copyFiles(fixture, destination);
    }

    private static TestCluster startCluster(Path fixture, int nodeCount, boolean continuous) {
        return FIXTURE.startCluster(settings -> {
            settings.nodeCount(nodeCount)
                    .continuous(continuous)
                    .rackCount(1)
                    .cmsCount(1)
                    .repository(fixture.resolve("repository").toUri())
                    .configureNodes(TableRows::extendTimeouts);
            if (Files.exists(fixture.resolve(KEY_FILE_NAME))) {
                settings.putConfig(
                        "repository.encryption_key_file",
                        fixture.resolve(KEY_FILE_NAME).toString());
            }
        });
    }

    private static List<Integer> readIds(TestCluster cluster, String view) {
        return cluster.executeCql("SELECT id FROM fixture." + view)
                .map(row -> row.getInt(0))
                .all();
    }

    private static List<String> readJson(TestCluster cluster, String query) {
        return cluster.executeCql(query)
                .map(row -> row.getString(0).replace('"', '\''))
                .all();
    }
}
