package io.schemafence.acceptance.repository;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.agent.reuse.LocalCache;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogMarks;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import io.schemafence.store.file.FileObjectStore;
import io.schemafence.testkit.cluster.Cli;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Unchecked;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back, forks, corrupts and copies a repository under two running managers. */
@SnapshotMode
class CatalogIntegrityIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static ObjectStore store;
    private static int rowCount;

    @BeforeAll
    static void startCluster() {
        FIXTURE.setEndsFaults(false);
        cluster = FIXTURE.startCluster(settings -> settings.nodeCount(1).managerCount(2));
        store = new FileObjectStore(cluster.getRepositoryDirectory());
        Orders.createTable(cluster);
    }

    @BeforeEach
    void emptyRepository() {
        cluster.getManagers().forEach(ManagedProcess::kill);
        Directories.deleteRecursively(cluster.getRepositoryDirectory());
        try (Repository repository =
                Repository.openForWriting(RepositorySettings.forDirectory(cluster.getRepositoryDirectory()))) {
            repository.checkWritable();
        }
        startManagers();
    }

    @Test
    void cleanupAfterARollbackDeletesNothingOfAListedBackup() {
        String expired = addRowsAndTakeBackup();
        int expiredRowCount = rowCount;
        addRowsAndTakeBackup();
        Path older = copyRepository();
        cluster.runJson("expire", expired, "--yes");
        replaceDirectory(cluster.getRepositoryDirectory(), older);

        CommandResult cleanup = cluster.runCli("cleanup", "--json");

        cluster.runJson("verify", expired, "--read-data");
        assertThat(cleanup.parseJson().path("reason_code").asText()).isEqualTo("catalog_damaged");
        cluster.runJson("repository", "repair");
        cluster.runJson("cleanup");
        assertRestores(expired, expiredRowCount);
    }

    @Test
    void rollbackStopsARestartedManagerTooUntilTheRepair() {
        String kept = addRowsAndTakeBackup();
        Path older = copyRepository();
        addRowsAndTakeBackup();
        addRowsAndTakeBackup();
        cluster.getManager(1).kill();
        awaitCurrentState();
        replaceDirectory(cluster.getRepositoryDirectory(), older);
        assertThat(listProblems()).contains("catalog_damaged");
        cluster.getManager(1).start();
        cluster.getManager(2).kill();

        CommandResult refused = cluster.runCli("backup", "--json");

        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.parseJson().path("reason").asText()).contains("rolled back", "repository repair");
        assertThat(listProblems()).contains("catalog_damaged");
        assertThat(cluster.runJson("repository", "repair").path("fault").asText())
                .contains("has disappeared");
        String added = addRowsAndTakeBackup();
        assertThat(cluster.runJson("list").findValuesAsText("id")).containsExactly(kept, added);
        assertThat(listProblems()).doesNotContain("catalog_damaged");
        assertRestores(added, rowCount);
    }

    @Test
    void managerOnABareMountPointCreatesNoRepositoryUntilItIsAdopted() throws IOException {
        Path directory = cluster.getRepositoryDirectory();
        String backupId = addRowsAndTakeBackup();
        Path unmounted = restartManagersWithoutRepository();

        assertThat(cluster.runCli("backup").stderr()).contains("Mount it");
        assertThat(listProblems()).contains("repository_unusable");
        assertThat(directory).doesNotExist();

        Files.move(unmounted, directory);
        assertRestores(backupId, rowCount);
        restartManagersWithoutRepository();
        cluster.runJson("repository", "adopt", "--yes");
        assertRestores(addRowsAndTakeBackup(), rowCount);
    }

    @CanIgnoreReturnValue
    private static Path restartManagersWithoutRepository() throws IOException {
        awaitCurrentMark();
        cluster.getManagers().forEach(ManagedProcess::kill);
        Path unmounted = Files.move(
                cluster.getRepositoryDirectory(), FIXTURE.createDirectory().resolve("unmounted"));
        startManagers();
        return unmounted;
    }

    @Test
    void rollbackWhileNoManagerRunsIsNoticed() {
        String held = addRowsAndTakeBackup();
        cluster.getManagers().forEach(ManagedProcess::kill);
        Path older = copyRepository();
        startManagers();
        cluster.runJson("hold", held);
        awaitCurrentMark();
        cluster.getManagers().forEach(ManagedProcess::kill);
        cluster.getAgent(1).kill();
        replaceDirectory(cluster.getRepositoryDirectory(), older);
        cluster.getAgent(1).start();
        startManagers();

        await("catalog_damaged")
                .atMost(Duration.ofMinutes(2))
                .until(() -> listProblems().contains("catalog_damaged"));

        cluster.runJson("repository", "repair");
        assertRestores(addRowsAndTakeBackup(), rowCount);
        assertThat(listProblems()).doesNotContain("catalog_damaged");
    }

    /** journal/rollback-without-manager.md. The killed agent extends the interval before the next mark. */
    @Test
    @ExpectedFailure("exit codes of the lost hold and of the next cleanup")
    void lossOfAHoldThatNoAgentHasAMarkOfIsNoticed() {
        String held = addRowsAndTakeBackup();
        cluster.getAgent(1).kill();
        cluster.getManagers().forEach(ManagedProcess::pause);
        Path older = copyRepository();
        cluster.getManagers().forEach(ManagedProcess::resume);
        CommandResult hold = cluster.runCli("hold", held);
        cluster.getManagers().forEach(ManagedProcess::kill);
        replaceDirectory(cluster.getRepositoryDirectory(), older);
        cluster.getAgent(1).start();
        startManagers();

        CommandResult cleanup = cluster.runCli("cleanup");

        assertThat(List.of(hold.exitCode(), cleanup.exitCode()))
                .as("exit codes of the lost hold and of the next cleanup")
                .contains(1);
    }

    @Test
    void olderCatalogNeverOffersABackupWhoseFilesAreDeleted() {
        String deleted = addRowsAndTakeBackup();
        Path older = copyRepository();
        String unlisted = addRowsAndTakeBackup();
        cluster.runJson("expire", deleted, "--yes");
        cluster.runJson("cleanup");
        cluster.getManagers().forEach(ManagedProcess::kill);
        replaceDirectory(cluster.getRepositoryDirectory().resolve("catalog"), older.resolve("catalog"));
        startManagers();

        assertThat(cluster.runCli("backup").exitCode()).isEqualTo(1);

        assertThat(listProblems()).contains("catalog_damaged");
        assertThat(cluster.runJson("list").findValuesAsText("status")).containsExactly("damaged");
        assertThat(cluster.runCli("repository", "repair").requireSuccess().stdout())
                .containsPattern("Damaged backup.*" + deleted)
                .containsPattern("Unlisted.*" + unlisted);
        assertThat(cluster.runJson("list").findValuesAsText("status")).containsExactly("damaged");
        assertRestores(addRowsAndTakeBackup(), rowCount);
    }

    /** Damages one object of every kind at once, which covers the loss of each by itself. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupSurvivesADamagedMetadataObjectOfEveryKind(boolean deletesObjects) {
        IntStream.range(0, 4).forEach(index -> Orders.takeBackup(cluster));
        String id = addRowsAndTakeBackup();
        // A backup is listed as soon as the first copy of its commit record is stored.
        await("the mirror of the newest record")
                .atMost(Duration.ofMinutes(1))
                .until(() -> store.findSize(findLastKey("catalog/records/.*").replace("/records/", "/mirrors/"))
                        .isPresent());
        List<String> damagedKeys = Stream.of(
                        "repository.properties",
                        "catalog/records/.*",
                        "backups/" + id + "/root-\\w+",
                        "backups/.*/schema-\\w+",
                        "nodes/.*/" + id + "/manifest-\\w+",
                        findSegmentKey(id))
                .map(CatalogIntegrityIT::findLastKey)
                .toList();
        for (String key : Iterables.concat(
                damagedKeys,
                store.list("catalog/checkpoints/").map(StoredObject::key).toList())) {
            byte[] content = store.get(key);
            content[content.length - 2] ^= 1;
            if (deletesObjects) {
                store.delete(List.of(key));
            } else {
                store.put(key, content);
            }
        }

        assertThat(cluster.runJson("list").findValuesAsText("status"))
                .hasSize(5)
                .containsOnly("restorable");
        assertThat(cluster.runJson("show", "latest").path("id").asText()).isEqualTo(id);
        cluster.runJson("verify", id, "--read-data");
        assertThat(listProblems()).contains("metadata_copy_damaged");
        cluster.runJson("cleanup", "--full");
        assertRestores(id, rowCount);

        assertThat(cluster.runJson("repository", "repair").path("rewritten_keys"))
                .extracting(JsonNode::asText)
                .containsExactlyInAnyOrderElementsOf(damagedKeys);
        assertThat(listProblems()).doesNotContain("metadata_copy_damaged", "catalog_damaged");
        assertThat(cluster.runJson("repository", "repair", "--dry-run").path("rewritten_keys"))
                .isEmpty();
    }

    @Test
    void verifyWritesNothingToACopyWhoseDataLags() {
        String id = addRowsAndTakeBackup();
        Path replica = copyRepository();
        ObjectStore replicaStore = new FileObjectStore(replica);
        String pack = findLastKey("nodes/.*/pack-.*");
        replicaStore.delete(List.of(pack));
        List<StoredObject> before = replicaStore.list("").toList();
        ConfigFile config = new ConfigFile(FIXTURE.createDirectory().resolve("schemafence.yaml"));
        config.putValues(Map.of("repository.uri", replica.toUri().toString()));
        Cli replicaCli = new Cli(config, Map.of(), JvmProfile.LIGHT);

        CommandResult result = replicaCli.run("verify", id);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stdout()).contains(pack);
        assertThat(replicaStore.list("")).containsExactlyElementsOf(before);

        assertThat(replicaCli.run("verify", id, "--record").exitCode()).isEqualTo(1);
        assertThat(replicaCli.runJson("list").findValuesAsText("status")).containsExactly("damaged");
        store.delete(List.of(pack));
        assertThat(cluster.runCli("verify", id).exitCode()).isEqualTo(1);
        assertThat(cluster.runJson("list").findValuesAsText("status")).containsExactly("damaged");
    }

    private static void startManagers() {
        cluster.getManagers().forEach(ManagedProcess::launch);
        cluster.getManagers().forEach(ManagedProcess::awaitReady);
    }

    /** Makes the answering manager confirm the newest record. */
    private static void awaitCurrentState() {
        cluster.runJson("cleanup", "--dry-run");
    }

    @CanIgnoreReturnValue
    private static String addRowsAndTakeBackup() {
        Orders.writeRows(cluster, rowCount, rowCount + 10);
        rowCount += 10;
        return Orders.takeBackup(cluster);
    }

    private static void assertRestores(String id, int expectedRowCount) {
        String table = "shop.restored_" + rowCount;
        cluster.runJson("restore", id, "--include", "shop.orders", "--rename", "shop.orders=" + table);
        Orders.checkRows(cluster, table, expectedRowCount);
    }

    private static List<String> listProblems() {
        return cluster.runCli("status", "--json").parseJson().path("problems").findValuesAsText("code");
    }

    /** Returns the segment with the backup's newest rows: that of its last run, if it has log. */
    private static String findSegmentKey(String backupId) {
        NodeManifest manifest = ContinuousBackups.readTable(cluster, backupId, "shop.orders")
                .get(0)
                .manifest();
        return Streams.findLast(Stream.concat(
                        manifest.getSegmentsList().stream()
                                .map(segment -> segment.getIndex().getKey()),
                        manifest.getLogRunsList().stream()
                                .filter(run -> run.hasIndex())
                                .map(run -> run.getIndex().getKey())))
                .orElseThrow();
    }

    private static String findLastKey(String pattern) {
        return store.list("")
                .map(StoredObject::key)
                .filter(key -> key.matches(pattern))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Path copyRepository() {
        Path directory = FIXTURE.createDirectory();
        ObjectStore copy = new FileObjectStore(directory);
        store.list("")
                .forEach(object -> store.find(object.key()).ifPresent(content -> copy.put(object.key(), content)));
        return directory;
    }

    /** The managers are paused, so that no heartbeat creates the directory between the two moves. */
    private static void replaceDirectory(Path directory, Path replacement) {
        cluster.getManagers().stream().filter(ManagedProcess::isRunning).forEach(ManagedProcess::pause);
        Unchecked.run(() -> {
            Files.move(directory, FIXTURE.createDirectory().resolve("replaced"));
            Files.move(replacement, directory);
        });
        cluster.getManagers().forEach(ManagedProcess::resume);
    }

    private static void awaitCurrentMark() {
        Catalog catalog = new Catalog(store, Clock.systemUTC(), Runnable::run);
        long position = catalog.read().position();
        // The agent may still have the mark of an earlier test's catalog, with a higher position.
        String mark = new CatalogMarks(store, catalog).createMark(catalog.read());
        LocalCache agentFiles =
                new LocalCache(cluster.getAgent(1).getStateDirectory().resolve("catalog"));
        await("the agent has the current mark")
                .atMost(Duration.ofMinutes(2))
                .until(() -> agentFiles
                        .findValue("mark")
                        .map(bytes -> Splitter.on(' ').splitToList(new String(bytes, StandardCharsets.UTF_8)))
                        .filter(fields -> mark.startsWith(fields.get(0)))
                        .filter(fields -> Long.parseLong(fields.get(1)) >= position)
                        .isPresent());
    }
}
