package io.schemafence.manager.restore.data;

import io.schemafence.protocol.agent.NodeRestoreProgress;
import java.util.List;

/** The progress of all nodes. Table counts are those of the slowest node, and bytes are sums. */
public record LoadProgress(int stagedTableCount, int importedTableCount, long downloadedBytes, long importedBytes) {
    static LoadProgress combineNodes(List<NodeRestoreProgress> nodes) {
        return new LoadProgress(
                nodes.stream()
                        .mapToInt(NodeRestoreProgress::getStagedTableCount)
                        .min()
                        .orElse(0),
                nodes.stream()
                        .mapToInt(NodeRestoreProgress::getImportedTableCount)
                        .min()
                        .orElse(0),
                nodes.stream()
                        .mapToLong(NodeRestoreProgress::getDownloadedBytes)
                        .sum(),
                nodes.stream().mapToLong(NodeRestoreProgress::getImportedBytes).sum());
    }
}
