package io.schemafence.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.schemafence.cli.output.JsonTrees;
import org.junit.jupiter.api.Test;

class ContinuousTextTest {
    @Test
    void largeClusterShowsOnlyTheLogsThatNeedAttention() {
        ArrayNode nodes = JsonTrees.createObject().putArray("nodes");
        for (int index = 0; index < 120; index++) {
            nodes.addObject().put("address", "node" + index).put("storing", index != 77);
        }

        assertThat(ContinuousText.renderLogs(nodes, false))
                .contains("node77", "120 logs, of which 1 need attention")
                .hasLineCount(4);
        assertThat(ContinuousText.renderLogs(nodes, true))
                .contains("node0", "node119")
                .doesNotContain("--all");
    }
}
