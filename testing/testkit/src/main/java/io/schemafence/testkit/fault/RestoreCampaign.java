package io.schemafence.testkit.fault;

import static com.datastax.oss.driver.api.core.ConsistencyLevel.ONE;
import static com.datastax.oss.driver.api.core.ConsistencyLevel.QUORUM;
import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toSet;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.schemafence.testkit.checker.CheckReport;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.LiveTableChecker;
import io.schemafence.testkit.checker.RestoreChecker;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.fault.RestoreFault.Scope;
import io.schemafence.testkit.fault.RestoreRound.Mode;
import io.schemafence.testkit.fault.RestoreViolation.Kind;
import io.schemafence.testkit.process.ManagedProcess;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Operation;
import io.schemafence.testkit.workload.TableWriter;
import io.schemafence.testkit.workload.Workload;
import io.schemafence.testkit.workload.WorkloadSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Restores one backup again and again into its own cluster, under traffic, schema changes and faults.
 *
 * <p>It uses only the command line and CQL. docs/reliability.md maps the promises to the checks.
 */
public final class RestoreCampaign implements AutoCloseable {
    /** For a restore with one faulty process, for filling the pending nodes, and for the release. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(4);

    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final LocalCluster cluster;
    private final FaultInjector injector;
    private final CampaignSettings settings;
    private final StatementFailures failures = new StatementFailures();
    private final CqlSession session;
    private final CampaignLog log;
    private final RestoreAuditor auditor;
    private final SavedKeyspace saved;
    private final ExecutorService clientExecutor = Executors.newCachedThreadPool();
    private final List<RestoreViolation> violations = new ArrayList<>();

    private final Map<Boolean, Long> messageCountsByIsReplace = new HashMap<>();
    private final AtomicInteger nextPartitionKey = new AtomicInteger(SavedKeyspace.PARTITION_COUNT);

    /** When statements on other tables may fail: before the first restore, and from a node fault until its recovery. */
    private final RangeSet<Long> exemptMicros = TreeRangeSet.create();

    /** What {@code saved.items} holds between rounds. */
    private List<Operation> liveOperations;

    private int roundNumber;

    /**
     * Writes and backs up the keyspace to restore.
     *
     * @param cluster a running cluster without hints and the dynamic snitch, created with {@code injector} and an S3 server
     * @param afterFirstWrites runs once, between the writes that the backup saves
     */
    public RestoreCampaign(
            LocalCluster cluster, FaultInjector injector, CampaignSettings settings, Runnable afterFirstWrites) {
        this.cluster = cluster;
        this.injector = injector;
        this.settings = settings;
        session = CqlSessions.createBuilder(cluster.getRunningAddresses())
                .addRequestTracker(failures)
                .build();
        log = new CampaignLog(cluster.getDirectory().resolve("campaign.jsonl"));
        auditor = new RestoreAuditor(cluster, session);
        saved = SavedKeyspace.createAndBackUp(cluster, session, settings.seed(), afterFirstWrites);
        liveOperations = saved.itemOperations();
        // The download then lasts several seconds, so that many faults precede the import and hit a busy worker.
        cluster.getCli().runJson("rate-limit", "1MiB/s");
    }

    /** Runs the campaign, and leaves campaign.jsonl and history.jsonl in the cluster's directory. */
    public List<RestoreViolation> runRounds() throws IOException {
        Workload workload = new Workload(
                session, WorkloadSettings.createLight(settings.seed()).withWriteRate(settings.writesPerSecond()));
        try (workload) {
            workload.createSchema(3);
            cluster.awaitSchemaAgreement();
            exemptMicros.add(Range.atMost(workload.getHistory().nextTimestamp()));
            workload.start();
            runFaultFreeReplacement();
            for (RestoreRound planned :
                    RestoreRound.planRounds(settings, cluster.getNodes().size())) {
                RestoreRound round = planned;
                for (int attempt = 1; !runRound(round) && attempt < MAX_ATTEMPT_COUNT; attempt++) {
                    round = round.withEarlierFaults();
                }
            }
            addViolations(Kind.UNRELEASED_STATE, awaitEmpty(auditor::findStagedFiles));
        } finally {
            workload.getHistory().writeFile(cluster.getDirectory().resolve("history.jsonl"));
        }
        checkOtherTables(workload);
        return List.copyOf(violations);
    }

