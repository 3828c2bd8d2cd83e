package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Renders the field {@code continuous} of the status. */
final class ContinuousText {
    private static final int MAX_NAMED_TABLE_COUNT = 3;
    private static final int NOTABLE_LAG_SECONDS = 120;

    private ContinuousText() {}

    static String renderState(JsonNode continuous) {
        if (!continuous.path("enabled").asBoolean()) {
            return "off";
        }
        return continuous.path("open_session_count").asInt() > 0 ? "on" : "starts once a backup has ended";
    }

    static String renderLogs(JsonNode nodes, boolean showsAll) {
        TextTable table = new TextTable().addRow("ADDRESS", "LOG", "LAG", "BASES", "GAPS", "LAST GAP");
        RowLimit limit = RowLimit.selectRows(
                nodes.valueStream().toList(),
                node -> !node.path("storing").asBoolean()
                        || node.path("lag_seconds").asDouble() > NOTABLE_LAG_SECONDS,
                showsAll,
                "logs");
        for (JsonNode node : limit.rows()) {
            table.addRow(
                    node.path("address"),
                    node.path("storing").asBoolean() ? "up" : "down",
                    Formats.formatDuration(Duration.ofMillis(
                            Math.round(node.path("lag_seconds").asDouble() * 1000))),
                    node.path("base_count"),
                    node.path("gap_count"),
                    node.path("last_gap_cause"));
        }
        return nodes.isEmpty()
                ? ""
                : (limit.rows().isEmpty() ? "" : table) + limit.remainder() + "\n" + renderFallbacks(nodes);
    }

    /** Shows, for each cause, the tables of the node that has the most. */
    private static String renderFallbacks(JsonNode nodes) {
        Map<String, JsonNode> largestByCause = nodes.valueStream()
                .flatMap(node -> node.path("fallbacks").valueStream())
                .collect(Collectors.toMap(
                        fallback -> fallback.path("cause").asText(),
                        Function.identity(),
                        BinaryOperator.maxBy(Comparator.comparingInt(
                                fallback -> fallback.path("table_count").asInt())),
                        TreeMap::new));
        TextTable table = new TextTable().addRow("FALLBACK CAUSE", "COUNT", "TABLES");
        largestByCause.forEach((cause, fallback) -> table.addRow(
                cause,
                fallback.path("table_count"),
                fallback.path("tables")
                                .valueStream()
                                .limit(MAX_NAMED_TABLE_COUNT)
                                .map(JsonNode::asText)
                                .collect(Collectors.joining(", "))
                        + (fallback.path("table_count").asInt() > MAX_NAMED_TABLE_COUNT ? ", ..." : "")));
        return largestByCause.isEmpty() ? "" : table + "\n";
    }
}
