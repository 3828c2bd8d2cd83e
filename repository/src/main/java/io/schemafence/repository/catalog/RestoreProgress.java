package io.schemafence.repository.catalog;

import io.schemafence.protocol.id.BackupId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a restore has come.
 *
 * @param nodes every replica while the restore runs, and afterwards those that a completed restore has left pending
 * @param datacentersWithoutQuorum where some range has no {@code LOCAL_QUORUM} of filled replicas
 * @param safetyBackupId the finished backup of the tables that are replaced
 * @param stallReason null unless the restore has made no progress for a while
 */
public record RestoreProgress(
        RestorePhase phase,
        long downloadedBytes,
        long restoredBytes,
        List<RestoreNode> nodes,
        List<String> datacentersWithoutQuorum,
        @Nullable BackupId safetyBackupId,
        List<String> warnings,
        @Nullable String stallReason) {
    public RestoreProgress {
        nodes = List.copyOf(nodes);
        datacentersWithoutQuorum = List.copyOf(datacentersWithoutQuorum);
        warnings = List.copyOf(warnings);
    }

    public static RestoreProgress createInitial(List<RestoreNode> nodes, List<String> warnings) {
        return new RestoreProgress(RestorePhase.PREPARING, 0, 0, nodes, List.of(), null, warnings, null);
    }

    /** Returns {@code update}, except that the phase and the counts never fall, and no warning or safety backup is lost. */
    public RestoreProgress applyUpdate(RestoreProgress update) {
        return new RestoreProgress(
                phase.isBefore(update.phase) ? update.phase : phase,
                Math.max(downloadedBytes, update.downloadedBytes),
                Math.max(restoredBytes, update.restoredBytes),
                update.nodes,
                update.datacentersWithoutQuorum,
                update.safetyBackupId == null ? safetyBackupId : update.safetyBackupId,
                Stream.concat(warnings.stream(), update.warnings.stream())
                        .distinct()
                        .toList(),
                update.stallReason);
    }

    public List<RestoreNode> getPendingNodes() {
        return nodes.stream()
                .filter(node -> node.state() == RestoreNode.State.PENDING)
                .toList();
    }

    /** Returns the progress with other nodes, and without a stall. */
    public RestoreProgress withNodes(List<RestoreNode> newNodes, List<String> newDatacentersWithoutQuorum) {
        return new RestoreProgress(
                phase,
                downloadedBytes,
                restoredBytes,
                newNodes,
                newDatacentersWithoutQuorum,
                safetyBackupId,
                warnings,
                null);
    }
}