    public SavedKeyspace getSavedKeyspace() {
        return saved;
    }

    public SortedMap<String, Long> getCounts() {
        return log.getCounts();
    }

    public String formatSummary() {
        return String.format(
                Locale.ROOT,
                "Restore campaign, seed %d: %d faults, %d restores (%d completed), %d rows checked, %d violations",
                settings.seed(),
                getCounts().getOrDefault("faults", 0L),
                roundNumber,
                getCounts().getOrDefault("restores completed", 0L),
                auditor.getRowCount() + getCounts().getOrDefault("rows of other tables checked", 0L),
                violations.size());
    }

    @Override
    public void close() {
        clientExecutor.shutdownNow();
        session.close();
    }

    private void runFaultFreeReplacement() {
        runRound(new RestoreRound(Mode.REPLACE, false, List.of(), 0, Duration.ZERO));
    }

    /** Returns false if the restore ended before one of the faults had started. Such a fault is not counted. */
    private boolean runRound(RestoreRound round) {
        log.appendEvent("round", ++roundNumber + " " + round);
        String keyspace = round.mode() == Mode.NEW_NAME ? "copy" + roundNumber : SavedKeyspace.NAME;
        if (round.mode() == Mode.DROPPED_NAME) {
            dropSavedTables(round.restoresAllTables());
        }
        CompletableFuture<JsonNode> restore = new CompletableFuture<>();
        CompletableFuture<List<Operation>> inserts =
                CompletableFuture.supplyAsync(() -> insertRows(keyspace, restore), clientExecutor);
        List<Operation> deletions = List.of();
        ActiveFaults faults = new ActiveFaults(cluster, injector, log);
        try (faults) {
            runRestore(round, keyspace, faults, restore);
            if (isCompleted(restore.join())) {
                checkTables(
                        Kind.WRONG_ROW_AT_QUORUM,
                        round,
                        keyspace,
                        makeOptional(inserts.join(), insert -> true),
                        findHealthyNode(round));
                deletions = deleteSavedRows(keyspace);
            }
        }
        awaitRecovery();
        faults.findFirstNodeFaultTime()
                .ifPresent(time -> exemptMicros.add(
                        Range.closed(History.convertToMicros(time), History.convertToMicros(Instant.now()))));
        JsonNode result = restore.join();
        if (isCompleted(result)) {
            checkCompletedRestore(round, keyspace, result, inserts.join(), deletions);
        } else {
            checkFailedRestore(round, result, inserts.join());
        }
        if (round.mode() == Mode.NEW_NAME) {
            BackupAuditor.dropKeyspace(session, keyspace);
        }
        // Until this, which follows every check, a safety backup cannot do without another node.
        round.getNodeFaults().stream()
                .filter(fault -> fault.fault().kind() == Fault.Kind.KILL_NODE)
                .forEach(fault -> cluster.getNode(fault.fault().number())
                        .runNodetool("repair", "--full", SavedKeyspace.NAME)
                        .requireSuccess());
        if (!result.hasNonNull("finished_at")) {
            return true;
        }
        List<RestoreFault> effective = faults.listStartedBefore(
                Instant.parse(result.path("finished_at").asText()));
        log.addCount("faults", effective.size());
        effective.forEach(fault ->
                log.addCount("faults " + fault.scope() + " " + fault.fault().kind(), 1));
        return effective.size() == round.faults().size();
    }

