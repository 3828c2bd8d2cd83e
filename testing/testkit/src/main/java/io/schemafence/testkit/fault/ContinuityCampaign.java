package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchType;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.fault.PointAuditor.Point;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.MixedWriter;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Checks backups and recovery points around the caller's faults. Each row has one replica, so no other node hides a loss. */
public final class ContinuityCampaign implements AutoCloseable {
    private final LocalCluster source;
    private final Workload workload;
    private final MixedWriter mixedWriter;
    private final List<String> tableNames;
    private final CampaignLog log;
    private final BackupOperator operator;
    private final PointAuditor pointAuditor;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> pointAudits = new ArrayList<>();
    private final Future<?> mixedWrites;

    /**
     * Creates the schema, and starts the workload.
     *
     * @param target a running, empty one-node cluster with the same repository as {@code source}
     * @param auditListener receives the ID of each restorable backup after its audit, before it can expire
     */
    public ContinuityCampaign(
            LocalCluster source,
            CqlSession session,
            LocalCluster target,
            CqlSession targetSession,
            long seed,
            Duration window,
            Consumer<String> auditListener) {
        // Half of the writes go to 1,000 partitions. Most of the others are never superseded, so a loss stays visible.
        WorkloadSettings settings = new WorkloadSettings(seed, 1, 4, 1_000_000, 100, 200, Duration.ofSeconds(2), 0);
        this.source = source;
        workload = new Workload(session, settings);
        mixedWriter = new MixedWriter(session, workload.getHistory());
        tableNames = settings.getTableNames();
        log = new CampaignLog(source.getDirectory().resolve("campaign.jsonl"));
        BackupAuditor auditor = new BackupAuditor(source, target, targetSession, workload.getHistory(), log);
        operator = new BackupOperator(source.getCli(), log, auditor, new Random(seed), auditListener);
        pointAuditor = new PointAuditor(target.getCli(), log, auditor, window);
        workload.createSchema(1);
        source.awaitSchemaAgreement();
        workload.start();
        mixedWrites = executor.submit(this::sendMixedWrites);
    }

    public Workload getWorkload() {
        return workload;
    }

    public MixedWriter getMixedWriter() {
        return mixedWriter;
    }

    /** Runs {@code fault}, which must leave every process running. The next point precedes the backup, whose snapshots could repair a base. */
    public void runRound(String name, Runnable fault) {
        log.appendEvent("round", name);
        log.addCount("faults", 1);
        fault.run();
        log.appendEvent("recovered", true);
        List<Point> points = pointAuditor.awaitPoints(workload.getHistory().nextTimestamp());
        pointAudits.add(executor.submit(() -> pointAuditor.auditSample(points)));
        takeBackup();
        operator.expireAndCleanUp();
    }

    /** Takes a backup that must succeed, and has it audited in the background. */
    public String takeBackup() {
        long epoch = source.getNode(1).getEpoch();
        CommandRecord backup = operator.runCommand("backup");
        if (backup.exitCode() != 0) {
            log.addViolation(Violation.Kind.NO_RECOVERY, backup.toString());
        }
        operator.collectBackups(backup, epoch);
        return backup.output().path("id").asText();
    }

    /** Runs {@code fault} beside a cleanup and a backup that may fail. */
    public void runDuringOperations(Runnable fault) {
        long epoch = source.getNode(1).getEpoch();
        Future<CommandRecord> backup = executor.submit(() -> operator.runCommand("backup"));
        Future<?> cleanup = executor.submit(() -> operator.runCommand("cleanup", "--full"));
        fault.run();
        Unchecked.run(cleanup::get);
        operator.collectBackups(Unchecked.call(backup::get), epoch);
    }

    /** Audits need the store, so call this before its outage. */
    public void awaitAudits() {
        operator.awaitAudits();
        pointAudits.forEach(audit -> Unchecked.run(audit::get));
    }

    /** Audits the retained backups, and the oldest and the median point, after a last cleanup. */
    public CampaignLog finishCampaign() {
        awaitAudits();
        executor.shutdown();
        Unchecked.run(mixedWrites::get);
        operator.auditAfterCleanup();
        List<Point> points = pointAuditor.awaitPoints(0);
        pointAuditor.auditPoint(points.get(0));
        pointAuditor.auditPoint(points.get(points.size() / 2));
        log.addResults(workload);
        return log;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        operator.close();
        workload.close();
        log.appendEvent("counts", log.getCounts());
        Unchecked.run(
                () -> workload.getHistory().writeFile(source.getDirectory().resolve("history.jsonl")));
    }

    private void sendMixedWrites() {
        for (int index = 0; !executor.isShutdown(); index++) {
            BatchType type = index % 2 == 0 ? BatchType.LOGGED : BatchType.UNLOGGED;
            log.addCount("batches acknowledged", mixedWriter.sendBatch(type, tableNames) ? 1 : 0);
            log.addCount(
                    "conditional writes acknowledged",
                    mixedWriter.sendConditionalInsert(tableNames.get(index % tableNames.size())) ? 1 : 0);
            Unchecked.run(() -> Thread.sleep(300));
        }
    }
}
