package io.schemafence.testkit.fault;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeExecutor;
import dev.failsafe.RetryPolicy;
import io.schemafence.testkit.checker.BackupWindow;
import io.schemafence.testkit.checker.CheckReport;
import io.schemafence.testkit.checker.CommandRecord;
import io.schemafence.testkit.checker.FailedTruncations;
import io.schemafence.testkit.checker.RestoreChecker;
import io.schemafence.testkit.checker.Violation;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.cluster.LocalCluster;
import io.schemafence.testkit.cluster.NodeSettings;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Verifies committed backups, restores them into a one-node cluster that has no faults, and checks every row. */
final class BackupAuditor {
    /** A data-only backup makes no promise about which tables and columns exist. */
    private static final Set<Violation.Kind> SCHEMA_VIOLATIONS = Set.of(
            Violation.Kind.MISSING_TABLE,
            Violation.Kind.UNEXPECTED_TABLE,
            Violation.Kind.MISSING_COLUMN,
            Violation.Kind.UNEXPECTED_COLUMN);

    /** Repeats the statements of the auditor that Cassandra failed, such as with a timeout. A wrong row is never retried. */
    private static final FailsafeExecutor<Object> RETRY = Failsafe.with(List.of(RetryPolicy.builder()
            .handle(DriverException.class)
            .withDelay(Duration.ofSeconds(1))
            .withMaxAttempts(20)
            .build()));

    /** A committed backup or recovery point, and the interval in which a client saw it run. */
    record Backup(String id, boolean restorable, BackupWindow window, List<String> omittedTables) {
        Backup(String id, boolean restorable, BackupWindow window) {
            this(id, restorable, window, List.of());
        }
    }

    private final LocalCluster source;
    private final LocalCluster target;
    private final CqlSession targetSession;
    private final History history;
    private final CampaignLog log;

    BackupAuditor(
            LocalCluster source, LocalCluster target, CqlSession targetSession, History history, CampaignLog log) {
        this.source = source;
        this.target = target;
        this.targetSession = targetSession;
        this.history = history;
        this.log = log;
    }

    void auditBackup(Backup backup) {
        tryAuditBackup(backup).forEach(command -> log.addViolation(Violation.Kind.UNUSABLE_BACKUP, command.toString()));
    }

    /** Records wrong rows as violations, and returns the commands that failed although they must succeed for a retained backup. */
    synchronized List<CommandRecord> tryAuditBackup(Backup backup) {
        List<CommandRecord> failedCommands = new ArrayList<>();
        CommandRecord verification = log.runCommand(target.getCli(), "verify", backup.id(), "--read-data");
        log.addCount("backups verified", 1);
        if (verification.exitCode() != 0) {
            failedCommands.add(verification);
        }
        List<String> arguments = new ArrayList<>(List.of(
                "restore",
                backup.id(),
                "--read-only",
                "--include",
                FaultCampaign.KEYSPACE + ".*",
                "--replication",
                NodeSettings.DEFAULT_DATACENTER + "=1"));
        if (!backup.restorable()) {
            arguments.addAll(List.of("--schema-from", "newest"));
        }
        if (!backup.omittedTables().isEmpty()) {
            arguments.add("--allow-incomplete");
        }
        CommandRecord restore = log.runCommand(target.getCli(), arguments.toArray(String[]::new));
        if (restore.exitCode() == 0) {
            checkRows(backup, targetSession, "");
        } else if (backup.restorable()) {
            failedCommands.add(restore);
        }
        dropKeyspace(targetSession, FaultCampaign.KEYSPACE);
        return failedCommands;
    }

    /** Reads at ONE, because every replica of a restored table must be complete. */
    void checkRows(Backup backup, CqlSession session, String keyspacePrefix) {
        List<Operation> operations = FailedTruncations.resolveOutcomes(
                        history.getOperations(),
                        backup.window(),
                        () -> source.getNodes().stream().map(CassandraNode::readLog))
                .stream()
                .filter(operation -> !backup.omittedTables().contains(operation.table()))
                .toList();
        CheckReport report = RETRY.get(() -> new RestoreChecker(session, ConsistencyLevel.ONE)
                .checkRestore(operations, backup.window(), keyspacePrefix));
        log.addCount(backup.restorable() ? "restores checked" : "restores of data-only backups checked", 1);
        log.addCount("rows checked", report.rowCount());
        report.violations().stream()
                .filter(violation -> backup.restorable() || !SCHEMA_VIOLATIONS.contains(violation.kind()))
                .findFirst()
                .ifPresent(violation -> log.addViolation(violation.kind(), "restore of " + backup + ": " + report));
    }

    /** Cassandra counts a compacted SSTable that is still pinned in the total size of its table, but not in the live size. */
    static void awaitReleasedPins(CassandraNode node) {
        String metricPrefix =
                "org.apache.cassandra.metrics:type=Table,keyspace=" + FaultCampaign.KEYSPACE + ",scope=table2,name=";
        Polling.waitUntil(
                node + " has deleted its compacted SSTables",
                () -> node.getJmx()
                        .getAttribute(metricPrefix + "TotalDiskSpaceUsed", "Count")
                        .equals(node.getJmx().getAttribute(metricPrefix + "LiveDiskSpaceUsed", "Count")));
    }

    static void dropKeyspace(CqlSession session, String keyspace) {
        executeWithRetries(session, "DROP KEYSPACE IF EXISTS " + keyspace);
    }

    static void executeWithRetries(CqlSession session, String statement) {
        RETRY.run(() -> session.execute(statement));
    }
}
