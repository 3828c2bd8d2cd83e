package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.fault.BackupAuditor.Backup;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.TruncatedTable;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs backups, restores, expiries and cleanups under writes, schema changes and faults, and checks each promise.
 *
 * <p>It uses only the command line and CQL. docs/reliability.md maps the promises to the checks.
 */
public final class FaultCampaign {
    static final String KEYSPACE =
            WorkloadSettings.createLight(0).getKeyspaceNames().get(0);

    private final LocalCluster source;
    private final CqlSession session;
    private final FaultInjector injector;
    private final Workload workload;
    private final TruncatedTable truncatedTable;
    private final CampaignLog log;
    private final BackupAuditor auditor;
    private final PointAuditor pointAuditor;
    private final Random random;
    private final BackupOperator operator;
    private final ExecutorService clientExecutor = Executors.newCachedThreadPool();
    private final Set<Integer> killedNodeNumbers = new HashSet<>();
    private long messagesPerBackup;
    private long messagesPerRestore;
    private volatile boolean auditsPoints;

    private FaultCampaign(
            LocalCluster source,
            CqlSession session,
            FaultInjector injector,
            LocalCluster target,
            CqlSession targetSession,
            CampaignSettings settings,
            Duration window,
            Consumer<String> auditListener) {
        this.source = source;
        this.session = session;
        this.injector = injector;
        this.workload = new Workload(
                session, WorkloadSettings.createLight(settings.seed()).withWriteRate(settings.writesPerSecond()));
        this.truncatedTable = new TruncatedTable(session, workload.getHistory(), KEYSPACE);
        this.log = new CampaignLog(source.getDirectory().resolve("campaign.jsonl"));
        this.auditor = new BackupAuditor(source, target, targetSession, workload.getHistory(), log);
        this.pointAuditor = new PointAuditor(target.getCli(), log, auditor, window);
        this.auditsPoints = !window.isZero();
        this.random = new Random(settings.seed());
        this.operator = new BackupOperator(source.getCli(), log, auditor, random, auditListener);
    }

    /**
     * Runs a campaign, and leaves campaign.jsonl and history.jsonl in the directory of {@code source}.
     *
     * @param source a running cluster of three or more nodes, created with {@code injector}
     * @param target a running, empty one-node cluster with the same repository
     * @param window the {@code continuous.window} of {@code source}
     * @param auditListener receives the ID of each restorable backup after its audit, before it can expire
     */
    public static CampaignLog runCampaign(
            LocalCluster source,
            FaultInjector injector,
            LocalCluster target,
            CampaignSettings settings,
            Duration window,
            Consumer<String> auditListener)
            throws IOException {
        try (CqlSession session = source.openSession();
                CqlSession targetSession = target.openSession()) {
            FaultCampaign campaign = new FaultCampaign(
                    source, session, injector, target, targetSession, settings, window, auditListener);
            campaign.runRounds(Round.planRounds(
                    settings,
                    injector.getSupportedKinds(),
                    source.getNodes().size(),
                    source.getManagers().size()));
            return campaign.log;
        }
    }

    private void runRounds(List<Round> rounds) throws IOException {
        try (workload) {
            workload.createSchema(3);
            truncatedTable.createTable();
            source.awaitSchemaAgreement();
            // Tables 0 and 1 are flushed between rounds, table 2 during snapshots too, and the others stay in memory.
            BackupAuditor.executeWithRetries(
                    session, "ALTER TABLE " + KEYSPACE + ".table2 WITH memtable_flush_period_in_ms = 1000");
            workload.sendWrites(3000);
            workload.setTableDropsEnabled(false);
            workload.start();
            runFaultFreeBackup();
            Future<?> pointAudits = clientExecutor.submit(this::auditPoints);
            for (Round round : rounds) {
                log.appendEvent("round", round.toString());
                workload.setTableDropsEnabled(round.dropsTables());
                source.getNode(1 + random.nextInt(source.getNodes().size())).flushTables(KEYSPACE, "table0", "table1");
                if (round.runsRestore()) {
                    runRestoreRound(round);
                } else {
                    runBackupRound(round);
                }
            }
            runFaultFreeBackup();
            auditsPoints = false;
            Unchecked.run(pointAudits::get);
            operator.auditAfterCleanup();
            source.getNodes().forEach(BackupAuditor::awaitReleasedPins);
            log.addResults(workload);
        } finally {
            clientExecutor.shutdownNow();
            operator.close();
            log.appendEvent("counts", log.getCounts());
            workload.getHistory().writeFile(source.getDirectory().resolve("history.jsonl"));
        }
    }

