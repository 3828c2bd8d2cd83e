package io.schemafence.cli.restore;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.command.Confirmation;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.SelectionOptions;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.Quantities;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.ProgressLine;
import io.schemafence.manager.restore.PlanningView;
import io.schemafence.manager.restore.RestoreView;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.SourceName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Restore a backup into the cluster, and wait until all rows are readable.",
        sortOptions = false)
final class RestoreCommand extends Subcommand {
    /** For one answer. The planning itself has no timeout. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(1);

    @Parameters(paramLabel = "ID", description = "The ID of a backup or a recovery point, 'latest' or 'latest-point'.")
    String backup = "";

    @Mixin
    SelectionOptions selection = new SelectionOptions();

    @Option(
            names = "--rename",
            paramLabel = "FROM=TO",
            description = "Restore a keyspace or a keyspace.table under another name.")
    List<String> renames = new ArrayList<>();

    @Option(
            names = "--datacenter",
            paramLabel = "FROM=TO",
            description = "Rename a datacenter in the keyspaces that are created.")
    List<String> datacenters = new ArrayList<>();

    @Option(
            names = "--replication",
            paramLabel = "DATACENTER=FACTOR",
            description = "Set the replication of the keyspaces that are created.")
    List<String> replication = new ArrayList<>();

    @Option(
            names = "--schema-from",
            paramLabel = "SOURCE",
            description = "For a data-only backup: newest, target or a host ID.")
    @Nullable
    String schemaFrom;

    @Option(
            names = "--rate-limit",
            paramLabel = "RATE",
            description = "Cap each node's download rate for this restore, such as 50MiB/s.")
    String rateLimit = "unlimited";

    @Mixin
    RestoreFlags flags = new RestoreFlags();

    @Option(names = "--detach", description = "Return as soon as the restore has started.")
    boolean detach;

    @Option(
            names = "--dry-run",
            description = "Run the checks and print the plan. Exits 1 if the restore would be refused.")
    boolean dryRun;

    @Mixin
    Confirmation confirmation = new Confirmation();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ObjectNode body = createRequestBody();
        ManagerClient client = getClient();
        List<ObjectNode> parts = splitRequest(client, body);
        boolean asksUser = !dryRun && flags.replace && confirmation.needsPrompt("restore --replace");
        // No part starts unless all can.
        if (dryRun || asksUser || parts.size() > 1) {
            List<JsonNode> plans = new ArrayList<>();
            for (ObjectNode part : parts) {
                JsonNode plan = requestPlan(client, part);
                plans.add(plan);
                // A newer backup may become 'latest' while the user reads the plan.
                part.set("backup", plan.path("backup_id"));
            }
            boolean isAccepted =
                    plans.stream().allMatch(plan -> plan.path("problems").isEmpty());
            if (dryRun || !isAccepted) {
                printParts(plans, plan -> RestoreText.renderPlan(plan, flags.ownFiles), "Nothing was changed.");
                return isAccepted ? ExitCode.SUCCESS : ExitCode.FAILURE;
            }
            if (asksUser) {
                plans.forEach(plan -> getOutput().printMessage(RestoreText.renderPlan(plan, false)));
                confirmation.askUser(getOutput(), "Drop and restore the tables whose action is 'replace'?");
            }
        }
        if (flags.roles && !flags.replace && !confirmation.isConfirmed()) {
            confirmPasswords(client, parts.get(0));
        }
        List<JsonNode> restores = new ArrayList<>();
        boolean isSuccess = true;
        while (isSuccess && restores.size() < parts.size()) {
            JsonNode restore =
                    runRestore(client, parts.get(restores.size()), detach && restores.size() == parts.size() - 1);
            restores.add(restore);
            isSuccess = Set.of(RestoreView.Status.RUNNING.toString(), RestoreView.Status.COMPLETED.toString())
                    .contains(restore.path("status").asText());
        }
        parts.subList(restores.size(), parts.size())
                .forEach(part -> getOutput()
                        .printMessage("Not restored: " + Formats.formatValue(part.path("includes")) + ", from "
                                + part.path("backup").asText()));
        printParts(restores, RestoreText::renderSummary, "");
        return isSuccess ? ExitCode.SUCCESS : ExitCode.FAILURE;
    }

    /** Returns one request for each source of the selected tables. Only {@code latest-point} can have several. */
    private List<ObjectNode> splitRequest(ManagerClient client, ObjectNode body) throws InterruptedException {
        if (SourceName.parse(backup) != SourceName.Alias.LATEST_POINT) {
            return List.of(body);
        }
        JsonNode parts = client.repeatRequest(
                ApiCall.of("POST", "restores", "parts").withBody(body), RESPONSE_TIMEOUT, response -> false);
        getOutput().printWarnings(parts);
        return parts.path("requests").valueStream().map(ObjectNode.class::cast).toList();
    }

