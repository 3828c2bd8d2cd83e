package io.schemafence.acceptance.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.cluster.ClusterSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The repository loses objects of a node that has no listing budget, as on a cluster of more than 32 nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AuditIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String TABLE = "shop.orders";

    private static TestCluster cluster;
    private static ObjectStore store;
    private static int rowCount;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.createCluster(
                settings -> settings.nodeCount(1).continuous(true).putConfig(ClusterSettings.WINDOW_KEY, "30s"));
        cluster.getManager(1).addJvmFlags("-Dschemafence.audit_page_budget=0");
        cluster.start();
        store = new FileObjectStore(cluster.getRepositoryDirectory());
        cluster.executeDdl(
                "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}",
                "CREATE TABLE shop.orders (k int PRIMARY KEY, v blob)");
        cluster.runJson("backup");
    }

    @BeforeEach
    void awaitBases() {
        cluster.runJson("schedule", "resume");
        ContinuousBackups.awaitBases(cluster);
    }

    /** The lost packs have been audited, and no backup needs the lost manifests. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Order(1)
    void backupAfterARollbackOfAuditedObjectsRestores(boolean restartsAgent) {
        Set<String> earlierKeys = listNodeKeys();
        writeRowAndAwaitPoint();
        writeRowAndAwaitPoint();
        ContinuousBackups.stopPoints(cluster);
        if (restartsAgent) {
            restartAgent();
        }
        Set<String> lostKeys = Sets.difference(listNodeKeys(), earlierKeys);
        assertThat(lostKeys).anyMatch(key -> ObjectKeys.hasKind(key, "pack"));

        store.delete(lostKeys);

        assertBackupIsIntact(ContinuousBackups.takeBackup(cluster));
    }

    @Test
    @Order(2)
    void embeddedNodeManifestIsReadFromTheCopyAndRepaired() throws IOException {
        String backupId = await("a backup that embeds the node manifest")
                .atMost(TIMEOUT)
                .until(
                        () -> ContinuousBackups.takeBackup(cluster),
                        id -> listNodeKeys().stream().noneMatch(key -> key.contains(id + "/manifest-")));
        String rootKey = new Catalog(store, Clock.systemUTC(), Runnable::run)
                .read()
                .getBackup(BackupId.parse(backupId))
                .requireResult()
                .rootManifest()
                .getKey();
        byte[] content = store.get(rootKey);
        byte[] corrupt = content.clone();
        corrupt[10]++;
        Files.write(cluster.getRepositoryDirectory().resolve(rootKey), corrupt);

        assertBackupIsIntact(backupId);
        cluster.runJson("repository", "repair");

        assertThat(store.get(rootKey)).isEqualTo(content);
    }

    @Test
    @Order(2)
    void pointAfterARollbackOfAuditedObjectsRestores() {
        Set<String> earlierKeys = listNodeKeys();
        writeRowAndAwaitPoint();

        store.delete(Sets.difference(listNodeKeys(), earlierKeys));

        ContinuousBackups.assertRestoresTable(cluster, writeRowAndAwaitPoint(), TABLE);
    }

    @Test
    @Order(3)
    void backupUploadsAgainWhatTheStoreLosesWhileItRuns() {
        ContinuousBackups.stopPoints(cluster);
        cluster.executeCql("CREATE TABLE shop.events (k int PRIMARY KEY, v blob) WITH COMPACT STORAGE");
        Random random = new Random(1);
        for (int key = 0; key < 200; key++) {
            byte[] value = new byte[256 << 10];
            random.nextBytes(value);
            cluster.executeCql("INSERT INTO shop.events (k, v) VALUES (?, ?)", key, ByteBuffer.wrap(value));
        }
        cluster.runJson("rate-limit", "4MiB/s");
        Set<String> earlierKeys = listNodeKeys();
        String backupId = cluster.runJson("backup", "--detach").path("id").asText();

        store.delete(await("a pack of the backup")
                .atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(10))
                .until(
                        () -> Sets.filter(
                                Sets.difference(listNodeKeys(), earlierKeys), key -> key.matches(".*/data-.*/pack-.*")),
                        keys -> !keys.isEmpty()));
        cluster.runJson("rate-limit", "unlimited");

        await("the end of the backup")
                .atMost(TIMEOUT)
                .until(() -> !readStatus(backupId).equals("running"));
        assertBackupIsIntact(backupId);
        cluster.executeCql("DROP TABLE shop.events");
    }

    @Test
    @Order(4)
    void backgroundPassMarksTheBackupThatNeedsADeletedPack() {
        cluster.getAgent(1).addJvmFlags("-Dschemafence.audit_interval_millis=4000");
        restartAgent();
        writeRowAndAwaitPoint();
        String backupId = ContinuousBackups.takeBackup(cluster);
        writeRowAndAwaitPoint();

        store.delete(
                ContinuousBackups.readTable(cluster, backupId, TABLE).get(0).listPackKeys());

        await("the damage of " + backupId)
                .atMost(TIMEOUT)
                .until(() -> readStatus(backupId).equals("damaged"));
        ContinuousBackups.assertRestoresTable(cluster, writeRowAndAwaitPoint(), TABLE);
        assertBackupIsIntact(ContinuousBackups.takeBackup(cluster));
    }

    @Test
    @Order(5)
    void statusReportsAPassThatCannotEnd() throws IOException {
        ContinuousBackups.stopPoints(cluster);
        cluster.getAgent(1).addJvmFlags("-Dschemafence.audit_interval_millis=4000");
        restartAgent();
        ContinuousBackups.takeBackup(cluster);
        Path directory = cluster.getRepositoryDirectory();
        cluster.getManager(1).stop();
        Path unmounted = Files.move(directory, FIXTURE.createDirectory().resolve("unmounted"));
        Files.createDirectory(directory);
        cluster.getManager(1).start();

        await("a late pass").atMost(TIMEOUT).until(() -> listProblemCodes().contains("audit_late"));

        cluster.getManager(1).stop();
        Files.move(unmounted, directory, StandardCopyOption.REPLACE_EXISTING);
        cluster.getManager(1).start();
        await("the end of the pass")
                .atMost(TIMEOUT)
                .until(() -> !listProblemCodes().contains("audit_late"));
    }

    private static List<String> listProblemCodes() {
        return cluster.runCli("status", "--json").parseJson().path("problems").findValuesAsText("code");
    }

    private static void restartAgent() {
        cluster.getAgent(1).stop();
        cluster.getAgent(1).start();
    }

    private static void assertBackupIsIntact(String backupId) {
        assertThat(readStatus(backupId)).isEqualTo("restorable");
        cluster.runJson("verify", backupId, "--read-data");
        ContinuousBackups.assertRestoresTable(cluster, backupId, TABLE);
    }

    @CanIgnoreReturnValue
    private static String writeRowAndAwaitPoint() {
        cluster.executeCql("INSERT INTO shop.orders (k) VALUES (?)", ++rowCount);
        return ContinuousBackups.awaitNewPoint(cluster);
    }

    private static String readStatus(String id) {
        return cluster.runJson("show", id).path("status").asText();
    }

    private static Set<String> listNodeKeys() {
        return store.list(ObjectKeys.NODES_PREFIX).map(StoredObject::key).collect(Collectors.toSet());
    }
}
