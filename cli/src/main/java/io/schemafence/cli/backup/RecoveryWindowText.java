package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import java.util.stream.Collectors;

/** Renders the field {@code recovery_window}. */
public final class RecoveryWindowText {
    private static final int MAX_NAMED_TABLE_COUNT = 10;

    private RecoveryWindowText() {}

    /** Adds the rows that describe {@code window}, which may be null or missing. */
    public static void addRows(TextTable table, JsonNode window) {
        if (!window.isObject()) {
            table.addRow("Recovery window", "none");
            return;
        }
        table.addRow(
                        "Recovery window",
                        formatRange(window.path("earliest"), window.path("latest")) + ", points: "
                                + window.path("point_count").asInt()
                                + (window.path("held").asBoolean() ? ", held" : ""))
                .addRow("Newest point", window.path("latest_id"));
        JsonNode omitted = window.path("omitted_tables");
        if (!omitted.isEmpty()) {
            table.addRow(
                    "Omitted tables",
                    omitted.valueStream()
                                    .limit(MAX_NAMED_TABLE_COUNT)
                                    .map(JsonNode::asText)
                                    .collect(Collectors.joining(", "))
                            + (omitted.size() > MAX_NAMED_TABLE_COUNT
                                    ? ", and " + (omitted.size() - MAX_NAMED_TABLE_COUNT) + " more"
                                    : ""));
        }
        window.path("gaps").forEach(gap -> table.addRow("Gap", formatRange(gap.path("from"), gap.path("to"))));
    }

    static String renderListing(JsonNode listing) {
        TextTable points = new TextTable().addRow("ID", "TIME", "DAMAGE");
        listing.path("points")
                .forEach(point -> points.addRow(
                        point.path("id"),
                        point.path("time"),
                        point.path("damaged").asBoolean() ? "damaged" : ""));
        TextTable summary = new TextTable();
        addRows(summary, listing.path("recovery_window"));
        return (listing.path("points").isEmpty() ? "" : points + "\n") + summary;
    }

    private static String formatRange(JsonNode from, JsonNode to) {
        return Formats.formatValue(from) + " to " + Formats.formatValue(to);
    }
}
