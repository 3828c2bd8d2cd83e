package io.schemafence.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimeBreakdownTest {
    @Test
    void reportsPhasesTailsAndUsageDuringBackups() {
        ObjectNode backup = JsonNodeFactory.instance.objectNode().put("id", "b1");
        for (int number = 1; number <= 10; number++) {
            backup.withArray("nodes")
                    .addObject()
                    .put("address", "node" + number)
                    .put("uploaded_bytes", number == 10 ? 8_000_000 : 1_000_000)
                    .putObject("step_millis")
                    .put("snapshot", number * 10)
                    .put("upload", number == 10 ? 3000 : 1000);
        }
        backup.putObject("step_millis").put("commit", 40);
        backup.withArray("missing_nodes").addObject().put("reason", "No answer for 0.5 s");
        List<MachineSample> samples = Stream.of("0 PLUGIN=0", "2000 PLUGIN=0", "4000 PLUGIN=1", "10000 PLUGIN=1")
                .map(MachineSample::parse)
                .toList();

        assertThat(TimeBreakdown.formatTables(List.of(new TimedBackup(2500, 3.2, 0.02, backup)), List.of(samples)))
                .contains(
                        "0 had all nodes. The limit is 0.12 s",
                        "| snapshot | 0.05 (0.05) | 0.09 (0.09) | 0.10 (0.10) |",
                        "| upload | 1.00 (1.00) | 1.00 (1.00) | 3.00 (3.00) |",
                        "| commit | 0.04 (0.04) |",
                        "| Plugin, cores | 0.50 | 0.50 | 0.10 |",
                        "| b1 | 3.20 | upload, 2.00 s after the median | node10 | 8.0; 1.0 |",
                        "| No answer for N s | 1 |");
    }
}
