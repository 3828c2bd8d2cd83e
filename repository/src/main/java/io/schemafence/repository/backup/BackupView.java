package io.schemafence.repository.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.coverage.UncountedReplica;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A backup as the CLI and the API show it. The fields from {@code barrierEpoch} on come from the root manifest, or from
 * the manager while the backup runs; a listing leaves them out.
 *
 * @param schemaEpoch null unless the schema is proven and checked
 * @param schedule the name of the schedule that started the backup
 * @param step what a running backup is waiting for
 * @param droppedTables the {@code keyspace.table} names that were dropped during the backup
 * @param uncountedReplicas the saved nodes that may have lacked data
 * @param stepMillis the time that the manager spent in each step, which only that manager knows
 */
public record BackupView(
        String id,
        BackupStatus status,
        @Nullable String reason,
        @Nullable String reasonCode,
        Instant startedAt,
        @Nullable Instant finishedAt,
        @Nullable Long schemaEpoch,
        @Nullable Coverage coverage,
        List<MissingNodeView> missingNodes,
        long totalBytes,
        long uploadedBytes,
        long repackedBytes,
        List<String> includes,
        List<String> excludes,
        String requestedBy,
        @Nullable String schedule,
        boolean held,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long barrierEpoch,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String step,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<NodeView> nodes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<KeyspaceCoverageView> keyspaceCoverage,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<TableProblemView> tableProblems,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> droppedTables,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<UncountedReplica> uncountedReplicas,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Long> stepMillis) {

    /**
     * One node's part.
     *
     * @param state {@code saved}, or while the backup runs: {@code connecting}, {@code unreachable},
     *     {@code snapshotting}, {@code uploading}, {@code uploaded} or {@code finishing}
     * @param pendingBytes what the node has still to upload
     * @param stepMillis null while the backup runs, and before version 0.4.0
     */
    public record NodeView(
            String hostId,
            String address,
            String datacenter,
            String rack,
            String state,
            @Nullable Long snapshotEpoch,
            long totalBytes,
            long uploadedBytes,
            long pendingBytes,
            @Nullable String cassandraVersion,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            StepMillis stepMillis) {
        private NodeView withAuditTime(@Nullable Long auditMillis) {
            return new NodeView(
                    hostId,
                    address,
                    datacenter,
                    rack,
                    state,
                    snapshotEpoch,
                    totalBytes,
                    uploadedBytes,
                    pendingBytes,
                    cassandraVersion,
                    stepMillis == null
                            ? null
                            : new StepMillis(
                                    stepMillis.snapshot(), stepMillis.upload(), stepMillis.manifest(), auditMillis));
        }
    }

    /**
     * The time from the request until one node had ended each step.
     *
     * @param audit follows the root manifest, so only the manager that ran the backup knows it
     */
    public record StepMillis(
            long snapshot,
            long upload,
            long manifest,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long audit) {}

    /** A member of the cluster whose data the backup lacks. A listing has no {@code reason}. */
    public record MissingNodeView(
            String hostId, String address, @Nullable String reason) {}

    /** The coverage of keyspaces that share a replication. */
    public record KeyspaceCoverageView(
            List<String> keyspaces, Coverage coverage, boolean system, int rangesAtRiskCount) {}

    /** A check that one table failed. */
    public record TableProblemView(String tableId, String table, String kind, String detail, boolean preventsRestore) {}

    /** Returns this view of a running backup with its manager's progress. */
    public BackupView withProgress(String currentStep, List<NodeView> currentNodes) {
        return withNodes(
                currentNodes.stream().mapToLong(NodeView::totalBytes).sum(),
                currentNodes.stream().mapToLong(NodeView::uploadedBytes).sum(),
                currentStep,
                currentNodes,
                null);
    }

    /** Returns this view of a committed backup with the times that only its manager knows. */
    public BackupView withStepTimes(Map<String, Long> managerMillis, Map<String, Long> auditMillisByHostId) {
        return withNodes(
                totalBytes,
                uploadedBytes,
                step,
                nodes == null
                        ? null
                        : nodes.stream()
                                .map(node -> node.withAuditTime(auditMillisByHostId.get(node.hostId())))
                                .toList(),
                managerMillis);
    }

    private BackupView withNodes(
            long currentTotalBytes,
            long currentUploadedBytes,
            @Nullable String currentStep,
            @Nullable List<NodeView> currentNodes,
            @Nullable Map<String, Long> managerMillis) {
        return new BackupView(
                id,
                status,
                reason,
                reasonCode,
                startedAt,
                finishedAt,
                schemaEpoch,
                coverage,
                missingNodes,
                currentTotalBytes,
                currentUploadedBytes,
                repackedBytes,
                includes,
                excludes,
                requestedBy,
                schedule,
                held,
                barrierEpoch,
                currentStep,
                currentNodes,
                keyspaceCoverage,
                tableProblems,
                droppedTables,
                uncountedReplicas,
                managerMillis);
    }
}
