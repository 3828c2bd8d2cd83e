package io.schemafence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadTotalsTest {
    private final UploadTotals totals = new UploadTotals();

    @Test
    void neitherCountFallsWithBufferingCompressionOrANewAttempt() {
        assertThat(recordProgress(1000, 0, 100)).containsExactly(0L, 100L);
        assertThat(recordProgress(1000, 0, 60)).containsExactly(40L, 100L);
        assertThat(recordProgress(0, 0, 0)).containsExactly(40L, 100L);
        assertThat(recordProgress(1000, 10, 100)).containsExactly(40L, 110L);
        assertThat(recordProgress(1000, 50, 0)).containsExactly(110L, 110L);
    }

    private List<Long> recordProgress(long totalBytes, long uploadedBytes, long pendingBytes) {
        ArrayNode nodes = JsonNodeFactory.instance.arrayNode();
        nodes.addObject()
                .put("host_id", "node")
                .put("total_bytes", totalBytes)
                .put("uploaded_bytes", uploadedBytes)
                .put("pending_bytes", pendingBytes);
        totals.recordProgress(nodes);
        return List.of(totals.getCompletedBytes(), totals.getTotalBytes());
    }
}
