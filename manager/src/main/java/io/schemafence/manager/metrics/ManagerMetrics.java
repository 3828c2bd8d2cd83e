package io.schemafence.manager.metrics;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.schemafence.manager.continuous.ContinuousStatus;
import io.schemafence.manager.continuous.LogPolicies;
import io.schemafence.manager.status.SystemStatus;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.repository.backup.MonitoredBackups;
import io.schemafence.repository.backup.RecoveryWindow;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.RestoreEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the metrics from the status and the catalog at each scrape, so every manager reports the same values and a
 * restart resets none. The age of something that never happened is infinite, which makes its alert fire.
 */
public final class ManagerMetrics {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<String, MultiGauge> gauges = new HashMap<>();

    public ManagerMetrics() {
        new JvmMemoryMetrics().bindTo(registry);
        new JvmThreadMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
    }

    /** Returns Prometheus's text format. */
    public synchronized String scrapeMetrics(SystemStatus status, CatalogState state, Instant certificateExpiry) {
        updateBackupGauges(state);
        updateLastBackupGauges(state);
        setGauges(
                "table_backup_age_seconds",
                "Age of the newest restorable backup of a table that its newest backup cannot restore",
                status.repository().outdatedTables(),
                table -> Tags.of(
                        "table",
                        table.table(),
                        "reason_code",
                        table.reasonCode().toString()),
                table -> computeBackupAge(Optional.ofNullable(table.tableBackupId())
                        .map(BackupId::parse)
                        .flatMap(state::findBackup)));
        updateNodeGauges(status.nodes());
        updateLogGauges(status.continuous());
        updatePointGauges(status, state);
        setGauges(
                "task_consecutive_failures",
                "Failures of a background task since its last success",
                status.tasks(),
                task -> Tags.of("process", task.process(), "task", task.name()),
                SystemStatus.TaskStatus::consecutiveFailureCount);
        setGauge(
                "repository_reachable",
                "1 if the catalog could be read",
                toNumber(status.repository().reachable()));
        updateCmsGauges(status);
        setGauge("schedule_paused", "1 if the schedules are paused", toNumber(state.schedulePaused()));
        setGauge("certificate_expiry_timestamp_seconds", "When this manager's certificate expires", (double)
                certificateExpiry.getEpochSecond());
        List<String> codes =
                status.problems().stream().map(SystemStatus.Problem::code).toList();
        setGauges(
                "problems",
                "Problems that the status command reports",
                Set.copyOf(codes),
                code -> Tags.of("code", code),
                code -> Collections.frequency(codes, code));
        return registry.scrape();
    }

    /** While no agent answers, the state of the CMS is unknown and has no sample. */
    private void updateCmsGauges(SystemStatus status) {
        List<SystemStatus.CmsStatus> known = status.nodes().isEmpty() ? List.of() : List.of(status.cms());
        setGauges(
                "cms_members",
                "Members of the Cluster Metadata Service",
                known,
                cms -> Tags.empty(),
                SystemStatus.CmsStatus::memberCount);
        setGauges(
                "cms_quorum",
                "1 if a majority of the CMS is up",
                known,
                cms -> Tags.empty(),
                cms -> toNumber(cms.quorum()));
    }

    private void updateBackupGauges(CatalogState state) {
        MonitoredBackups monitored = new MonitoredBackups(state);
        setGauge(
                "restorable_backup_age_seconds",
                "Age of the snapshots of the newest restorable backup of the cluster",
                computeBackupAge(monitored.findOldest(BackupEntry::isRestorable)));
        setGauge(
                "usable_backup_age_seconds",
                "Age of the snapshots of the newest backup of the cluster, for tables without table_backup_age_seconds",
                computeBackupAge(monitored.findOldest(BackupEntry::hasRestorableTables)));
        List<BackupStatus> statuses =
                state.listBackups().stream().map(BackupEntry::getStatus).toList();
        setGauges(
                "backups",
                "Listed backups",
                List.of(BackupStatus.values()),
                status -> Tags.of("status", status.toString()),
                status -> Collections.frequency(statuses, status));
        setGauge(
                "running_backup_age_seconds",
                "Age of the oldest running backup, or 0",
                state.listBackups().stream()
                        .filter(BackupEntry::isRunning)
                        .mapToDouble(backup -> computeAge(backup.start().time()))
                        .max()
                        .orElse(0));
        setGauge("running_restores", "Restores that hold a pin", (double) state.restores().values().stream()
                .filter(RestoreEntry::isRunning)
                .count());
    }

    private void updateLastBackupGauges(CatalogState state) {
        List<BackupEntry> last =
                state.listBackups().stream().filter(BackupEntry::isCommitted).reduce((older, newer) -> newer).stream()
                        .toList();
        Function<BackupEntry, Tags> noTags = backup -> Tags.empty();
        setGauges(
                "last_backup_duration_seconds",
                "Duration of the newest committed backup",
                last,
                noTags,
                backup -> Duration.between(
                                        backup.start().time(),
                                        requireNonNull(backup.end()).time())
                                .toMillis()
                        / 1000.0);
        setGauges("last_backup_size_bytes", "Logical size of the newest committed backup", last, noTags, backup ->
                (double) backup.requireResult().totalBytes());
        setGauges("last_backup_uploaded_bytes", "Bytes uploaded by the newest committed backup", last, noTags, backup ->
                (double) backup.requireResult().uploadedBytes());
        setGauges(
                "last_backup_missing_nodes",
                "Nodes missing from the newest committed backup",
                last,
                noTags,
                backup -> backup.requireResult().missingNodes().size());
    }

