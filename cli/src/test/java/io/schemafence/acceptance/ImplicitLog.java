package io.schemafence.acceptance;

import static org.awaitility.Awaitility.await;

import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.acceptance.continuous.LogReplay;
import io.schemafence.repository.store.StoreException;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.ManagedProcess;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionTimeoutException;

/**
 * Makes a test that knows nothing of continuous backup use it under {@code SCHEMAFENCE_TEST_CONTINUOUS}. The setting
 * alone would not: the log starts after the first backup, and rows that precede a table's base are never replayed.
 */
final class ImplicitLog {
    private static final Duration BASE_TIMEOUT = Duration.ofSeconds(20);

    private final TestCluster cluster;
    private boolean started;

    ImplicitLog(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Waits for the bases of new tables. The test goes on without them if one of its faults prevents them. */
    synchronized void awaitBases() {
        started = started || startLog();
        try {
            await().atMost(BASE_TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> !started || ContinuousBackups.hasAllBases(cluster));
        } catch (ConditionTimeoutException e) {
            System.out.println("Log usage: no bases after " + BASE_TIMEOUT);
        }
    }

    /** Prints how the listed backups have stored their rows. */
    synchronized void printUsage() {
        CommandResult list = started ? cluster.runCli("list", "--json") : null;
        started = false;
        if (list != null && list.exitCode() == 0) {
            System.out.println("Log usage: "
                    + list.parseJson()
                            .valueStream()
                            .filter(backup -> backup.path("status").asText().matches("restorable|incomplete|data.only"))
                            .collect(Collectors.groupingBy(
                                    backup -> classifyBackup(backup.path("id").asText()),
                                    TreeMap::new,
                                    Collectors.counting())));
        }
    }

    /** Takes and removes a first backup. Returns false if the repository has backups already, as for a restore's target. */
    private boolean startLog() {
        if (cluster.getManagers().stream().noneMatch(ManagedProcess::isRunning)) {
            return false;
        }
        if (cluster.runCli("status", "--json")
                .parseJson()
                .at("/continuous/nodes/0/storing")
                .asBoolean()) {
            return true;
        }
        CommandResult list = cluster.runCli("list", "--json");
        if (list.exitCode() != 0 || !list.parseJson().isEmpty()) {
            return false;
        }
        cluster.runJson(
                "expire",
                cluster.runJson("backup", "--include", "system_auth.*")
                        .path("id")
                        .asText(),
                "--yes");
        cluster.runJson("cleanup");
        return true;
    }

    private String classifyBackup(String backupId) {
        try {
            List<LogReplay> replays = LogReplay.readReplays(cluster, backupId);
            if (replays.isEmpty()) {
                return "snapshots only";
            }
            return replays.stream().anyMatch(replay -> replay.recordCount() > 0) ? "bases and records" : "bases only";
        } catch (StoreException e) {
            return "unreadable";
        }
    }
}
