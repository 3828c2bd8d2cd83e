package io.schemafence.acceptance.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.acceptance.continuous.LogReplay;
import io.schemafence.testkit.cluster.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the backups of a campaign that hold rows in the log. A campaign whose backups all fall back tests no log. */
final class LogUsage {
    private final Map<String, List<LogReplay>> replaysByBackupId = new ConcurrentHashMap<>();
    private final TestCluster cluster;

    LogUsage(TestCluster cluster) {
        this.cluster = cluster;
    }

    /** The base age is short, so that renewals of bases and rotations of sessions overlap the faults. */
    static void configureCluster(ClusterSettings.Builder settings, boolean isContinuous) {
        settings.continuous(isContinuous);
        if (isContinuous) {
            settings.putConfig("continuous.base_age", Long.getLong("campaign.base.age.seconds", 20) + "s");
        }
    }

    /** Reads a backup that has not expired yet. */
    void addBackup(String backupId) {
        replaysByBackupId.put(
                backupId,
                LogReplay.readReplays(cluster, backupId).stream()
                        .filter(replay -> replay.recordCount() > 0)
                        .toList());
    }

    void addRestorableBackups() {
        for (JsonNode backup : cluster.runJson("list")) {
            if (backup.path("status").asText().equals("restorable")) {
                addBackup(backup.path("id").asText());
            }
        }
    }

    /** Requires that at least half of the backups use the log if {@code isContinuous}, and none otherwise. */
    void assertUsage(boolean isContinuous) {
        long backupCount = replaysByBackupId.values().stream()
                .filter(replays -> !replays.isEmpty())
                .count();
        List<LogReplay> replays =
                replaysByBackupId.values().stream().flatMap(List::stream).toList();
        String summary = "backups that use the log: %d of %d, with %d node manifests and %d records"
                .formatted(
                        backupCount,
                        replaysByBackupId.size(),
                        replays.stream().map(LogReplay::node).distinct().count(),
                        replays.stream().mapToLong(LogReplay::recordCount).sum());
        System.out.println(summary);
        if (isContinuous) {
            assertThat(2 * backupCount).as(summary).isPositive().isGreaterThanOrEqualTo(replaysByBackupId.size());
        } else {
            assertThat(backupCount).as(summary).isZero();
        }
    }
}