    private void updateNodeGauges(List<SystemStatus.NodeStatus> nodes) {
        Function<SystemStatus.NodeStatus, Tags> toTags =
                node -> Tags.of("host_id", node.hostId(), "address", node.address(), "datacenter", node.datacenter());
        setGauges(
                "node_reachable",
                "1 if the node's agent and plugin answer",
                nodes,
                toTags,
                node -> toNumber(node.reachable()));
        setGauges(
                "node_upload_age_seconds",
                "Age of the newest committed backup that holds the node's data",
                nodes,
                toTags,
                node -> computeAge(node.lastBackupAt()));
    }

    private void updatePointGauges(SystemStatus status, CatalogState state) {
        List<RecoveryWindow> windows = Stream.ofNullable(status.recoveryWindow())
                .filter(window -> !status.repository().foreign())
                .toList();
        setGauge(
                "recovery_points_enabled",
                "1 if recovery points are configured and not paused",
                toNumber(!state.schedulePaused()
                        && LogPolicies.findPointPolicy(state.managerPolicies()).isPresent()));
        setGauges(
                "recovery_point_age_seconds",
                "Age of the newest recovery point",
                windows,
                window -> Tags.empty(),
                window -> (double)
                        Duration.between(window.latest(), Instant.now()).toSeconds());
        setGauges(
                "recovery_point_omitted_tables",
                "Tables that the newest recovery point cannot restore",
                windows,
                window -> Tags.empty(),
                window -> window.omittedTables().size());
        setGauge(
                "stale_tables",
                "Tables that no recovery point or backup of the last 5 minutes holds",
                status.staleTableCount());
    }

    private void updateLogGauges(ContinuousStatus status) {
        List<ContinuousStatus.Node> nodes = status.nodes();
        Function<ContinuousStatus.Node, Tags> toTags =
                node -> Tags.of("host_id", node.hostId(), "address", node.address());
        setGauge("open_sessions", "Open upload sessions; 0 while continuous backup is off", status.openSessionCount());
        setGauges(
                "log_lag_seconds",
                "Age of the newest moment up to which the node's log is stored",
                nodes,
                toTags,
                ContinuousStatus.Node::lagSeconds);
        setGauges("log_gaps", "Gaps in the node's log since its agent started", nodes, toTags, node ->
                (double) node.gapCount());
        setGauges(
                "log_base_tables", "Tables with a stored, valid base", nodes, toTags, ContinuousStatus.Node::baseCount);
        setGauges(
                "log_late_base_tables",
                "Tables whose new base is overdue",
                nodes,
                toTags,
                ContinuousStatus.Node::lateBaseCount);
        setGauges("log_uploaded_bytes", "Bytes of log stored since the agent started", nodes, toTags, node ->
                (double) node.uploadedLogBytes());
        setGauges("log_base_uploaded_bytes", "Bytes of bases stored since the agent started", nodes, toTags, node ->
                (double) node.uploadedBaseBytes());
        setGauges(
                "log_fallback_tables",
                "Tables of which a backup would take a snapshot",
                nodes.stream()
                        .flatMap(node -> node.fallbacks().stream()
                                .map(fallback -> Map.entry(
                                        toTags.apply(node).and("cause", fallback.cause()), fallback.tableCount())))
                        .toList(),
                Map.Entry::getKey,
                Map.Entry::getValue);
    }

    private void setGauge(String name, String description, double value) {
        setGauges(name, description, List.of(value), unused -> Tags.empty(), Double::doubleValue);
    }

    /** Replaces all series of a metric with one for each of {@code subjects}. */
    private <T> void setGauges(
            String name,
            String description,
            Collection<T> subjects,
            Function<T, Tags> toTags,
            ToDoubleFunction<T> toValue) {
        gauges.computeIfAbsent(
                        name,
                        unused -> MultiGauge.builder("schemafence_" + name)
                                .description(description)
                                .register(registry))
                .register(
                        subjects.stream()
                                .map(subject ->
                                        MultiGauge.Row.of(toTags.apply(subject), toValue.applyAsDouble(subject)))
                                .toList(),
                        true);
    }

    private static double computeBackupAge(Optional<BackupEntry> backup) {
        return computeAge(backup.map(entry -> entry.start().time()).orElse(null));
    }

    private static double computeAge(@Nullable Instant time) {
        return time == null
                ? Double.POSITIVE_INFINITY
                : Duration.between(time, Instant.now()).toMillis() / 1000.0;
    }

    private static int toNumber(boolean value) {
        return value ? 1 : 0;
    }
}
