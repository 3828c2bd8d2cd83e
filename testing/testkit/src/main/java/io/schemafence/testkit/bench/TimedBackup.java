package io.schemafence.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/**
 * A restorable backup of a benchmark.
 *
 * @param seconds from the first request until the backup was restorable
 * @param storeRequestSeconds the median time of a small PUT, measured before the backups
 * @param backup the document of {@code show --json}
 */
public record TimedBackup(long requestUnixMillis, double seconds, double storeRequestSeconds, JsonNode backup) {
    /** Returns the names of the steps that nodes report, in their order. */
    List<String> listSteps() {
        return backup.at("/nodes/0/step_millis")
                .propertyStream()
                .filter(step -> step.getValue().isNumber())
                .map(Map.Entry::getKey)
                .toList();
    }

    List<JsonNode> listNodes() {
        return backup.path("nodes").valueStream().toList();
    }

    /** Returns when {@code node} ended {@code step}, in seconds since the manager began the backup. */
    static double getEndSeconds(JsonNode node, String step) {
        return node.path("step_millis").path(step).asDouble() / 1e3;
    }

    /** Returns when {@code percent} of the saved nodes had ended {@code step}. */
    double getEndSeconds(String step, int percent) {
        double[] times = listNodes().stream()
                .mapToDouble(node -> getEndSeconds(node, step))
                .sorted()
                .toArray();
        return times[(times.length * percent + 99) / 100 - 1];
    }

    double getDurationSeconds(JsonNode node, String step) {
        int index = listSteps().indexOf(step);
        return getEndSeconds(node, step)
                - (index == 0 ? 0 : getEndSeconds(node, listSteps().get(index - 1)));
    }
}
