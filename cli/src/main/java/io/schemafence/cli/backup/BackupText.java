package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;

/** Renders backups, given in their JSON form, for a terminal. */
final class BackupText {
    private static final Set<String> UPLOADED_STATES = Set.of("uploaded", "finishing", "saved");

    private BackupText() {}

    static String renderSummary(JsonNode backup) {
        TextTable summary = new TextTable()
                .addRow("Backup", backup.path("id"))
                .addRow("Status", renderStatus(backup))
                .addRowIfPresent("Step", backup.path("step"))
                .addRowIfPresent("Reason", backup.path("reason"))
                .addRowIfPresent("Reason code", backup.path("reason_code"))
                .addRow(
                        "Started",
                        backup.path("started_at").asText() + " by "
                                + backup.path("requested_by").asText())
                .addRow("Duration", Formats.formatElapsedTime(backup))
                .addRow("Tables", renderSelection(backup))
                .addRowIfPresent("Schema epoch", backup.path("schema_epoch"))
                .addRowIfPresent("Coverage", backup.path("coverage"))
                .addRow("Size", Formats.formatBytes(backup.path("total_bytes")))
                .addRow("Uploaded", Formats.formatBytes(backup.path("uploaded_bytes")))
                .addRowIfPresent("Dropped tables", backup.path("dropped_tables"));
        for (JsonNode node : backup.path("missing_nodes")) {
            summary.addRow(
                    "Missing node",
                    node.path("address").asText() + " (" + node.path("host_id").asText() + ") "
                            + node.path("reason").asText(""));
        }
        for (JsonNode problem : backup.path("table_problems")) {
            summary.addRow(
                    "Table problem",
                    problem.path("table").asText() + ": "
                            + problem.path("detail").asText());
        }
        addUncountedReplicas(summary, backup);
        if (lacksRoles(backup)) {
            summary.addRow("Roles", "incomplete: Cassandra could not read all of system_auth");
        }
        return summary.toString();
    }

    private static TextTable addUncountedReplicas(TextTable table, JsonNode backupOrPlan) {
        for (JsonNode replica : backupOrPlan.path("uncounted_replicas")) {
            table.addRow(
                    "Not counted",
                    replica.path("message").asText() + ". "
                            + replica.path("remedy").asText());
        }
        return table;
    }

    private static boolean lacksRoles(JsonNode backup) {
        return backup.path("keyspace_coverage")
                .valueStream()
                .filter(coverage -> coverage.path("coverage").asText().equals("insufficient"))
                .flatMap(coverage -> coverage.path("keyspaces").valueStream())
                .anyMatch(keyspace -> keyspace.asText().equals(SystemKeyspaces.AUTH));
    }

    static String renderDetails(JsonNode backup) {
        if (backup.path("nodes").isEmpty()) {
            return renderSummary(backup);
        }
        TextTable nodes =
                new TextTable().addRow("ADDRESS", "HOST ID", "STATE", "SNAPSHOT EPOCH", "SIZE", "UPLOADED", "PENDING");
        for (JsonNode node : backup.path("nodes")) {
            nodes.addRow(
                    node.path("address"),
                    node.path("host_id"),
                    node.path("state"),
                    node.path("snapshot_epoch"),
                    Formats.formatBytes(node.path("total_bytes")),
                    Formats.formatBytes(node.path("uploaded_bytes")),
                    Formats.formatBytes(node.path("pending_bytes")));
        }
        return renderSummary(backup) + "\n" + nodes + "\n" + renderProof(backup);
    }

    static String renderList(JsonNode backups) {
        TextTable table = new TextTable()
                .addRow("ID", "STATUS", "DURATION", "COVERAGE", "SCHEMA EPOCH", "SIZE", "UPLOADED", "TABLES", "REASON");
        for (JsonNode backup : backups) {
            table.addRow(
                    backup.path("id"),
                    renderStatus(backup),
                    Formats.formatElapsedTime(backup),
                    backup.path("coverage"),
                    backup.path("schema_epoch"),
                    Formats.formatBytes(backup.path("total_bytes")),
                    Formats.formatBytes(backup.path("uploaded_bytes")),
                    renderSelection(backup),
                    backup.path("reason_code"));
        }
        return backups.isEmpty() ? "The repository holds no backups." : table.toString();
    }

