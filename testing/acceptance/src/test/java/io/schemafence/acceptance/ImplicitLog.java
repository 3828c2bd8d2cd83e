package io.schemafence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.schemafence.acceptance.continuous.ContinuousBackups;
import io.schemafence.acceptance.continuous.LogReplay;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.PointEvents;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.SessionEvents;
import io.schemafence.store.StoreException;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.ManagedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Makes a test that knows nothing of continuous backup use it. The setting
 * alone would not: the log starts after the first backup, and rows that precede a table's base are never replayed.
 */
final class ImplicitLog {
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(3);

    private final TestCluster cluster;
    private boolean started;
    private boolean paused;

    ImplicitLog(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** Waits for the bases of new tables, unless the test has paused renewals. A timeout fails the test. */
    synchronized void awaitBases() {
        started = started || startLog();
        if (started && !paused && !cluster.isSchedulePaused()) {
            await("the bases of every eligible table; drop a corrupt one, or call pauseRenewals")
                    .atMost(BASE_TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> ContinuousBackups.hasAllBases(cluster));
        }
    }

    /** Replaces the generation of each eligible table, as a higher {@code gc_grace_seconds} does. */
    void invalidateBases(String... tables) {
        for (String table : tables) {
            int seconds = cluster.executeCql(
                            "SELECT gc_grace_seconds FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                            Splitter.on('.').splitToList(table).toArray())
                    .one()
                    .getInt(0);
            cluster.executeDdl("ALTER TABLE " + table + " WITH gc_grace_seconds = " + (seconds + 1));
        }
    }

    /** Returns once the agents know of the pause, which only a backup guarantees. */
    synchronized void pauseRenewals() {
        paused = true;
        cluster.runJson("schedule", "pause");
        removeBackup(ContinuousBackups.takeBackup(cluster, "--include", "system_auth.*"));
    }

    /** Closes the open sessions and expires their points, as the managers would after the window. */
    void closeSessions() {
        try (Repository repository = ContinuousBackups.openRepository(cluster)) {
            Catalog catalog = repository.getCatalog();
            catalog.restrictWriter(owner -> ClusterMatch.SAME);
            catalog.read()
                    .sessions()
                    .open()
                    .keySet()
                    .forEach(id -> catalog.append("test", new SessionEvents.SessionClosed(id)));
            catalog.appendIfPresent(
                    "test",
                    state -> Optional.of(Lists.transform(state.listExpirableSeries(), PointSeries::id))
                            .filter(ids -> !ids.isEmpty())
                            .map(PointEvents.SeriesExpired::new));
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
        // Without a schedule, the log holds the tables that backups have selected. The test's tables may make this one
        // incomplete.
        CommandResult backup = cluster.runCli("backup", "--json");
        assertThat(backup.exitCode()).as("%s", backup).isIn(0, 3);
        removeBackup(backup.parseJson().path("id").asText());
        return true;
    }

    private void removeBackup(String id) {
        cluster.runJson("expire", id, "--yes");
        cluster.runJson("cleanup");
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
