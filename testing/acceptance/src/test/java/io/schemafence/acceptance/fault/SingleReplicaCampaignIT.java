package io.schemafence.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CheckReport;
import io.schemafence.testkit.checker.RestoreChecker;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Checks every write across bases, runs, cuts and restarts with replication factor 1. With more replicas, a restore takes
 * from another replica what one has lost at such a boundary.
 */
class SingleReplicaCampaignIT {
    @RegisterExtension
    static final AcceptanceFixture FIXTURE = new AcceptanceFixture();

    /** With this many partitions, most writes are never overwritten, so their loss stays visible. */
    private static final WorkloadSettings WORKLOAD =
            new WorkloadSettings(1, 1, 2, 100_000_000, 200, 300, Duration.ZERO, 0);

    private static final String KEYSPACE = WORKLOAD.getKeyspaceNames().get(0);

    private final TestCluster cluster = FIXTURE.startCluster(
            settings -> settings.nodeCount(1).continuous(true).putConfig("continuous.base_age", "4s"));
    private final Workload workload = new Workload(cluster.getSession(), WORKLOAD);
    private final Map<String, BackupWindow> windowsByBackupId = new LinkedHashMap<>();

    @Test
    void everyBackupHasEachAcknowledgedWrite() {
        List<Runnable> faults = List.of(
                () -> cluster.getNode(1).compactTables(KEYSPACE),
                cluster.getAgent(1)::stop,
                cluster.getAgent(1)::kill,
                cluster.getManager(1)::kill,
                () -> {
                    cluster.getAgent(1).kill();
                    cluster.getNode(1).stop();
                    cluster.getNode(1).start();
                },
                cluster.getNode(1)::kill);
        try (workload) {
            workload.createSchema(1);
            ContinuousBackups.takeBackup(cluster);
            ContinuousBackups.awaitBases(cluster);
            workload.start();
            faults.forEach(this::runRound);
        }

        windowsByBackupId.forEach(this::checkRestore);
        LogUsage logUsage = new LogUsage(cluster);
        windowsByBackupId.keySet().forEach(logUsage::addBackup);
        logUsage.assertUsage(true);
    }

    /** Takes a backup whose base was pinned under writes, before {@code fault}. */
    private void runRound(Runnable fault) {
        long previousPosition = readBasePosition();
        cluster.runJson("schedule", "resume");
        Polling.waitUntil("the base is renewed", () -> readBasePosition() != previousPosition);
        cluster.runJson("schedule", "pause");
        cluster.getNode(1).flushTables(KEYSPACE);
        fault.run();
        cluster.start();
        cluster.awaitConnectivity();
        long writeCount = workload.getAcknowledgedWriteCount();
        Polling.waitUntil("writes follow the fault", () -> workload.getAcknowledgedWriteCount() > writeCount + 100);

        long startMicros = History.convertToMicros(Instant.now());
        JsonNode backup = cluster.runJson("backup");
        windowsByBackupId.put(
                backup.path("id").asText(),
                BackupWindow.fromBackup(startMicros, History.convertToMicros(Instant.now()), backup));
    }

    /** Returns the log position of the first table's base in a new backup, or -1 after a fallback. */
    private long readBasePosition() {
        return ContinuousBackups.readTable(
                        cluster,
                        ContinuousBackups.takeBackup(cluster),
                        WORKLOAD.getTableNames().get(0))
                .get(0)
                .base()
                .map(base -> base.getReplayFrom())
                .orElse(-1L);
    }

    private void checkRestore(String backupId, BackupWindow window) {
        String prefix = "copy_" + backupId.substring(backupId.indexOf('-') + 1) + "_";
        cluster.runJson(
                "restore", backupId, "--include", KEYSPACE + ".*", "--rename", KEYSPACE + "=" + prefix + KEYSPACE);

        CheckReport report = new RestoreChecker(cluster.getSession(), ConsistencyLevel.ONE)
                .checkRestore(workload.getHistory().getOperations(), window, prefix);

        assertThat(report.violations())
                .as("%s of %s", backupId, windowsByBackupId.keySet())
                .isEmpty();
        assertThat(report.rowCount()).isPositive();
    }
}