    /** Renders the backups of one table, and marks each one in which the table differs from the one before. */
    static String renderTableHistory(JsonNode backups) {
        TextTable table = new TextTable().addRow("ID", "STATUS", "STARTED", "TABLE ID", "DEFINITION", "CHANGE");
        JsonNode previous = backups.path(0);
        for (JsonNode backup : backups) {
            String alteration =
                    backup.path("definition_hash").equals(previous.path("definition_hash")) ? "" : "altered";
            table.addRow(
                    backup.path("id"),
                    renderStatus(backup),
                    backup.path("started_at"),
                    backup.path("table_id"),
                    backup.path("definition_hash"),
                    backup.path("table_id").equals(previous.path("table_id")) ? alteration : "recreated");
            previous = backup;
        }
        return backups.isEmpty() ? "No backup holds this table." : table.toString();
    }

    static String renderPlan(JsonNode plan) {
        return Formats.formatLines("", plan.path("tables")) + "\n"
                + addUncountedReplicas(
                        new TextTable()
                                .addRow("Tables", plan.path("tables").size())
                                .addRow("Nodes", plan.path("nodes").size())
                                .addRowIfPresent("Missing nodes", plan.path("missing_nodes"))
                                .addRow("Coverage", plan.path("coverage")),
                        plan)
                + "Dry run: no backup was started.";
    }

    static String renderProgress(JsonNode backup, UploadTotals totals) {
        JsonNode nodes = backup.path("nodes");
        List<JsonNode> pendingNodes = nodes.valueStream()
                .filter(node -> !UPLOADED_STATES.contains(node.path("state").asText()))
                .sorted(Comparator.comparingLong(
                        node -> -node.path("pending_bytes").asLong()))
                .toList();
        totals.recordProgress(nodes);
        return backup.path("id").asText() + " " + Formats.formatElapsedTime(backup) + " "
                + backup.path("step").asText("running") + ": "
                + (nodes.size() - pendingNodes.size()) + "/" + nodes.size() + " nodes, "
                + Formats.formatBytes(totals.getCompletedBytes()) + " of " + Formats.formatBytes(totals.getTotalBytes())
                + (pendingNodes.isEmpty()
                        ? ""
                        : ", slowest " + pendingNodes.get(0).path("address").asText());
    }

    private static String renderProof(JsonNode backup) {
        if (backup.path("status").asText().equals("running")) {
            return "";
        }
        LongSummaryStatistics epochs = backup.path("nodes")
                .valueStream()
                .mapToLong(node -> node.path("snapshot_epoch").asLong())
                .summaryStatistics();
        return new TextTable()
                .addRow(
                        "Snapshot epochs",
                        epochs.getMin() + " to " + epochs.getMax(),
                        "each read after the node's snapshot")
                .addRow(
                        "Barrier epoch",
                        backup.path("barrier_epoch"),
                        backup.hasNonNull("barrier_epoch")
                                ? "read from a CMS quorum after the last snapshot"
                                : "the barrier did not complete")
                .addRow(
                        "Schema epoch",
                        backup.path("schema_epoch"),
                        backup.hasNonNull("schema_epoch")
                                ? "at or after the barrier and every snapshot; checked against each SSTable header"
                                : "not proven, so the backup claims no schema")
                .toString();
    }

    private static String renderStatus(JsonNode backup) {
        return backup.path("status").asText() + (backup.path("held").asBoolean() ? " (held)" : "");
    }

    private static String renderSelection(JsonNode backup) {
        JsonNode includes = backup.path("includes");
        JsonNode excludes = backup.path("excludes");
        return (includes.isEmpty() ? "all" : Formats.formatValue(includes))
                + (excludes.isEmpty() ? "" : " except " + Formats.formatValue(excludes));
    }
}
