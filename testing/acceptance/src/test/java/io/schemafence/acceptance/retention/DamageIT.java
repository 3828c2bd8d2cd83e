package io.schemafence.acceptance.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Whoever finds a missing object marks every backup that needs it. */
class DamageIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ClusterOperator operator;

    private String intactId;
    private String writerId;
    private String reuserId;

    @BeforeAll
    static void startCluster() {
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1));
        cluster.pauseRenewals();
        operator = new ClusterOperator(cluster);
    }

    /** The packs of the second backup hold rows of shop.orders only, and the third backup reuses them. */
    @BeforeEach
    void takeBackups() {
        operator.resetCluster();
        operator.createTables("shop", "items", "orders");
        intactId = operator.takeBackup();
        if (cluster.hasImplicitLog()) {
            // Only a backup that uses bases ends the run with the first rows of both tables.
            String fallbackId = intactId;
            intactId = operator.takeBackup();
            cluster.runJson("expire", fallbackId, "--yes");
        }
        operator.insertRow("shop.orders", 2);
        cluster.getNode(1).flushTables("shop");
        writerId = operator.takeBackup();
        operator.insertRow("shop.items", 3);
        reuserId = operator.takeBackup();
    }

    @Test
    void verifyMarksEveryBackupAndUndamagedTablesStillRestore() throws IOException {
        Map<Path, byte[]> packs = deleteSharedPacks();

        assertThat(cluster.runCli("verify", "latest").exitCode()).isEqualTo(1);

        assertBothAreDamaged();
        cluster.runJson("restore", "latest", "--include", "shop.items", "--rename", "shop=copy");
        assertThat(operator.readRows("copy.items")).containsExactly(1, 3);
        JsonNode restore = cluster.runJson("restore", "latest", "--include", "shop.orders", "--rename", "shop=copy");
        assertThat(restore.path("warnings").toString()).contains(intactId, reuserId);
        assertThat(operator.readRows("copy.orders")).containsExactly(1);

        packs.forEach((path, content) -> Unchecked.run(() -> Files.write(path, content)));
        cluster.runJson("verify", "latest", "--read-data");
        assertThat(operator.readStatuses().values()).containsOnly("restorable");
    }

    @Test
    void backupThatMissesAPackMarksEveryBackup() throws IOException {
        deleteSharedPacks();
        String nextId = operator.takeBackup();
        assertBothAreDamaged();
        cluster.runJson("verify", nextId, "--read-data");
    }

    @Test
    void restoreMarksEveryBackup() throws IOException {
        deleteSharedPacks();
        assertThat(cluster.runCli("restore", reuserId, "--rename", "shop=copy").exitCode())
                .isEqualTo(1);
        assertBothAreDamaged();
        assertThat(cluster.runCli("restore", writerId, "--rename", "shop=other").stderr())
                .contains("Table shop.orders is damaged")
                .doesNotContain("shop.items");
    }

    @Test
    void downloadMarksEveryBackup() throws IOException {
        deleteSharedPacks();
        assertThat(cluster.runCli(
                                "download",
                                reuserId,
                                "--output-directory",
                                FIXTURE.createDirectory().toString())
                        .exitCode())
                .isEqualTo(1);
        assertBothAreDamaged();
    }

    @Test
    void cleanupMarksTheBackupWhoseManifestIsMissing() throws IOException {
        for (Path copy : operator.listObjects(writerId, "manifest")) {
            Files.delete(copy);
        }
        assertThat(cluster.runCli("cleanup", "--full").exitCode()).isEqualTo(1);
        assertThat(operator.readStatuses())
                .isEqualTo(Map.of(intactId, "restorable", writerId, "damaged", reuserId, "restorable"));
    }

    @Test
    void tableWithOneDamagedReplicaRestoresFromTheOther() throws IOException {
        try (TestCluster pair = FIXTURE.startCluster(settings -> settings.nodeCount(2))) {
            ClusterOperator pairOperator = new ClusterOperator(pair);
            pair.executeDdl(
                    "CREATE KEYSPACE shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 2}");
            pairOperator.createTables("shop", "orders");
            String id = ContinuousBackups.takeBackup(pair, "--require-all-replicas");
            for (Path pack : ClusterOperator.findFiles(
                    pair.getRepositoryDirectory(), ".*/" + pair.getNode(1).getHostId() + "/.*/pack-.*")) {
                Files.delete(pack);
            }
            assertThat(pair.runCli("verify", id).exitCode()).isEqualTo(1);

            assertThat(pair.runJson("restore", id, "--rename", "shop=copy")
                            .path("warnings")
                            .toString())
                    .contains("Table shop.orders is damaged");
            assertThat(pairOperator.readRows("copy.orders")).containsExactly(1);
        }
    }

    @CanIgnoreReturnValue
    private Map<Path, byte[]> deleteSharedPacks() throws IOException {
        Map<Path, byte[]> contents = new HashMap<>();
        for (String key : Sets.difference(listOrderPacks(writerId), listOrderPacks(intactId))) {
            Path pack = cluster.getRepositoryDirectory().resolve(key);
            contents.put(pack, Files.readAllBytes(pack));
            Files.delete(pack);
        }
        assertThat(contents).isNotEmpty();
        return contents;
    }

    private static Set<String> listOrderPacks(String backupId) {
        return ContinuousBackups.readTable(cluster, backupId, "shop.orders")
                .get(0)
                .listPackKeys();
    }

    private void assertBothAreDamaged() {
        assertThat(operator.readStatuses())
                .containsAllEntriesOf(Map.of(intactId, "restorable", writerId, "damaged", reuserId, "damaged"));
    }
}
