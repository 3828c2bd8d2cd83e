package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.store.s3.S3Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades repositories of format 1. */
class RollingUpgradeIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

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

    private static void assertRestores(TestCluster cluster, String id, int rowCount) {
        cluster.runJson("restore", id, "--include", "shop.orders", "--rename", "shop.orders=shop.restored_" + rowCount);
        Orders.checkRows(cluster, "shop.restored_" + rowCount, rowCount);
    }
}
