package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.store.s3.S3Settings;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades repositories of format 1, and a cluster that runs the programs of 0.1.0. */
@SnapshotMode
class RollingUpgradeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** The path of {@code bin/schemafence} of version 0.1.0. */
    private static final String LAUNCHER_PROPERTY = "schemafence.previous.launcher";

    private static final int SLOT_SECONDS = 60;

    @ParameterizedTest
    @ValueSource(strings = {"format-1-history", "format-1-encrypted"})
    void firstNewRecordStopsOldManagersButNoOldAgent(String name) throws IOException {
        Path fixture = Path.of("src/test/fixtures", name).toAbsolutePath();
        Path directory = FIXTURE.createDirectory();
        ObjectStore original = new FileObjectStore(fixture.resolve("repository"));
        ObjectStore rawStore = new FileObjectStore(directory);
        original.list("").forEach(object -> rawStore.put(object.key(), original.get(object.key())));
        List<StoredObject> copiedObjects = rawStore.list("").toList();
        Path keyFile = name.endsWith("encrypted")
                ? Files.copy(
                        fixture.resolve("test-keys.json"),
                        FIXTURE.createDirectory().resolve("keys.json"))
                : null;
        try (Repository repository = Repository.openForReading(
                        new RepositorySettings(directory.toUri(), S3Settings.DEFAULT, keyFile));
                TestCluster cluster = FIXTURE.startCluster(settings -> {
                    settings.nodeCount(1).repository(directory.toUri());
                    if (keyFile != null) {
                        settings.putConfig("repository.encryption_key_file", keyFile.toString());
                    }
                })) {
            ObjectStore store = repository.getStore();
            CatalogState before = repository.getCatalog().read();
            ObjectStore recordsOnly = new MemoryObjectStore();
            store.list("catalog/records/").forEach(object -> recordsOnly.put(object.key(), store.get(object.key())));
            assertThat(before)
                    .as("the state from a format 1 checkpoint")
                    .isEqualTo(new Catalog(recordsOnly, Clock.systemUTC(), Runnable::run).read());

            // Production may still run 0.1.0, so another cluster's commands must leave the format alone.
            cluster.runJson("verify", "latest", "--read-data");
            cluster.runJson("restore", "latest", "--replication", "datacenter1=1");
            assertThat(rawStore.list("")).containsExactlyElementsOf(copiedObjects);

            cluster.runJson("repository", "adopt");
            Orders.createTable(cluster);
            Orders.writeRows(cluster, 0, 10);
            String added = Orders.takeBackup(cluster);

            // 0.1.0 requires format_version 1 and, in a record, stops at any field but header, writer_token and event.
            original.list("")
                    .filter(object -> object.key().matches("repository.properties|catalog/records/.*"))
                    .forEach(object -> assertThat(rawStore.get(object.key())).isEqualTo(original.get(object.key())));
            String nextKey = String.format(Locale.ROOT, "catalog/records/0000000000/%012d.json", before.position() + 1);
            assertThat(new ObjectMapper()
                            .readTree(store.get(nextKey))
                            .at("/content/min_reader_version")
                            .asInt())
                    .isEqualTo(2);

            assertThat(cluster.runJson("repository", "repair").path("rewritten_keys"))
                    .isNotEmpty();
            List<BackupEntry> restorable = before.listBackups().stream()
                    .filter(BackupEntry::isRestorable)
                    .toList();
            store.delete(restorable.stream()
                    .map(backup -> backup.requireResult().rootManifest().getKey())
                    .toList());
            cluster.runJson("cleanup", "--full");
            restorable.forEach(backup -> cluster.runJson("verify", backup.id().value(), "--read-data"));
            assertRestores(cluster, added, 10);
        }
    }

    @Test
    @EnabledIfSystemProperty(named = LAUNCHER_PROPERTY, matches = ".+")
    void noSlotIsMissedWhileOldAndNewProgramsShareAnEncryptedRepository() {
        Path keyFile = FIXTURE.createDirectory().resolve("keys.json");
        Keysets.createKeyFile(keyFile);
        TestCluster cluster = FIXTURE.createCluster(settings -> settings.nodeCount(2)
                .rackCount(1)
                .cmsCount(1)
                .managerCount(2)
                .configureNodes(node -> node.pluginEnabled(false))
                .putConfig("repository.encryption_key_file", keyFile.toString())
                .putConfig("schedules", List.of(Map.of("name", "frequent", "cron", "* * * * *"))));
        cluster.getAgents().forEach(agent -> usePreviousVersion(agent, "agent"));
        cluster.getManagers().forEach(manager -> usePreviousVersion(manager, "manager"));
        cluster.start();
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 10);
        Map<String, Integer> rowCounts = new LinkedHashMap<>(Map.of(awaitNextScheduledBackup(cluster), 10));

        // The old manager 2 runs a backup at the moment when the new manager 1 upgrades the catalog.
        cluster.getManager(1).stop();
        Orders.writeRows(cluster, 10, 300);
        cluster.runJson("rate-limit", "1KiB/s");
        String interrupted = cluster.runJson("backup", "--detach").path("id").asText();
        upgradeProcess(cluster.getManager(1));
        cluster.runJson("rate-limit", "unlimited");
        Polling.waitUntil(
                "the interrupted backup has ended",
                () -> !cluster.runCli("show", interrupted, "--json")
                        .parseJson()
                        .path("status")
                        .asText()
                        .equals("running"));
        rowCounts.put(interrupted, 300);
        // A restarted old agent checks the upgraded repository anew.
        cluster.getAgent(2).stop();
        cluster.getAgent(2).start();
        int rowCount = 300;
        for (ServiceProcess next : List.of(cluster.getAgent(1), cluster.getAgent(2), cluster.getManager(2))) {
            Orders.writeRows(cluster, rowCount, rowCount + 10);
            rowCount += 10;
            rowCounts.put(awaitNextScheduledBackup(cluster), rowCount);
            upgradeProcess(next);
        }

        cluster.runJson("cleanup", "--full");
        List<Long> slots = listScheduledBackups(cluster).stream()
                .map(backup -> Instant.parse(backup.path("started_at").asText()).getEpochSecond() / SLOT_SECONDS)
                .toList();
        assertThat(slots)
                .hasSizeGreaterThanOrEqualTo(4)
                .isEqualTo(LongStream.range(0, slots.size())
                        .mapToObj(index -> slots.get(0) + index)
                        .toList());
        rowCounts.forEach((id, count) -> assertRestores(cluster, id, count));
        assertThat(cluster.getManager(2).readLog()).contains("needs a newer version");
        assertThat(cluster.runJson("repository", "repair", "--dry-run").hasNonNull("fault"))
                .isFalse();
    }

    private static void usePreviousVersion(ServiceProcess process, String subcommand) {
        process.setCommandMapper(command -> List.of(
                System.getProperty(LAUNCHER_PROPERTY),
                "--config",
                process.getDirectory().resolve("schemafence.yaml").toString(),
                subcommand));
    }

    private static void upgradeProcess(ServiceProcess process) {
        process.stop();
        process.setCommandMapper(UnaryOperator.identity());
        process.start();
    }

    private static String awaitNextScheduledBackup(TestCluster cluster) {
        Instant now = Instant.now();
        Supplier<Optional<JsonNode>> next = () -> listScheduledBackups(cluster).stream()
                .filter(backup ->
                        Instant.parse(backup.path("started_at").asText()).isAfter(now))
                .findFirst();
        Polling.waitUntil(
                "the next scheduled backup is restorable", () -> next.get().isPresent());
        return next.get().orElseThrow().path("id").asText();
    }

    private static List<JsonNode> listScheduledBackups(TestCluster cluster) {
        return cluster.runJson("list")
                .valueStream()
                .filter(backup -> backup.hasNonNull("schedule")
                        && backup.path("status").asText().equals("restorable"))
                .toList();
    }

    private static void assertRestores(TestCluster cluster, String id, int rowCount) {
        cluster.runJson("restore", id, "--include", "shop.orders", "--rename", "shop.orders=shop.restored_" + rowCount);
        Orders.checkRows(cluster, "shop.restored_" + rowCount, rowCount);
    }
}
