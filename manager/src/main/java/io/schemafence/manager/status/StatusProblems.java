package io.schemafence.manager.status;

import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.continuous.ContinuousStatus;
import io.schemafence.manager.continuous.LogPolicies;
import io.schemafence.manager.coverage.GapAlerts;
import io.schemafence.manager.operation.ManagerLiveness;
import io.schemafence.manager.restore.RestoreHealth;
import io.schemafence.manager.schedule.BackupSchedule;
import io.schemafence.manager.status.SystemStatus.CmsStatus;
import io.schemafence.manager.status.SystemStatus.NodeStatus;
import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupHistory;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RecoveryState;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.WriterAuthorization;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Decides which facts need an operator's attention, and names the remedy for each. */
final class StatusProblems {
    private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);
    private static final Duration MAX_LOG_LAG = Duration.ofMinutes(2);
    private static final int REPORTED_FAILURE_COUNT = 3;

    private final List<Problem> problems = new ArrayList<>();
    private final Instant now;

    StatusProblems(Instant now) {
        this.now = now;
    }

    List<Problem> getProblems() {
        return List.copyOf(problems);
    }

    void checkMetadataCopies(List<String> damagedKeys) {
        if (!damagedKeys.isEmpty()) {
            addProblem(
                    "metadata_copy_damaged",
                    "Missing or corrupt metadata objects whose second copy is in use: " + damagedKeys.size()
                            + ", the first being " + damagedKeys.get(0),
                    "Run 'schemafence repository repair'");
        }
    }

    void addRepositoryFailure(StoreException failure) {
        if (failure instanceof CatalogFaultException) {
            addProblem(
                    CatalogFaultException.CODE,
                    String.valueOf(failure.getMessage()),
                    "See what is lost with 'schemafence repository repair --dry-run'");
            return;
        }
        addProblem(
                "repository_unusable",
                "Backups cannot use the repository: " + failure.getMessage(),
                switch (failure.getKind()) {
                    case DENIED -> "Check the manager's credentials and their permissions";
                    case FULL -> "Free space with 'schemafence expire ID' and 'schemafence cleanup'";
                    case TRANSIENT, THROTTLED, UNKNOWN_OUTCOME -> "Check that the store is running and reachable";
                    case NOT_FOUND, CORRUPT -> "Run 'schemafence repository repair'";
                    case LOCAL_IO, MISCONFIGURED, INVALID ->
                        "Check the repository section of the manager's configuration";
                });
    }

    void addClusterFailure(ClusterUnavailableException failure) {
        addProblem(
                "cluster_unreachable",
                String.valueOf(failure.getMessage()),
                "Start Cassandra and `schemafence agent` on a seed node, and check the firewall and the certificates");
    }

    void addRestoreCheckFailure(RuntimeException failure) {
        addProblem(
                "restore_check_failed",
                "Cannot check for partly restored tables: " + failure.getMessage(),
                "Resolve the other problems, then run `schemafence status` again");
    }

    /** A cluster that {@code isCopy}, such as staging, must not be advised to take the repository from its owner. */
    void addOwnershipDenial(WriterAuthorization.Denial denial, boolean isCopy) {
        addProblem(
                "foreign_repository",
                denial.reason(),
                isCopy
                        ? "None is needed for restores: this cluster has restored with --read-only or --rename, as a copy does."
                                + " To back it up, give it another prefix. If it replaces the owner, see docs/ownership.md"
                        : denial.remedy());
    }

    void checkNodes(List<NodeStatus> nodes, CmsStatus cms) {
        for (NodeStatus node : nodes) {
            if (!node.reachable() && !node.alive()) {
                addProblem(
                        "node_down",
                        "Node " + node.address() + " is down: " + node.error(),
                        "Start or replace the node");
            } else if (!node.reachable()) {
                addProblem(
                        "agent_unreachable",
                        "Node " + node.address() + " cannot be backed up: " + node.error(),
                        "Check that Cassandra and `schemafence agent` run as the same user, the agent's log, and the firewall");
            } else if (!node.ready()) {
                addProblem(
                        "node_not_ready",
                        "Node " + node.address() + " has not finished starting or streaming",
                        "Wait for it; backups leave it out until then");
            }
        }
        if (!nodes.isEmpty() && !cms.quorum()) {
            addProblem(
                    "cms_quorum_lost",
                    cms.aliveCount() + " of " + cms.memberCount() + " CMS members are up, so backups are data-only",
                    cms.memberCount() == 0 ? "Run `nodetool cms initialize`" : "Start the CMS members that are down");
        } else if (cms.memberCount() < 3 && nodes.size() >= 3) {
            addProblem(
                    "cms_too_small",
                    "The CMS has " + cms.memberCount()
                            + " of the recommended 3 members, so one failure can make backups data-only",
                    "Run `nodetool cms reconfigure 3`");
        }
    }

    void checkResults(RecentResults results, List<NodeState> nodes, boolean expectsPoints) {
        problems.addAll(results.findProblems(nodes, expectsPoints, now));
    }

    void checkStaleTables(StaleTables tables) {
        tables.findProblem().ifPresent(problems::add);
    }

    void checkReplicas(List<NodeState> states) {
        GapAlerts.findReplicas(states)
                .forEach(replica -> addProblem("replica_lacks_data", replica.message(), replica.remedy()));
    }

    void checkAudits(List<NodeState> states) {
        List<String> addresses = states.stream()
                .filter(state -> state.getAuditOverdueMillis() > 0)
                .map(NodeState::getAddress)
                .sorted()
                .toList();
        if (!addresses.isEmpty()) {
            addProblem(
                    "audit_late",
                    "The agents of these nodes have not finished listing their objects in time, so a deleted object can go unnoticed: "
                            + String.join(", ", addresses),
                    "Check the agents' logs and the latency of the store's listings, and run `schemafence verify latest`");
        }
    }

    void checkProtocolVersions(List<NodeState> states) {
        List<String> addresses = states.stream()
                .filter(state -> !RestoreProtocol.isSupportedBy(state)
                        || BackupProtocol.findMismatch(state).isPresent())
                .map(NodeState::getAddress)
                .sorted()
                .toList();
        if (!addresses.isEmpty()) {
            addProblem(
                    "version_mismatch",
                    "Backups leave out these nodes or restores are refused, because their agents or plugins do not have this manager's protocol versions: "
                            + String.join(", ", addresses),
                    "Upgrade every manager and agent to one version, and restart each node whose agent cannot replace its plugin");
        }
    }

    void checkJavaAgents(List<NodeState> states) {
        List<NodeState> nodes = states.stream()
                .filter(state -> !state.getMissingJavaagentSocket().isEmpty())
                .toList();
        if (!nodes.isEmpty()) {
            addProblem(
                    "javaagent_missing",
                    "These nodes would start without the plugin, and then need a repair and new bases: "
                            + String.join(
                                    ", ",
                                    nodes.stream()
                                            .map(NodeState::getAddress)
                                            .sorted()
                                            .toList()),
                    "On each, run `sudo schemafence javaagent --socket %s` with its agent's socket. No restart is needed"
                            .formatted(nodes.get(0).getMissingJavaagentSocket()));
        }
    }

    void checkManagers(List<ManagerLiveness.ManagerStatus> managers) {
        managers.stream()
                .filter(manager -> !manager.alive())
                .forEach(manager -> addProblem(
                        "manager_down",
                        "Manager " + manager.name() + " sends no heartbeat",
                        "Start it; a manager that was removed is forgotten after an hour"));
    }

    void addRetentionMismatch(String description) {
        addProblem(
                "retention_mismatch",
                description,
                "Give all managers the same retention settings and restart them; for one that was removed, run `schemafence retention forget MANAGER`");
    }

    void checkLogPolicies(List<String> blockingManagers) {
        if (!blockingManagers.isEmpty()) {
            addProblem(
                    "continuous_mismatch",
                    "Continuous backup is off, because these managers have not enabled it: "
                            + String.join(", ", blockingManagers),
                    "Give all managers the same continuous.enabled and restart them; for one that was removed, run `schemafence retention forget MANAGER`");
        }
    }

    /** A node that is not ready is reported as that. */
    void checkLogs(List<ContinuousStatus.Node> logs, List<NodeStatus> nodes) {
        logs.stream()
                .filter(log -> log.lagSeconds() > MAX_LOG_LAG.toSeconds())
                .filter(log -> nodes.stream().anyMatch(node -> node.hostId().equals(log.hostId()) && node.ready()))
                .forEach(
                        log -> addProblem(
                                "log_lagging",
                                "The stored log of node " + log.address() + " is " + (long) log.lagSeconds()
                                        + " s behind, so its backups take longer"
                                        + (log.error() == null ? "" : ": " + log.error()),
                                "Check the agent's log and `schemafence rate-limit`, and that the agent and its plugin have this version"));
    }

    void checkLateBases(List<ContinuousStatus.Node> logs) {
        logs.stream()
                .filter(log -> log.storing() && log.lateBaseCount() > 0)
                .forEach(
                        log -> addProblem(
                                "bases_late",
                                "Node " + log.address()
                                        + " stores its bases too slowly, so backups or restores take longer. Tables whose new base is overdue: "
                                        + log.lateBaseCount(),
                                "Check the agent's log, `schemafence rate-limit` and the store's throughput, or raise continuous.base_age"));
    }

    /** A gap needs attention only until the node has new bases. */
    void checkLogGaps(List<ContinuousStatus.Node> logs) {
        for (ContinuousStatus.Node log : logs) {
            log.fallbacks().stream()
                    .filter(fallback -> fallback.cause().equals("log_gap"))
                    .forEach(fallback -> addProblem(
                            "log_gap",
                            "The log of node " + log.address() + " has a gap"
                                    + (log.lastGapCause() == null ? "" : " (" + log.lastGapCause() + ")")
                                    + ". Tables that recovery points can omit on that node until they have new bases: "
                                    + fallback.tableCount(),
                            "Wait for the new bases, or run `schemafence backup`"));
        }
    }

    void checkAdoptions(RecoveryState recovery) {
        problems.addAll(RecoveryProblems.describeAdoptions(recovery));
    }

    void checkLosses(RecoveryState recovery) {
        recovery.losses().forEach(loss -> problems.add(RecoveryProblems.describeLoss(loss)));
    }

    void checkTables(List<SystemStatus.OutdatedTable> tables) {
        tables.forEach(table -> addProblem(
                "table_not_restorable",
                "The newest backup cannot restore " + table.table() + " (" + table.reasonCode()
                        + "). The newest without that problem: "
                        + Objects.requireNonNullElse(table.tableBackupId(), "none"),
                "Run `schemafence list`, then `schemafence show` for the newest backup's reason"));
    }

    void checkTasks(List<SystemStatus.TaskStatus> tasks) {
        tasks.stream()
                .filter(task -> task.consecutiveFailureCount() >= REPORTED_FAILURE_COUNT)
                .forEach(task -> addProblem(
                        "task_failing",
                        "Task " + task.name() + " of " + task.process() + " has failed "
                                + task.consecutiveFailureCount() + " times in a row: " + task.lastError(),
                        "Correct the cause; the task is retried at intervals of at most 5 minutes"));
    }

    void checkCertificate(String holder, Instant expiry) {
        if (expiry.isBefore(now.plus(CERTIFICATE_WARNING_PERIOD))) {
            addProblem(
                    "certificate_expiring",
                    "The certificate of " + holder + " expires at " + expiry,
                    "Run `schemafence certificate renew`");
        }
    }

    void checkRestores(RestoreHealth health, CatalogState state) {
        checkAbandonedTables(health.abandonedTables());
        health.failedReplacements().stream()
                .filter(failed -> state.findBackup(failed.safetyBackupId()).isPresent())
                .forEach(
                        failed -> addProblem(
                                "replace_unfinished",
                                failed.id() + " ended after it had dropped these tables: "
                                        + String.join(", ", failed.tables()),
                                "Run `" + failed.undoCommand()
                                        + "` to bring them back, or repeat the restore; if they are not needed, expire that backup"));
        health.blockedTables()
                .forEach((id, tables) -> addProblem(
                        "writes_blocked",
                        id + " blocks the writes to these tables until it has saved and replaced them: "
                                + String.join(", ", tables),
                        "Wait for its safety backup, or run `schemafence cancel " + id + "`"));
        health.pendingNodes()
                .forEach((id, addresses) -> addProblem(
                        "restore_pending_nodes",
                        "These nodes still lack rows of " + id + ": " + String.join(", ", addresses)
                                + health.fillErrors(),
                        "Start or replace them and their agents; managers then fill them from the other replicas"));
        for (RestoreEntry restore : health.running()) {
            RestoreHealth.findStallReason(restore, now).ifPresent(reason -> addStalledOperation(restore.id(), reason));
        }
    }

    private void addStalledOperation(OperationId id, String reason) {
        addProblem(
                "operation_stalled",
                "Operation " + id.value() + " makes no progress. " + reason,
                "Correct the cause, and it continues; or run `schemafence cancel " + id.value() + "`");
    }

    private void checkAbandonedTables(List<String> tables) {
        if (!tables.isEmpty()) {
            addProblem(
                    "restore_unfinished",
                    "A restore left these tables partly filled, with compaction off: " + String.join(", ", tables),
                    "Restore them again with --replace, or drop them");
        }
    }

    void checkBackups(CatalogState state, List<BackupSchedule> schedules, Duration deadline) {
        state.listBackups().stream()
                .filter(backup -> backup.isRunning()
                        && backup.start()
                                .time()
                                .plus(backup.parameters().timeout().multipliedBy(2))
                                .isBefore(now))
                .forEach(backup ->
                        addStalledOperation(backup.id(), "It has been running for more than twice its deadline"));
        List<String> damagedIds = state.listBackups().stream()
                .filter(backup -> backup.getStatus() == BackupStatus.DAMAGED)
                .map(backup -> backup.id().value())
                .toList();
        if (!damagedIds.isEmpty()) {
            addProblem(
                    "backup_damaged",
                    "Backups with missing or corrupt objects: " + String.join(", ", damagedIds),
                    "Take a new backup, check the bucket's lifecycle rules, and expire the damaged ones");
        }
        checkLostPoints(state);
        if (state.schedulePaused() && !schedules.isEmpty()) {
            addProblem("schedule_paused", "Scheduled backups are paused", "Run `schemafence schedule resume`");
        } else if (state.schedulePaused()
                && LogPolicies.findPointPolicy(state.managerPolicies()).isPresent()) {
            addProblem("schedule_paused", "Recovery points are paused", "Run `schemafence schedule resume`");
        } else {
            schedules.forEach(schedule -> checkSchedule(schedule, state, deadline));
        }
    }

    /** The problem lasts until a backup has saved what the lost points held. */
    private void checkLostPoints(CatalogState state) {
        long backupPosition = state.listBackups().stream()
                .filter(BackupEntry::isRestorable)
                .mapToLong(backup -> backup.start().position())
                .max()
                .orElse(0);
        List<String> keys = state.reuse().damagedKeys().entrySet().stream()
                .filter(entry ->
                        entry.getKey().startsWith(ObjectKeys.POINTS_PREFIX) && entry.getValue() > backupPosition)
                .map(Map.Entry::getKey)
                .toList();
        if (!keys.isEmpty()) {
            addProblem(
                    "points_lost",
                    "Recovery points that have disappeared from the repository: " + keys.size() + ", the first being "
                            + keys.get(0),
                    "Find out what rolled the repository back or deleted them, run `schemafence repository repair`, and take a new backup");
        }
    }

    /** The newest slot that began at least {@code deadline} ago must have a restorable backup by now. */
    private void checkSchedule(BackupSchedule schedule, CatalogState state, Duration deadline) {
        Optional<Instant> newestStart = new BackupHistory(state)
                .findNewestOfSelection(schedule.selection())
                .map(backup -> backup.start().time());
        schedule.findSlotStart(now.minus(deadline))
                .filter(slotStart -> newestStart.orElse(Instant.MIN).isBefore(slotStart))
                .ifPresent(slotStart -> addProblem(
                        "backup_overdue",
                        "Schedule " + schedule.name() + " has no restorable backup"
                                + newestStart
                                        .map(start -> " after that of " + start)
                                        .orElse(" yet"),
                        "Run `schemafence list` for the progress or the reasons of its backups"));
    }

    private void addProblem(String code, String message, String remedy) {
        problems.add(new Problem(code, message, remedy));
    }
}