    /** Completes {@code restore} with the last document of the restore. At most one node is still faulty on return. */
    private void runRestore(
            RestoreRound round, String keyspace, ActiveFaults faults, CompletableFuture<JsonNode> restore) {
        boolean isReplace = round.mode() == Mode.REPLACE;
        round.faults().stream()
                .filter(fault -> fault.scope() == Scope.WHOLE_RESTORE)
                .forEach(fault -> faults.startFault(fault, restore));
        CommandRecord start =
                startRestore(saved.backupId(), round.restoresAllTables(), round.restoresView(), keyspace, isReplace);
        if (start.exitCode() != 0) {
            restore.complete(start.output());
            return;
        }
        long triggerCount = injector.getMessageCount()
                + (long) (round.progress() * messageCountsByIsReplace.getOrDefault(isReplace, 0L));
        Future<?> unused = restore.completeAsync(
                () -> awaitEnd(start, isReplace, round.faults().isEmpty()), clientExecutor);
        waitAtMost(PROGRESS_TIMEOUT, () -> restore.isDone() || injector.getMessageCount() >= triggerCount);
        round.faults().stream()
                .filter(fault -> fault.scope() != Scope.WHOLE_RESTORE)
                .forEach(fault -> faults.startFault(fault, restore));
        if (!waitAtMost(round.faultDuration(), restore::isDone)
                || round.getNodeFaults().size() > 1) {
            faults.endFaults(fault -> !fault.outlastsRestore());
            round.getNodeFaults().stream()
                    .filter(fault -> !fault.outlastsRestore())
                    .forEach(fault -> cluster.getNode(fault.fault().number()).awaitReady());
        }
        if (!waitAtMost(PROGRESS_TIMEOUT, restore::isDone)) {
            addViolations(Kind.FAILED_RESTORE, List.of("no result after " + PROGRESS_TIMEOUT + " of " + round));
            faults.close();
            checkState(
                    waitAtMost(PROGRESS_TIMEOUT, restore::isDone),
                    "the restore does not end without faults either: %s",
                    violations);
        }
    }

    private CommandRecord startRestore(
            String backupId, boolean restoresAllTables, boolean restoresView, String keyspace, boolean isReplace) {
        List<String> arguments = new ArrayList<>(
                List.of("restore", backupId, "--detach", "--include", restoresAllTables ? "saved.*" : "saved.items"));
        if (restoresAllTables && !restoresView) {
            arguments.addAll(List.of("--exclude", "saved.by_value"));
        }
        if (isReplace) {
            arguments.addAll(List.of("--replace", "--yes"));
        }
        if (!keyspace.equals(SavedKeyspace.NAME)) {
            arguments.addAll(List.of("--rename", "saved=" + keyspace));
        }
        return log.runCommand(cluster.getCli(), arguments.toArray(String[]::new));
    }

    /** If {@code isBaseline}, the restore has one table and no fault, and its message count times later faults. */
    private JsonNode awaitEnd(CommandRecord start, boolean isReplace, boolean isBaseline) {
        long initialMessageCount = injector.getMessageCount();
        while (true) {
            JsonNode restore = log.runCommand(
                            cluster.getCli(), "show", start.output().path("id").asText())
                    .output();
            if (restore.hasNonNull("finished_at")) {
                if (isBaseline) {
                    messageCountsByIsReplace.put(isReplace, injector.getMessageCount() - initialMessageCount);
                }
                return restore;
            }
        }
    }

