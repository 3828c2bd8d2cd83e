package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.backup.RecoveryWindowText;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import io.schemafence.manager.api.ApiException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the nodes, managers and repository. Exits 1 when something needs attention.")
final class StatusCommand extends Subcommand {
    /** The manager waits for agents and for the store before it answers. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_SIMILAR_PROBLEM_COUNT = 5;

    @Option(names = "--all", description = "List every node, also on a large cluster.")
    boolean showsAll;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode status = readStatus();
        getOutput()
                .printResult(
                        status,
                        json -> renderSummary(json)
                                + renderNodes(json.path("nodes"))
                                + ContinuousText.renderLogs(
                                        json.path("continuous").path("nodes"), showsAll)
                                + renderProblems(json.path("problems")));
        return status.path("healthy").asBoolean() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    }

    /** The absence of every manager is a problem like any other, so that scripts read one kind of document. */
    private JsonNode readStatus() throws InterruptedException {
        try {
            return getClient().sendRequest(ApiCall.of("GET", "status"), RESPONSE_TIMEOUT);
        } catch (ApiException e) {
            if (!e.getReasonCode().equals(ManagerClient.MANAGER_UNREACHABLE)) {
                throw e;
            }
            ObjectNode status = ApiException.createDocument(e.getReasonCode(), e.getReason())
                    .put("healthy", false);
            status.putArray("problems")
                    .addObject()
                    .put("code", e.getReasonCode())
                    .put("message", e.getReason())
                    .put(
                            "remedy",
                            "No backups are taken until a manager runs. 'list', 'show', 'verify' and 'download' work without one");
            return status;
        }
    }

    private static String renderSummary(JsonNode status) {
        if (!status.has("repository")) {
            return "";
        }

        JsonNode repository = status.path("repository");
        TextTable summary = new TextTable()
                .addRow("Cluster", status.path("cluster_name"))
                .addRow("Newest restorable", renderBackup(repository, "newest_restorable"));
        if (!repository.path("newest_usable_id").equals(repository.path("newest_restorable_id"))
                && repository.hasNonNull("newest_usable_id")) {
            summary.addRow(
                    "Newest usable", renderBackup(repository, "newest_usable") + ", without the tables named below");
        }
        summary.addRow(
                        "Repository",
                        repository.path("reachable").asBoolean()
                                ? "reachable, backups: "
                                        + repository.path("backup_count").asLong()
                                : "unreachable")
                .addRowIfPresent("Running", repository.path("running_operations"))
                .addRow("Continuous backup", ContinuousText.renderState(status.path("continuous")))
                .addRow("Rate limit", RateLimitCommand.renderRate(repository.path("rate_limit_bytes_per_second")))
                .addRow("CMS", status.path("nodes").isEmpty() ? "unknown" : renderCms(status.path("cms")));
        RecoveryWindowText.addRows(summary, status.path("recovery_window"));
        if (status.path("kept_staged_bytes").asLong() > 0) {
            summary.addRow("Kept for repeating a restore", Formats.formatBytes(status.path("kept_staged_bytes")));
        }
        for (JsonNode manager : status.path("managers")) {
            summary.addRow(
                    "Manager",
                    manager.path("name").asText() + (manager.path("alive").asBoolean() ? " up" : " down"));
        }
        for (JsonNode schedule : status.path("schedules")) {
            summary.addRow(
                    "Schedule",
                    schedule.path("name").asText() + " ("
                            + schedule.path("cron").asText() + " "
                            + schedule.path("time_zone").asText() + "), "
                            + (schedule.path("paused").asBoolean()
                                    ? "paused"
                                    : "next at " + Formats.formatValue(schedule.path("next_run_at"))));
        }
        return summary + "\n";
    }

    private static String renderCms(JsonNode cms) {
        return cms.path("alive_count").asLong() + " of "
                + cms.path("member_count").asLong() + " members up, "
                + (cms.path("quorum").asBoolean() ? "quorum" : "no quorum");
    }

    private static String renderBackup(JsonNode repository, String fieldPrefix) {
        Duration age =
                Duration.ofSeconds(repository.path(fieldPrefix + "_age_seconds").asLong());
        return repository.hasNonNull(fieldPrefix + "_id")
                ? repository.path(fieldPrefix + "_id").asText() + ", snapshots " + Formats.formatDuration(age) + " old"
                : "none";
    }

    private String renderNodes(JsonNode nodes) {
        TextTable table = new TextTable()
                .addRow(
                        "ADDRESS",
                        "HOST ID",
                        "DATACENTER",
                        "RACK",
                        "NODE",
                        "AGENT",
                        "CMS",
                        "EPOCH",
                        "LAST BACKUP",
                        "AGENT VERSION");
        RowLimit limit = RowLimit.selectRows(
                nodes.valueStream().toList(),
                node -> !node.path("alive").asBoolean() || !node.path("ready").asBoolean(),
                showsAll,
                "nodes");
        for (JsonNode node : limit.rows()) {
            table.addRow(
                    node.path("address"),
                    node.path("host_id"),
                    node.path("datacenter"),
                    node.path("rack"),
                    node.path("alive").asBoolean() ? "up" : "down",
                    node.path("reachable").asBoolean() ? "up" : "down",
                    node.path("cms_member").asBoolean() ? "member" : "-",
                    node.path("epoch"),
                    node.path("last_backup_at"),
                    node.path("agent_version"));
        }
        return nodes.isEmpty() ? "" : (limit.rows().isEmpty() ? "" : table) + limit.remainder() + "\n";
    }

    static String renderProblems(JsonNode problems) {
        return problems.isEmpty()
                ? "Nothing needs attention."
                : problems
                        .valueStream()
                        .collect(Collectors.groupingBy(
                                problem -> List.of(problem.path("code"), problem.path("remedy")),
                                LinkedHashMap::new,
                                Collectors.toList()))
                        .values()
                        .stream()
                        .map(StatusCommand::renderSimilarProblems)
                        .collect(Collectors.joining("\n"));
    }

    /** The problems have the same code and remedy, as those of a rack that is down. */
    private static String renderSimilarProblems(List<JsonNode> problems) {
        JsonNode first = problems.get(0);
        String suffix = " [" + first.path("code").asText() + "]\n";
        int omittedCount = problems.size() - MAX_SIMILAR_PROBLEM_COUNT;
        return problems.stream()
                        .limit(MAX_SIMILAR_PROBLEM_COUNT)
                        .map(problem -> "Problem: " + problem.path("message").asText() + suffix)
                        .collect(Collectors.joining())
                + (omittedCount > 0 ? "Problem: " + omittedCount + " more, which --json lists" + suffix : "")
                + " Remedy: " + first.path("remedy").asText();
    }
}
