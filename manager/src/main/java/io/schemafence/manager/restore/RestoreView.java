package io.schemafence.manager.restore;

import com.fasterxml.jackson.annotation.JsonValue;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreNode;
import io.schemafence.repository.catalog.RestorePhase;
import io.schemafence.repository.catalog.RestoreProgress;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A restore as users see it.
 *
 * @param requestSha256 identifies the request that started it; null if an earlier version did
 * @param phase the step that is running, or in which the restore ended
 * @param totalBytes the size of the restored data, summed over the target nodes. It is an estimate until they have staged it
 * @param totalDownloadBytes the bytes that they read from the repository, likewise; null if another manager runs the restore
 * @param stagedBytes the size of the data that is ready for the import, or imported; null if another manager runs the restore
 * @param bytesPerSecond the recent download rate of all nodes together; null unless this manager runs the restore
 * @param remainingSeconds until the rows are imported, at the recent rates; null if that is unknown
 * @param restoredBytes the size of the data that the nodes have imported
 * @param nodes every replica, while the restore runs
 * @param pendingNodes the replicas that are unreachable and lack rows; managers fill them when they return
 * @param safetyBackupId the backup of the tables that were replaced
 * @param undoCommand restores that backup; null until a table may have been dropped
 * @param stallReason null unless the restore is running without progress
 * @param reason null unless the restore failed
 */
public record RestoreView(
        RestoreId id,
        BackupId backupId,
        @Nullable String requestSha256,
        Status status,
        RestorePhase phase,
        Instant startedAt,
        @Nullable Instant finishedAt,
        int tableCount,
        long totalBytes,
        @Nullable Long totalDownloadBytes,
        long downloadedBytes,
        @Nullable Long stagedBytes,
        long restoredBytes,
        @Nullable Long bytesPerSecond,
        @Nullable Long remainingSeconds,
        List<Node> nodes,
        List<Node> pendingNodes,
        List<String> datacentersWithoutLocalQuorum,
        @Nullable BackupId safetyBackupId,
        @Nullable String undoCommand,
        @Nullable String stallReason,
        @Nullable String reason,
        @Nullable String reasonCode,
        List<String> warnings) {
    /** The string form is the name that users see. */
    public enum Status {
        RUNNING,
        /** Every reachable replica is filled, and each range has a quorum. */
        COMPLETED,
        FAILED;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A replica of the restored tables. */
    public record Node(HostId hostId, String address, RestoreNode.State state) {}

    public static RestoreView describeEntry(RestoreEntry entry) {
        return describeEntry(entry, null);
    }

    static RestoreView describeEntry(RestoreEntry entry, @Nullable TransferProgress localTransfer) {
        Optional<Reason> failure = Optional.ofNullable(entry.failure());
        RestoreProgress progress = entry.progress();
        Status endStatus = failure.isPresent() ? Status.FAILED : Status.COMPLETED;
        Optional<TransferProgress> transfer = entry.isCompleted()
                ? Optional.of(new TransferProgress(
                        progress.downloadedBytes(), progress.restoredBytes(), progress.restoredBytes(), 0, null))
                : Optional.ofNullable(localTransfer);
        return new RestoreView(
                entry.id(),
                entry.backupId(),
                entry.scope().requestSha256(),
                entry.isRunning() ? Status.RUNNING : endStatus,
                progress.phase(),
                entry.start().time(),
                Optional.ofNullable(entry.end()).map(RecordHeader::time).orElse(null),
                entry.scope().tableCount(),
                Math.max(
                        progress.restoredBytes(),
                        transfer.map(TransferProgress::totalBytes)
                                .orElse(entry.scope().totalBytes())),
                transfer.map(known -> Math.max(known.totalDownloadBytes(), progress.downloadedBytes()))
                        .orElse(null),
                progress.downloadedBytes(),
                transfer.map(known -> Math.max(known.stagedBytes(), progress.restoredBytes()))
                        .orElse(null),
                progress.restoredBytes(),
                localTransfer == null ? null : localTransfer.bytesPerSecond(),
                localTransfer == null ? null : localTransfer.remainingSeconds(),
                describeNodes(entry.isRunning() ? progress.nodes() : List.of()),
                describeNodes(progress.getPendingNodes()),
                progress.datacentersWithoutQuorum(),
                progress.safetyBackupId(),
                RestoreFailures.findUndoCommand(entry)
                        .filter(command -> RestoreFailures.mayHaveDroppedTables(entry))
                        .orElse(null),
                progress.stallReason(),
                failure.map(Reason::message).orElse(null),
                failure.map(Reason::code).map(ReasonCode::toString).orElse(null),
                progress.warnings());
    }

    private static List<Node> describeNodes(List<RestoreNode> nodes) {
        return nodes.stream()
                .map(node -> new Node(node.hostId(), node.address(), node.state()))
                .toList();
    }
}