    private void restoreWithoutFaults(String backupId, boolean restoresAllTables, String keyspace) {
        CommandRecord start = startRestore(backupId, restoresAllTables, restoresAllTables, keyspace, false);
        JsonNode result = start.exitCode() == 0
                ? CompletableFuture.supplyAsync(() -> awaitEnd(start, false, !restoresAllTables), clientExecutor)
                        .orTimeout(PROGRESS_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join()
                : start.output();
        checkState(isCompleted(result), "a restore of %s failed without a fault: %s", backupId, result);
    }

    /** Each insert has its own partition, so no later write can hide its loss. */
    private List<Operation> insertRows(String keyspace, Future<?> restore) {
        TableWriter writer = new TableWriter(session, keyspace + ".items");
        while (!waitAtMost(WRITE_INTERVAL, restore::isDone)) {
            writer.sendMutation(Operation.Kind.INSERT, nextPartitionKey.getAndIncrement(), 0);
        }
        return writer.awaitOperations();
    }

    private List<Operation> deleteSavedRows(String keyspace) {
        TableWriter writer = new TableWriter(session, keyspace + ".items");
        for (int key = 0; key < SavedKeyspace.PARTITION_COUNT; key += 10) {
            writer.sendMutation(Operation.Kind.DELETE_PARTITION, key, 0);
        }
        return writer.awaitOperations();
    }

    private void awaitRecovery() {
        List<ManagedProcess> processes = Stream.of(cluster.getNodes(), cluster.getAgents(), cluster.getManagers())
                .<ManagedProcess>flatMap(List::stream)
                .toList();
        addViolations(Kind.PROCESS_EXIT, RestoreAuditor.findExits(processes));
        processes.forEach(ManagedProcess::start);
        cluster.awaitAllNodesLive();
        cluster.awaitSchemaAgreement();
        cluster.getNodes().forEach(auditor::awaitCoordinator);
        log.appendEvent("recovered", true);
    }

    private void checkCompletedRestore(
            RestoreRound round, String keyspace, JsonNode result, List<Operation> inserts, List<Operation> deletions) {
        log.addCount("restores completed", 1);
        if (round.deletesFromAllReplicas() && !result.path("pending_nodes").isEmpty()) {
            log.addCount("deletions required of pending nodes", countAcknowledged(deletions));
        }
        log.addCount(
                "restores completed with pending nodes",
                result.path("pending_nodes").isEmpty() ? 0 : 1);
        addViolations(Kind.UNRELEASED_STATE, awaitEmpty(this::readRestoreProblems));
        // Without hints, a single replica may miss any write of a client.
        List<Operation> mutations = concatenateLists(
                makeOptional(inserts, insert -> true),
                makeOptional(deletions, deletion -> !round.deletesFromAllReplicas()));
        cluster.getNodes().forEach(node -> checkTables(Kind.WRONG_ROW_ON_REPLICA, round, keyspace, mutations, node));
        addViolations(Kind.UNRELEASED_STATE, auditor.findMarkedTables());

        List<Operation> requiredInserts = round.mode() == Mode.REPLACE ? checkSafetyBackup(result, inserts) : inserts;
        List<Operation> operations =
                concatenateLists(saved.itemOperations(), concatenateLists(requiredInserts, deletions));
        checkWrites(keyspace, operations);
        log.addCount("writes to restored tables acknowledged", countAcknowledged(inserts));
        if (round.mode() != Mode.NEW_NAME) {
            liveOperations = operations;
        }
    }

    /** A failed replacement must lose no write either. Afterwards the saved tables are complete again. */
    private void checkFailedRestore(RestoreRound round, JsonNode result, List<Operation> inserts) {
        if (!round.allowsFailure(result.toString())) {
            addViolations(Kind.FAILED_RESTORE, List.of(round + ": " + result));
        }
        if (round.mode() == Mode.REPLACE && result.hasNonNull("undo_command")) {
            addViolations(Kind.FAILED_RESTORE, List.of("failed after the drop: " + result));
        } else if (round.mode() == Mode.REPLACE) {
            addViolations(Kind.UNRELEASED_STATE, awaitEmpty(auditor::findMarkedTables));
            checkWrites(SavedKeyspace.NAME, concatenateLists(liveOperations, inserts));
        }
        if (round.mode() != Mode.NEW_NAME) {
            dropSavedTables(true);
            restoreWithoutFaults(saved.backupId(), true, SavedKeyspace.NAME);
            liveOperations = saved.itemOperations();
        }
    }

    /** Requires the replaced rows in the safety backup, and returns {@code inserts} with those that it holds made optional. */
    private List<Operation> checkSafetyBackup(JsonNode result, List<Operation> inserts) {
        String keyspace = "safety" + roundNumber;
        restoreWithoutFaults(result.path("safety_backup_id").asText(), false, keyspace);
        checkWrites(keyspace, concatenateLists(liveOperations, makeOptional(inserts, insert -> true)));
        Set<Integer> keys = auditor.readItems(keyspace, cluster.getNode(1), QUORUM).stream()
                .map(row -> row.getInt("pk"))
                .collect(toSet());
        BackupAuditor.dropKeyspace(session, keyspace);
        return makeOptional(inserts, insert -> keys.contains(insert.partitionKey()));
    }

    private void checkWrites(String keyspace, List<Operation> operations) {
        addViolations(Kind.LOST_WRITE, auditor.checkItems(keyspace, operations, cluster.getNode(1), QUORUM));
    }

    private void checkTables(
            Kind kind, RestoreRound round, String keyspace, List<Operation> mutations, CassandraNode node) {
        ConsistencyLevel consistency = kind == Kind.WRONG_ROW_ON_REPLICA ? ONE : QUORUM;
        if (round.restoresAllTables()) {
            addViolations(kind, auditor.checkValues(keyspace, saved.valuesByKey(), node, consistency));
        }
        if (round.restoresView()) {
            addViolations(kind, auditor.checkView(keyspace, saved.valuesByKey(), node, consistency));
        }
        addViolations(
                kind,
                auditor.checkItems(keyspace, concatenateLists(saved.itemOperations(), mutations), node, consistency));
    }

    private void checkOtherTables(Workload workload) {
        awaitRecovery();
        List<Operation> operations = workload.getHistory().getOperations();
        addViolations(Kind.FAILED_STATEMENT, failures.findUnexplained(operations, exemptMicros));
        CheckReport report =
                new RestoreChecker(session, QUORUM).checkRestore(operations, LiveTableChecker.WHOLE_HISTORY);
        addViolations(Kind.LOST_WRITE, report.violations().isEmpty() ? List.of() : List.of(report.toString()));
        log.addCount("rows of other tables checked", report.rowCount());
        log.addCount("statements on other tables", operations.size());
        log.addCount(
                "statements on other tables outside node faults",
                operations.stream()
                        .filter(operation -> !StatementFailures.overlapsInterval(operation, exemptMicros))
                        .count());
        log.addCount("schema changes acknowledged", workload.getAcknowledgedSchemaChangeCount());
    }

    /** Returns the problems of {@code status} that name a restore or its tables. */
    private List<String> readRestoreProblems() {
        JsonNode status = log.runCommand(cluster.getCli(), "status").output();
        return status.has("problems")
                ? status.path("problems")
                        .valueStream()
                        .filter(problem -> problem.path("code").asText().matches(".*(restore|replace|stalled).*"))
                        .map(JsonNode::toString)
                        .toList()
                : List.of(status.toString());
    }

    private void dropSavedTables(boolean dropsAllTables) {
        for (String statement : SavedKeyspace.listDropStatements(dropsAllTables)) {
            BackupAuditor.executeWithRetries(session, statement);
            cluster.awaitSchemaAgreement();
        }
    }

    private CassandraNode findHealthyNode(RestoreRound round) {
        List<CassandraNode> nodes = new ArrayList<>(cluster.getNodes());
        round.getNodeFaults()
                .forEach(fault -> nodes.remove(cluster.getNode(fault.fault().number())));
        return nodes.get(roundNumber % nodes.size());
    }

    private void addViolations(Kind kind, List<String> details) {
        for (String detail : details) {
            RestoreViolation violation = new RestoreViolation(kind, "by round " + roundNumber + ": " + detail);
            violations.add(violation);
            log.appendEvent("violation", violation);
        }
    }

    private static long countAcknowledged(List<Operation> operations) {
        return operations.stream()
                .filter(operation -> operation.outcome() != Operation.Outcome.UNKNOWN)
                .count();
    }

    private static boolean isCompleted(JsonNode restore) {
        return restore.path("status").asText().equals("completed");
    }

    /** The checker permits the effect of an operation with an unknown outcome, and does not require it. */
    private static List<Operation> makeOptional(List<Operation> operations, Predicate<Operation> filter) {
        return operations.stream()
                .map(operation -> filter.test(operation)
                        ? operation.withOutcome(operation.endMicros(), Operation.Outcome.UNKNOWN)
                        : operation)
                .toList();
    }

    private static List<Operation> concatenateLists(List<Operation> first, List<Operation> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Returns what {@code check} still finds after {@link #PROGRESS_TIMEOUT}. */
    private static List<String> awaitEmpty(Supplier<List<String>> check) {
        return waitAtMost(PROGRESS_TIMEOUT, () -> check.get().isEmpty()) ? List.of() : check.get();
    }

    /** Returns whether {@code condition} held within {@code timeout}. It polls often enough to time a fault. */
    private static boolean waitAtMost(Duration timeout, BooleanSupplier condition) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline >= 0) {
                return false;
            }
            Unchecked.run(() -> Thread.sleep(5));
        }
        return true;
    }
}
