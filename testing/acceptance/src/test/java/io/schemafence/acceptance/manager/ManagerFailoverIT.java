package io.schemafence.acceptance.manager;

import static io.schemafence.acceptance.manager.Backups.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.SnapshotMode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.ServiceProcess;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Polling;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two managers that share one repository: takeover, cancellation, full disks, schedules and retention. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SnapshotMode
class ManagerFailoverIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    private static TestCluster cluster;
    private static SequenceTable table;
    private static Catalog catalog;

    @BeforeAll
    static void startCluster() {
        FIXTURE.setEndsFaults(true);
        cluster = FIXTURE.startCluster(settings ->
                settings.nodeCount(2).cmsCount(1).managerCount(2).putConfig("backup.unreachable_node_timeout", "5m"));
        table = new SequenceTable(cluster, "failover", 2);
        cluster.runJson("backup");
        catalog = FIXTURE.registerResource(
                        Repository.openForWriting(RepositorySettings.forDirectory(cluster.getRepositoryDirectory())))
                .getCatalog();
    }

    @AfterEach
    void resetRateLimit() {
        removeRateLimit();
    }

    @Test
    void waitingCommandFollowsItsBackupToTheOtherManager() {
        int rowCount = prepareSlowUpload();
        CompletableFuture<CommandResult> command = cluster.getCli().runAsync("backup", "--json");
        Polling.waitUntil(
                "the backup has started", () -> !catalog.read().leases().isEmpty());
        String id = catalog.read().leases().keySet().iterator().next().value();
        Backups.awaitStep(cluster, id, "upload");

        findLeaseHolder(id).kill();
        removeRateLimit();

        JsonNode backup = command.join().requireSuccess().parseJson();
        assertThat(backup.path("id").asText()).isEqualTo(id);
        table.assertRestoresRows(cluster, backup, rowCount);
    }

    @Test
    void restartedManagerFinishesItsOwnBackup() {
        cluster.getManager(2).stop();
        int rowCount = prepareSlowUpload();
        String id = Backups.startBackup(cluster);
        Backups.awaitStep(cluster, id, "upload");

        cluster.getManager(1).kill();
        cluster.getManager(1).start();
        removeRateLimit();

        table.assertRestoresRows(cluster, Backups.awaitEnd(cluster, id), rowCount);
    }

    @Test
    void managerThatResumesAfterATakeoverChangesNothing() {
        int rowCount = prepareSlowUpload();
        String id = Backups.startBackup(cluster);
        Backups.awaitStep(cluster, id, "upload");
        ServiceProcess pausedManager = findLeaseHolder(id);

        pausedManager.pause();
        removeRateLimit();
        JsonNode backup = Backups.awaitEnd(cluster, id);
        long position = catalog.read().position();
        pausedManager.resume();
        Polling.waitUntil(
                "the resumed manager has stopped running the backup",
                () -> pausedManager.readLog().contains("Stopped running " + id));

        assertThat(catalog.read().position()).isEqualTo(position);
        table.assertRestoresRows(cluster, backup, rowCount);
    }

    @Test
    void backupIsCancelledDuringSnapshotAndUpload() {
        cluster.getAgent(2).pause();
        Backups.cancelAtStep(cluster, "snapshot");
        cluster.getAgent(2).resume();
        int rowCount = prepareSlowUpload();
        Backups.cancelAtStep(cluster, "upload");
        removeRateLimit();

        JsonNode backup = cluster.runJson("backup");
        assertThat(cluster.runCli("cancel", backup.path("id").asText()).exitCode())
                .isEqualTo(1);
        table.assertRestoresRows(cluster, backup, rowCount);
    }

    @Test
    void waitingCommandFollowsItsCleanupToTheOtherManager() throws IOException {
        InterruptedCleanup cleanup = new InterruptedCleanup(cluster, catalog, table);
        CompletableFuture<CommandResult> command = cluster.getCli().runAsync("cleanup", "--json");

        cleanup.killManager();

        command.join().requireSuccess();
        assertThat(cleanup.isFinished()).isTrue();
        cleanup.assertOnlyGarbageWasDeleted();
    }

    @ParameterizedTest
    @ValueSource(strings = {"images", "hashes"})
    void nodeWithFullSpoolIsLeftOutAndItsNextCaptureIsComplete(String extension) throws IOException {
        cluster.runJson("schedule", "pause");
        table.appendRows(10, 1024);
        cluster.runJson("backup");

        // The second backup holds only node 1, whose previous capture failed.
        for (CassandraNode node : cluster.getNodes()) {
            cluster.invalidateBases(table.getName());
            int rowCount = table.appendRows(10, 1024);
            JsonNode backup = FullSpool.callWhileFull(node, extension, () -> cluster.runJson("backup"));

            assertThat(backup.path("coverage").asText()).isEqualTo("quorum");
            assertThat(Backups.getMissingAddresses(backup)).containsExactly(node.getAddress());
            assertThat(backup.path("missing_nodes").toString()).contains("Cannot write", "." + extension);
            table.assertRestoresRows(cluster, backup, rowCount);
        }
        cluster.runJson("schedule", "resume");
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void eachSlotGetsOneBackupAndRetentionKeepsTheNewest() {
        int rowCount = table.appendRows(10, 8);
        long firstPosition = catalog.read().position() + 1;
        Backups.restartManagers(
                cluster,
                Map.of(
                        "schedules",
                        List.of(Map.of("name", "frequent", "cron", "*/2 * * * * *", "time_zone", "Asia/Kolkata")),
                        "retention.last",
                        2));

        Polling.waitUntil(
                "five slots have started", () -> listStartedSlots(firstPosition).size() >= 5);
        Polling.waitUntil("retention and cleanup have removed the older backups", () -> {
            CatalogState state = catalog.read();
            return !state.cleanup().removedBackups().isEmpty()
                    && state.listBackups().stream()
                            .allMatch(backup -> backup.start().position() >= firstPosition);
        });
        cluster.runJson("schedule", "pause");
        Polling.waitUntil("no backup runs", () -> catalog.read().leases().isEmpty());

        assertThat(listStartedSlots(firstPosition)).doesNotHaveDuplicates().isSorted();
        JsonNode latest = cluster.runJson("show", "latest");
        assertStatus(latest, "restorable");
        assertThat(latest.path("schedule").asText()).isEqualTo("frequent");
        table.assertRestoresRows(cluster, latest, rowCount);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void otherManagerFinishesAnAutomaticCleanup() throws IOException {
        cluster.runJson("schedule", "pause");
        Backups.restartManagers(
                cluster,
                Map.of("schedules", List.of(Map.of("name", "yearly", "cron", "0 0 1 1 *")), "retention.last", 100));
        InterruptedCleanup cleanup = new InterruptedCleanup(cluster, catalog, table);
        cluster.runJson("schedule", "resume");

        cleanup.killManager();

        Polling.waitUntil("manager 2 has finished the cleanup", cleanup::isFinished);
        cleanup.assertOnlyGarbageWasDeleted();
    }

    private static List<Instant> listStartedSlots(long firstPosition) {
        return LongStream.rangeClosed(firstPosition, catalog.read().position())
                .mapToObj(position -> catalog.readRecord(position).event())
                .flatMap(event -> event instanceof BackupEvents.BackupStarted started
                        ? Stream.of(started.parameters().slot().time())
                        : Stream.empty())
                .toList();
    }

    /** Writes 8 MiB under a rate limit at which their upload takes minutes, and returns the row count. */
    private static int prepareSlowUpload() {
        cluster.runJson("rate-limit", "16KiB/s");
        return table.appendRows(128, 64 << 10);
    }

    private static void removeRateLimit() {
        catalog.append("test", new ControlEvents.RateLimitChanged(0L));
    }

    private static ServiceProcess findLeaseHolder(String id) {
        String managerId =
                catalog.read().findLease(BackupId.parse(id)).orElseThrow().managerId();
        return cluster.getManagers().stream()
                .filter(manager -> managerId.contains(manager.getAddress()))
                .findFirst()
                .orElseThrow();
    }
}