    private void auditPoints() {
        while (auditsPoints) {
            pointAuditor.auditSample(pointAuditor.listPoints());
        }
    }

    private void runFaultFreeBackup() {
        truncatedTable.runStep();
        long epoch = source.getNode(1).getEpoch();
        long initialMessageCount = injector.getMessageCount();
        CommandRecord backup = operator.runCommand("backup");
        messagesPerBackup = injector.getMessageCount() - initialMessageCount;
        if (backup.exitCode() != 0) {
            log.addViolation(Violation.Kind.NO_RECOVERY, backup.toString());
        }
        operator.collectBackups(backup, epoch);
    }

    private void runBackupRound(Round round) {
        truncatedTable.runStep();
        long epoch = source.getNode(1).getEpoch();
        long triggerCount = injector.getMessageCount() + (long) Math.ceil(round.progress() * messagesPerBackup);
        CompletableFuture<?> cleanup = CompletableFuture.runAsync(operator::expireAndCleanUp, clientExecutor);
        List<Runnable> recoveries = round.progress() == 0 ? injectFaults(round) : List.of();
        CompletableFuture<CommandRecord> backup =
                CompletableFuture.supplyAsync(() -> operator.runCommand("backup"), clientExecutor);
        if (recoveries.isEmpty()) {
            awaitMessageCount(triggerCount, backup);
            recoveries = injectFaults(round);
        }
        CompletableFuture<?> secondClient = cleanup.thenRunAsync(
                round.cancels() ? operator::cancelBackups : operator::expireAndCleanUp, clientExecutor);
        awaitFaultDuration(round, backup);
        boolean lackedQuorum = round.progress() == 0
                && backup.isDone()
                && round.faults().stream().anyMatch(fault -> fault.kind() == Fault.Kind.PARTITION_ALL_NODES);
        if (lackedQuorum && backup.join().output().hasNonNull("schema_epoch")) {
            log.addViolation(Violation.Kind.UNPROVEN_SCHEMA, "schema claimed without a CMS quorum: " + backup.join());
        }
        recoverCluster(recoveries);
        secondClient.join();
        if (backup.join().exitCode() != 0 && round.mustSucceed() && !isExplainedByCrash(round, backup.join())) {
            log.addViolation(Violation.Kind.NO_RECOVERY, round + ": " + backup.join());
        }
        operator.collectBackups(backup.join(), epoch);
    }

    /** Restores a copy of the keyspace into the live cluster. The restore may fail, but never ends with wrong rows. */
    private void runRestoreRound(Round round) {
        operator.awaitAudits();
        Backup backup = operator.findNewestRestorable()
                .orElseThrow(() -> new IllegalStateException("no backup is restorable: " + log.getViolations()));
        String prefix = "copy" + round.index() + "_";
        long initialMessageCount = injector.getMessageCount();
        CommandRecord start = operator.runCommand(
                "restore",
                backup.id(),
                "--detach",
                "--include",
                KEYSPACE + ".*",
                "--rename",
                KEYSPACE + "=" + prefix + KEYSPACE);
        if (start.exitCode() != 0) {
            log.addViolation(Violation.Kind.NO_RECOVERY, start.toString());
            return;
        }
        CompletableFuture<CommandRecord> restore = CompletableFuture.supplyAsync(
                () -> operator.pollUntilEnded("show", start.output().path("id").asText()), clientExecutor);
        awaitMessageCount(initialMessageCount + (long) (round.progress() * messagesPerRestore), restore);
        List<Runnable> recoveries = injectFaults(round);
        CompletableFuture<?> cleanup = CompletableFuture.runAsync(operator::expireAndCleanUp, clientExecutor);
        awaitFaultDuration(round, restore);
        recoverCluster(recoveries);
        cleanup.join();
        String status = restore.join().output().path("status").asText();
        long messageCount = injector.getMessageCount() - initialMessageCount;
        messagesPerRestore = messagesPerRestore == 0 ? messageCount : Math.min(messagesPerRestore, messageCount);
        log.addCount("restores under faults " + status, 1);
        if (status.equals("completed")) {
            auditor.checkRows(backup, session, prefix);
        } else if (round.mustSucceed()) {
            log.addViolation(Violation.Kind.NO_RECOVERY, round + ": " + restore.join());
        }
        BackupAuditor.dropKeyspace(session, prefix + KEYSPACE);
    }