    private JsonNode runRestore(ManagerClient client, ObjectNode body, boolean detaches) throws InterruptedException {
        RestoreId id = RestoreId.generate();
        JsonNode restore = sendRequest(client, body.put("id", id.value()));
        if (detaches) {
            return restore;
        }
        getOutput()
                .printMessage("Started " + id + ". It continues if this command ends; 'schemafence cancel' stops it.");
        return client.awaitOperation(
                restore, ApiCall.getOperation(id), new ProgressLine(getOutput(), RestoreText::renderProgress));
    }

    /** The output is one document, so the first result holds the others. */
    private void printParts(List<JsonNode> results, Function<JsonNode, String> renderer, String suffix) {
        ObjectNode document = results.get(0).deepCopy();
        results.stream()
                .skip(1)
                .forEach(result -> document.withArray("older_parts").add(result));
        getOutput()
                .printResult(
                        document, json -> results.stream().map(renderer).collect(Collectors.joining("\n")) + suffix);
    }

    /** Asks only if an existing role would get another password. The start reports any problem of the plan. */
    private void confirmPasswords(ManagerClient client, ObjectNode body) throws IOException, InterruptedException {
        JsonNode plan = requestPlan(client, body);
        if (!plan.path("changed_passwords").isEmpty()) {
            String roles = Formats.formatValue(plan.path("changed_passwords"));
            if (confirmation.needsPrompt("restore --roles, which replaces the passwords of the roles " + roles + ",")) {
                confirmation.askUser(
                        getOutput(), "Replace the passwords of the roles " + roles + " with the backup's?");
            }
            body.set("backup", plan.path("backup_id"));
        }
    }

    private JsonNode requestPlan(ManagerClient client, ObjectNode body) throws InterruptedException {
        return sendRequest(
                client,
                body.deepCopy()
                        .put("dry_run", true)
                        .put("id", RestoreId.generate().value()));
    }

    /** Repeats the request for as long as the manager plans. It stops planning if this command ends. */
    private JsonNode sendRequest(ManagerClient client, JsonNode body) throws InterruptedException {
        try (ProgressLine progress = new ProgressLine(getOutput(), RestoreText::renderPlanning)) {
            ApiCall call = ApiCall.of("POST", "restores")
                    .withParameter("plan_wait_ms", progress.getInterval().toMillis())
                    .withBody(body);
            return client.repeatRequest(call, RESPONSE_TIMEOUT, response -> {
                boolean isPlanning = response.path("status").asText().equals(PlanningView.STATUS);
                if (isPlanning) {
                    progress.showProgress(response);
                }
                return isPlanning;
            });
        }
    }

    /** Builds a {@link RestoreRequest} first, so that a wrong argument is reported without a manager. */
    private ObjectNode createRequestBody() {
        Map<String, Integer> factors = new LinkedHashMap<>();
        parsePairs("--replication", replication).forEach((datacenter, factor) -> {
            if (!factor.matches("[0-9]{1,4}")) {
                throw new InvalidInputException("--replication factor '" + factor + "' is not a positive integer");
            }
            factors.put(datacenter, Integer.valueOf(factor));
        });
        TableSelection tables = selection.toSelection();
        RestoreRequest request = new RestoreRequest(
                backup,
                tables.includes(),
                tables.excludes(),
                parsePairs("--rename", renames),
                parsePairs("--datacenter", datacenters),
                factors,
                schemaFrom,
                flags.toOptions(),
                Quantities.parseRate(rateLimit));
        ObjectNode body =
                selection.createRequestBody().put("backup", request.backup()).put("schema_from", request.schemaFrom());
        if (request.bytesPerSecond() > 0) {
            body.put("bytes_per_second", request.bytesPerSecond());
        }
        request.renames().forEach(body.putObject("renames")::put);
        request.datacenters().forEach(body.putObject("datacenters")::put);
        request.replication().forEach(body.putObject("replication")::put);
        return body.set("options", JsonTrees.createArray(request.options()));
    }

    private static Map<String, String> parsePairs(String option, List<String> pairs) {
        Map<String, String> values = new LinkedHashMap<>();
        for (String pair : pairs) {
            String[] parts = pair.split("=", -1);
            if (parts.length != 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
                throw new InvalidInputException(option + " needs two values joined by '=', but has '" + pair + "'");
            }
            if (values.put(parts[0], parts[1]) != null) {
                throw new InvalidInputException(option + " names " + parts[0] + " twice");
            }
        }
        return values;
    }
}
