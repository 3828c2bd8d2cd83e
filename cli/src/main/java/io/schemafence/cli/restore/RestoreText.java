package io.schemafence.cli.restore;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import java.time.Duration;
import java.util.Optional;

/** Renders restores and their plans, given in their JSON form, for a terminal. */
public final class RestoreText {
    private RestoreText() {}

    public static String renderSummary(JsonNode restore) {
        return new TextTable()
                        .addRow("Restore", restore.path("id"))
                        .addRow("Backup", restore.path("backup_id"))
                        .addRow("Status", restore.path("status"))
                        .addRow("Phase", restore.path("phase"))
                        .addRowIfPresent("Reason", restore.path("reason"))
                        .addRowIfPresent("No progress", restore.path("stall_reason"))
                        .addRow("Started", restore.path("started_at"))
                        .addRow("Duration", Formats.formatElapsedTime(restore))
                        .addRow("Tables", restore.path("table_count"))
                        .addRow("Downloaded", formatShare(restore, "downloaded_bytes", "total_download_bytes"))
                        .addRow("Staged", formatShare(restore, "staged_bytes", "total_bytes"))
                        .addRow("Imported", formatShare(restore, "restored_bytes", "total_bytes"))
                        .addRowIfPresent(
                                "Rate",
                                formatRate(restore)
                                        .<JsonNode>map(TextNode::valueOf)
                                        .orElse(NullNode.getInstance()))
                        .addRowIfPresent("Safety backup", restore.path("safety_backup_id"))
                        .addRowIfPresent("Undo with", restore.path("undo_command"))
                + restore.path("pending_nodes")
                        .valueStream()
                        .map(node -> "Pending: node " + node.path("address").asText()
                                + " lacks rows; managers fill it when it returns\n")
                        .collect(joining())
                + Formats.formatLines(
                        "No LOCAL_QUORUM until then: datacenter ", restore.path("datacenters_without_local_quorum"))
                + Formats.formatLines("Warning: ", restore.path("warnings"));
    }

    static String renderProgress(JsonNode restore) {
        return Formats.formatElapsedTime(restore) + " " + restore.path("phase").asText() + ": "
                + "downloaded " + formatShare(restore, "downloaded_bytes", "total_download_bytes")
                + ", staged " + formatShare(restore, "staged_bytes", "total_bytes")
                + ", imported " + Formats.formatBytes(restore.path("restored_bytes"))
                + formatRate(restore).map(rate -> ", " + rate).orElse("")
                + (Formats.isAbsent(restore.path("stall_reason"))
                        ? ""
                        : ". No progress: " + restore.path("stall_reason").asText());
    }

    static String renderPlanning(JsonNode planning) {
        int savedNodeCount = planning.path("saved_node_count").asInt();
        return Formats.formatElapsedTime(planning) + " planning "
                + planning.path("id").asText() + ": "
                + planning.path("step").asText()
                + (savedNodeCount == 0
                        ? ""
                        : ", " + planning.path("described_node_count").asInt() + " of " + savedNodeCount
                                + " saved nodes described");
    }

    private static String formatShare(JsonNode restore, String field, String totalField) {
        JsonNode total = restore.path(totalField);
        return Formats.formatBytes(restore.path(field))
                + (Formats.isAbsent(total) || total.equals(restore.path(field))
                        ? ""
                        : " of " + Formats.formatBytes(total));
    }

    private static Optional<String> formatRate(JsonNode restore) {
        JsonNode remainingSeconds = restore.path("remaining_seconds");
        return Optional.of(restore.path("bytes_per_second"))
                .filter(rate -> !Formats.isAbsent(rate))
                .map(rate -> Formats.formatBytes(rate) + "/s"
                        + (Formats.isAbsent(remainingSeconds)
                                ? ""
                                : ", about " + Formats.formatDuration(Duration.ofSeconds(remainingSeconds.asLong()))
                                        + " left"));
    }

    static String renderPlan(JsonNode plan, boolean withTokens) {
        TextTable tables = new TextTable().addRow("SOURCE", "TARGET", "ACTION");
        plan.path("tables")
                .forEach(table -> tables.addRow(table.path("source"), table.path("target"), table.path("action")));
        TextTable nodes = new TextTable().addRow("ADDRESS", "HOST ID", "DOWNLOAD", "RESTORED", "FREE DISK");
        plan.path("nodes")
                .forEach(node -> nodes.addRow(
                        node.path("address"),
                        node.path("host_id"),
                        Formats.formatBytes(node.path("download_bytes")),
                        Formats.formatBytes(node.path("restored_bytes")),
                        Formats.formatBytes(node.path("free_bytes"))));
        TextTable grants = new TextTable().addRow("RESOURCE", "ROLE", "PERMISSIONS");
        plan.path("grants")
                .forEach(grant -> grants.addRow(grant.path("resource"), grant.path("role"), grant.path("permissions")));
        TextTable tokens = new TextTable().addRow("SOURCE HOST ID", "initial_token");
        plan.path("source_tokens").forEachEntry(tokens::addRow);
        return "Backup " + plan.path("backup_id").asText() + "\n\n" + tables + "\n" + nodes + "\n"
                + (plan.path("grants").isEmpty() ? "" : grants + "\n") + (withTokens ? tokens + "\n" : "")
                + Formats.formatLines("Warning: ", plan.path("warnings"))
                + Formats.formatLines("Problem: ", plan.path("problems"));
    }
}
