package io.schemafence.manager.status;

import io.schemafence.manager.continuous.ContinuousStatus;
import io.schemafence.manager.operation.ManagerLiveness;
import io.schemafence.repository.backup.RecoveryWindow;
import io.schemafence.repository.catalog.ReasonCode;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code schemafence status}.
 *
 * @param healthy whether {@code problems} is empty
 * @param clusterName null if no agent answers
 * @param recoveryWindow null if the repository is unreachable or has no recovery point
 * @param staleTableCount the tables of the problem {@code table_stale}
 * @param keptStagedBytes the files that the nodes keep for the repetition of a failed restore
 */
public record SystemStatus(
        boolean healthy,
        List<Problem> problems,
        @Nullable String clusterName,
        List<NodeStatus> nodes,
        CmsStatus cms,
        List<ManagerLiveness.ManagerStatus> managers,
        RepositoryStatus repository,
        List<ScheduleStatus> schedules,
        ContinuousStatus continuous,
        @Nullable RecoveryWindow recoveryWindow,
        int staleTableCount,
        List<TaskStatus> tasks,
        long keptStagedBytes) {

    /** Something that needs an operator's attention. {@code code} is stable. */
    public record Problem(String code, String message, String remedy) {}

    /**
     * One member of the cluster. The nullable fields other than {@code error} are null unless it is reachable.
     *
     * @param alive whether Cassandra's failure detector considers the node up
     * @param reachable whether its agent and plugin answered
     * @param ready whether it has finished starting and streaming
     * @param lastBackupAt the start of the newest committed backup that holds the node's data
     */
    public record NodeStatus(
            String hostId,
            String address,
            String datacenter,
            String rack,
            boolean cmsMember,
            boolean alive,
            boolean reachable,
            boolean ready,
            @Nullable Long epoch,
            @Nullable String cassandraVersion,
            @Nullable String agentVersion,
            @Nullable Instant lastBackupAt,
            @Nullable String error) {}

    /** The Cluster Metadata Service. {@code quorum} is whether a majority of its members is up. Without {@code nodes}, it is unknown and all zero. */
    public record CmsStatus(int memberCount, int aliveCount, boolean quorum) {}

    /**
     * Ages are measured from a backup's start, which precedes all of its snapshots.
     *
     * @param foreign whether another cluster owns the repository; its backups then count as neither newest nor last
     * @param newestRestorableId the newest backup of the cluster whose status is restorable
     * @param newestUsableId the newest backup of the cluster that is restorable except for {@code outdatedTables}
     */
    public record RepositoryStatus(
            boolean reachable,
            boolean foreign,
            int backupCount,
            List<String> runningOperations,
            @Nullable String newestRestorableId,
            @Nullable Long newestRestorableAgeSeconds,
            @Nullable String newestUsableId,
            @Nullable Long newestUsableAgeSeconds,
            List<OutdatedTable> outdatedTables,
            @Nullable Long rateLimitBytesPerSecond) {}

    /** A table, or a glob of tables, that its newest backup cannot restore, with the newest backup without that problem. */
    public record OutdatedTable(
            String table,
            ReasonCode reasonCode,
            @Nullable String tableBackupId,
            @Nullable Long tableBackupAgeSeconds) {}

    /** One configured schedule. */
    public record ScheduleStatus(
            String name,
            String cron,
            String timeZone,
            boolean paused,
            @Nullable Instant nextRunAt) {}

    /** One background task of the manager that answers, or of an agent. {@code lastError} is null after a success. */
    public record TaskStatus(
            String process,
            String name,
            int consecutiveFailureCount,
            @Nullable String lastError) {}
}
