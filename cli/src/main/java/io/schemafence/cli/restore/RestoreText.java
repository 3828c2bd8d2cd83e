package io.schemafence.cli.restore;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;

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
                        .addRow("Downloaded", Formats.formatBytes(restore.path("downloaded_bytes")))
                        .addRow("Imported", Formats.formatBytes(restore.path("restored_bytes")))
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
                + Formats.formatBytes(restore.path("downloaded_bytes")) + " downloaded, "
                + Formats.formatBytes(restore.path("restored_bytes")) + " of about "
                + Formats.formatBytes(restore.path("total_bytes")) + " imported";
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
