package io.schemafence.repository.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.coverage.UncountedReplica;
import java.time.Instant;
import java.util.List;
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<UncountedReplica> uncountedReplicas) {

    /**
     * One node's part.
     *
     * @param state {@code saved}, or while the backup runs: {@code connecting}, {@code unreachable},
     *     {@code snapshotting}, {@code uploading}, {@code uploaded} or {@code finishing}
     * @param pendingBytes what the node has still to upload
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
            @Nullable String cassandraVersion) {}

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
                currentNodes.stream().mapToLong(NodeView::totalBytes).sum(),
                currentNodes.stream().mapToLong(NodeView::uploadedBytes).sum(),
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
                uncountedReplicas);
    }
}
