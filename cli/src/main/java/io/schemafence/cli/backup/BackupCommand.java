package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.SelectionOptions;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.ProgressLine;
import io.schemafence.protocol.id.BackupId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Back up the cluster, wait for the result and print it.")
final class BackupCommand extends Subcommand {
    @Mixin
    SelectionOptions selection = new SelectionOptions();

    @Option(names = "--detach", description = "Return as soon as the backup has an ID.")
    boolean detach;

    @Option(names = "--dry-run", description = "Print the tables and nodes that would be saved.")
    boolean dryRun;

    /** {@link io.schemafence.manager.backup.BackupSettings} says what this gains and why it is off. */
    @Option(names = "--require-all-replicas", description = "Call the backup restorable only with coverage 'all'.")
    boolean requireAllReplicas;

    @Override
    public Integer call() throws InterruptedException {
        ObjectNode body = selection
                .createRequestBody()
                .put("require_all_replicas", requireAllReplicas)
                .put("dry_run", dryRun);
        ManagerClient client = getClient();
        BackupId id = BackupId.generate();
        ApiCall start = ApiCall.of("POST", "backups").withBody(body.put("id", id.value()));
        if (dryRun) {
            getOutput().printResult(client.sendRequest(start), BackupText::renderPlan);
            return ExitCode.SUCCESS;
        }
        UploadTotals totals = new UploadTotals();
        ProgressLine progress = new ProgressLine(getOutput(), running -> BackupText.renderProgress(running, totals));
        JsonNode backup = detach
                ? client.sendRequest(start)
                : client.awaitOperation(
                        client.sendRequest(start.withParameter(
                                "wait_ms", progress.getInterval().toMillis())),
                        ApiCall.getOperation(id),
                        progress);
        getOutput().printResult(backup, BackupText::renderSummary);
        return switch (backup.path("status").asText()) {
            case "restorable", "running" -> ExitCode.SUCCESS;
            case "data_only", "incomplete", "damaged" -> ExitCode.NOT_RESTORABLE;
            default -> ExitCode.FAILURE;
        };
    }
}