    /** The campaign runs no repair, so after a node's crash a backup cannot do without another node. */
    private boolean isExplainedByCrash(Round round, CommandRecord backup) {
        if (!backup.output().path("reason_code").asText().equals("insufficient_coverage")) {
            return false;
        }
        JsonNode details = operator.pollUntilEnded(
                        "show", backup.output().path("id").asText())
                .output();
        List<String> faultedAddresses = listAddresses(round.faults().stream()
                .filter(fault -> fault.kind().getComponent() != Fault.Component.MANAGER)
                .map(Fault::number));
        List<String> killedAddresses = listAddresses(killedNodeNumbers.stream());
        List<JsonNode> otherGaps = details.path("uncounted_replicas")
                .valueStream()
                .filter(gap -> !faultedAddresses.contains(gap.path("address").asText()))
                .toList();
        boolean isExplained = faultedAddresses.containsAll(
                        details.path("missing_nodes").findValuesAsText("address"))
                && !otherGaps.isEmpty()
                && otherGaps.stream()
                        .allMatch(gap -> gap.path("cause").asText().equals("crashed")
                                && killedAddresses.contains(gap.path("address").asText()));
        log.addCount("backups incomplete after an earlier crash", isExplained ? 1 : 0);
        return isExplained;
    }

    private List<String> listAddresses(Stream<Integer> nodeNumbers) {
        return nodeNumbers.map(number -> source.getNode(number).getAddress()).toList();
    }

    private List<Runnable> injectFaults(Round round) {
        round.faults().stream()
                .filter(fault -> fault.kind() == Fault.Kind.KILL_NODE)
                .forEach(fault -> killedNodeNumbers.add(fault.number()));
        List<Runnable> recoveries =
                round.faults().stream().map(injector::injectFault).toList();
        log.appendEvent("injected", round.faults().toString());
        log.addCount("faults", round.faults().size());
        round.faults().forEach(fault -> log.addCount("faults " + fault.kind(), 1));
        return recoveries;
    }

    /** While only schemafence or the store is faulty, a schema change must complete before the faults end. */
    private void awaitFaultDuration(Round round, Future<?> operation) {
        long initialChangeCount = workload.getAcknowledgedSchemaChangeCount();
        Instant start = Instant.now();
        log.addCount(
                "faults before the client had its result",
                operation.isDone() ? 0 : round.faults().size());
        BooleanSupplier isBlocked =
                () -> !round.affectsDatabase() && workload.getAcknowledgedSchemaChangeCount() == initialChangeCount;
        Polling.waitUntil(
                "the faults have lasted " + round.faultDuration(),
                () -> isBlocked.getAsBoolean()
                        ? Instant.now().isAfter(start.plus(Polling.TIMEOUT.dividedBy(2)))
                        : operation.isDone() || Instant.now().isAfter(start.plus(round.faultDuration())));
        if (isBlocked.getAsBoolean()) {
            log.addViolation(Violation.Kind.BLOCKED_SCHEMA_CHANGE, "no schema change was acknowledged during " + round);
        }
    }

    /** A process that exited by itself is not started again: waiting for it fails with the end of its log. */
    private void recoverCluster(List<Runnable> recoveries) {
        recoveries.forEach(Runnable::run);
        log.appendEvent("recovering", true);
        Stream.of(source.getNodes(), source.getAgents(), source.getManagers())
                .flatMap(List::stream)
                .forEach(ManagedProcess::awaitReady);
        source.awaitAllNodesLive();
        source.awaitSchemaAgreement();
        log.appendEvent("recovered", true);
    }

    private void awaitMessageCount(long count, Future<?> operation) {
        while (injector.getMessageCount() < count && !operation.isDone()) {
            Unchecked.run(() -> Thread.sleep(1));
        }
    }
}
