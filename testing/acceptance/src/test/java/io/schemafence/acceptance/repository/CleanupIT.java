package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Expiry and cleanup beside real backups. */
class CleanupIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ObjectStore store;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1)
                .putConfig("retention.last", 1)
                .putConfig(
                        "schedules",
                        List.of(Map.of("name", "roles", "cron", "0 0 1 1 *", "include", List.of("system_auth.*")))));
        store = new FileObjectStore(cluster.getRepositoryDirectory());
        cluster.pauseRenewals();
        Orders.createTable(cluster);
        Orders.writeRows(cluster, 0, 200);
    }

    @BeforeEach
    void pauseAutomaticCleanup() {
        cluster.runJson("schedule", "pause");
        Polling.waitUntil(
                "no scheduled backup runs",
                () -> !cluster.runJson("list").findValuesAsText("status").contains("running"));
    }

    @Test
    void cleanupKeepsWhatARunningBackupUploadsAndReuses() {
        String base = Orders.takeBackup(cluster);
        Orders.writeRows(cluster, 200, 1_200);
        cluster.invalidateBases("shop.orders");
        cluster.runJson("rate-limit", "1KiB/s");
        String running = cluster.runJson("backup", "--detach").path("id").asText();

        expireBackups(id -> !id.equals(running));
        cluster.runJson("cleanup");
        assertThat(getStatus(running)).isEqualTo("running");
        assertThat(cluster.runCli("show", base).exitCode()).isEqualTo(1);
        cluster.runJson("rate-limit", "unlimited");
        Polling.waitUntil("the backup has ended", () -> !getStatus(running).equals("running"));
        cluster.runJson("cleanup");

        assertThat(cluster.runJson("show", running).path("uploaded_bytes").asLong())
                .isLessThan(1_100L * Orders.ROW_SIZE);
        cluster.runJson("restore", running, "--include", "shop.orders", "--rename", "shop.orders=shop.restored");
        Orders.checkRows(cluster, "shop.restored", 1_200);
    }

    @Test
    void nextCleanupFinishesAnInterruptedOne() {
        Orders.takeBackup(cluster);
        expireBackups(id -> true);
        cluster.closeSessions();
        ObjectStore crashing = new ForwardingObjectStore(store) {
            @Override
            public void delete(Collection<String> keys) {
                super.delete(keys.stream().limit(1).toList());
                throw new StoreException(StoreErrorKind.TRANSIENT, "Injected crash");
            }
        };
        Cleanup cleanup = new Cleanup(crashing, new Catalog(store, Clock.systemUTC(), Runnable::run), Runnable::run);
        assertThatThrownBy(() -> cleanup.run("tester", CleanupOptions.DEFAULT)).hasMessage("Injected crash");

        long remainingCount = listData().size();
        assertThat(cluster.runJson("cleanup", "--dry-run")
                        .path("deleted_object_count")
                        .asLong())
                .isPositive()
                .isEqualTo(remainingCount);
        assertThat(cluster.runJson("cleanup").path("deleted_object_count").asLong())
                .isEqualTo(remainingCount);
        assertThat(listData()).isEmpty();

        // The agent's and the manager's caches still describe the deleted objects.
        cluster.runJson("verify", Orders.takeBackup(cluster), "--read-data");
    }

    @Test
    void managerAppliesRetentionAndKeepsHeldBackups() {
        String held = Orders.takeBackup(cluster);
        String expiring = Orders.takeBackup(cluster);
        String newest = Orders.takeBackup(cluster);
        String selective =
                cluster.runJson("backup", "--include", "shop.orders").path("id").asText();
        cluster.runJson("hold", held);

        cluster.runJson("schedule", "resume");

        Polling.waitUntil(
                "the manager has applied the policy",
                () -> !cluster.runJson("list").findValuesAsText("id").contains(expiring));
        assertThat(cluster.runJson("list").findValuesAsText("id")).startsWith(held, newest, selective);
        Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
        Polling.waitUntil(
                "the manager has cleaned up",
                () -> catalog.read().cleanup().pendingBackups().isEmpty());
        assertThat(store.list(ObjectKeys.getBackupPrefix(BackupId.parse(expiring))))
                .isEmpty();
        cluster.runJson("verify", held, "--read-data");
        cluster.runJson("verify", newest, "--read-data");
        cluster.runJson("release", held);
    }

    @Test
    void listNeedsOnlyTheCatalog() {
        Orders.takeBackup(cluster);
        Path directory = FIXTURE.createDirectory();
        ObjectStore copy = new FileObjectStore(directory);
        Stream.concat(
                        Stream.of("repository.properties"),
                        store.list("catalog/records/").map(StoredObject::key))
                .forEach(key -> copy.put(key, store.get(key)));
        ConfigFile config = new ConfigFile(directory.resolve("schemafence.yaml"));
        config.putValues(Map.of("repository.uri", directory.toUri().toString()));

        assertThat(new Cli(config, Map.of(), JvmProfile.LIGHT).runJson("list"))
                .isNotEmpty()
                .isEqualTo(cluster.runJson("list"));
    }

    private static String getStatus(String id) {
        return cluster.runJson("show", id).path("status").asText();
    }

    private static void expireBackups(Predicate<String> filter) {
        cluster.runJson(Stream.concat(
                        Stream.of("expire", "--yes"),
                        cluster.runJson("list").findValuesAsText("id").stream().filter(filter))
                .toArray(String[]::new));
    }

    private static List<StoredObject> listData() {
        return Stream.of(ObjectKeys.NODES_PREFIX, ObjectKeys.BACKUPS_PREFIX)
                .flatMap(store::list)
                .toList();
    }
}
