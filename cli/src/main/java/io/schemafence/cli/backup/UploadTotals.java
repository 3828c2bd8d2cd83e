package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;

/**
 * The two byte counts of one backup's progress line, neither of which ever falls. The sum of a node's uploaded and
 * pending bytes does fall: pending bytes leave it when they are buffered, and return compressed or not at all.
 */
final class UploadTotals {
    private final Map<String, Long> totalBytesByNode = new HashMap<>();
    private final Map<String, Long> completedBytesByNode = new HashMap<>();

    /** Takes in the {@code nodes} array of the backup's JSON document. */
    void recordProgress(JsonNode nodes) {
        for (JsonNode node : nodes) {
            // A node reports nothing until it has compared its snapshot, also after a manager's takeover.
            if (node.path("total_bytes").asLong() > 0) {
                String hostId = node.path("host_id").asText();
                long pendingBytes = node.path("pending_bytes").asLong();
                long totalBytes = totalBytesByNode.merge(
                        hostId, node.path("uploaded_bytes").asLong() + pendingBytes, Math::max);
                completedBytesByNode.merge(hostId, totalBytes - pendingBytes, Math::max);
            }
        }
    }

    long getTotalBytes() {
        return totalBytesByNode.values().stream().reduce(0L, Long::sum);
    }

    long getCompletedBytes() {
        return completedBytesByNode.values().stream().reduce(0L, Long::sum);
    }
}
