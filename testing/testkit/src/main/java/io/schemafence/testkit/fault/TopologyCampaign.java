package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.CqlSession;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.fault.BackupAuditor.Backup;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Takes backups back to back, under writes and schema changes, while the ring changes, and restores each of them. */
public final class TopologyCampaign {
    /** No write is at ONE, because replacing a node may lose such a write in Cassandra itself. */
    private static final WorkloadSettings WORKLOAD =
            new WorkloadSettings(1, 1, 3, 2000, 200, 100, Duration.ofSeconds(1), 0);

    /** An audit takes longer than a backup, so a slow change would otherwise queue audits for several times its duration. */
    private static final int MAX_PENDING_AUDIT_COUNT = 30;

    private final Semaphore auditPermits = new Semaphore(MAX_PENDING_AUDIT_COUNT);
    private final LocalCluster source;
    private final CampaignLog log;
    private final BackupAuditor auditor;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private CompletableFuture<?> audits = CompletableFuture.completedFuture(true);

    private TopologyCampaign(LocalCluster source, CampaignLog log, BackupAuditor auditor) {
        this.source = source;
        this.log = log;
        this.auditor = auditor;
    }

    /**
     * Applies {@code changes} one after another, in the map's order.
     *
     * @param target a running, empty one-node cluster with the same repository as {@code source}
     */
    public static CampaignLog runCampaign(LocalCluster source, LocalCluster target, Map<String, Runnable> changes) {
        CampaignLog log = new CampaignLog(source.getDirectory().resolve("campaign.jsonl"));
        try (CqlSession session = source.openSession();
                CqlSession targetSession = target.openSession();
                Workload workload = new Workload(session, WORKLOAD)) {
            workload.createSchema(3);
            source.awaitSchemaAgreement();
            workload.sendWrites(3000);
            workload.start();
            new TopologyCampaign(
                            source, log, new BackupAuditor(source, target, targetSession, workload.getHistory(), log))
                    .applyChanges(changes);
            log.addResults(workload);
        }
        return log;
    }

    private void applyChanges(Map<String, Runnable> changes) {
        try {
            changes.forEach((name, action) -> {
                log.appendEvent("change", name);
                log.addCount("changes", 1);
                int initialNodeCount = source.getNodes().size();
                Future<?> change = executor.submit(action);
                do {
                    runBackup();
                } while (!change.isDone());
                Unchecked.run(change::get);
                source.getNodes().stream().skip(initialNodeCount).forEach(log::recordJoin);
                CommandRecord backupAfterChange = runBackup();
                if (backupAfterChange.exitCode() != 0) {
                    log.addViolation(Violation.Kind.NO_RECOVERY, "after " + name + ": " + backupAfterChange);
                }
            });
            audits.join();
        } finally {
            executor.shutdownNow();
        }
    }

    private CommandRecord runBackup() {
        CommandRecord command = log.runCommand(source.getCli(), "backup");
        log.addCount("backups " + command.output().path("status").asText(), 1);
        if (command.exitCode() == 0) {
            Backup backup = new Backup(
                    command.output().path("id").asText(),
                    true,
                    BackupWindow.fromBackup(command.startMicros(), command.endMicros(), command.output()));
            auditPermits.acquireUninterruptibly();
            audits = audits.thenRunAsync(() -> auditor.auditBackup(backup), executor)
                    .whenComplete((result, failure) -> auditPermits.release());
        }
        return command;
    }
}
