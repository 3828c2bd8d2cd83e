package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.command.Confirmation;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.protocol.id.BackupId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "expire", description = "Remove backups from the catalog. With no ID, apply the retention policy.")
final class ExpireCommand extends Subcommand {
    @Parameters(paramLabel = "ID", description = "The backups to remove.")
    List<BackupId> ids = new ArrayList<>();

    @Option(names = "--dry-run", description = "Print the backups that would be removed.")
    boolean dryRun;

    @Mixin
    Confirmation confirmation = new Confirmation();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ManagerClient client = getClient();
        ApiCall expiry = ApiCall.of("POST", "expirations");
        ObjectNode body = JsonTrees.createObject().put("dry_run", dryRun);
        if (!ids.isEmpty()) {
            body.set("ids", JsonTrees.createArray(ids));
        }
        if (!dryRun && confirmation.needsPrompt("expire")) {
            JsonNode plan = client.sendRequest(expiry.withBody(body.deepCopy().put("dry_run", true)));
            getOutput().printWarnings(plan);
            JsonNode plannedIds = plan.path("expired");
            if (!plannedIds.isEmpty()) {
                confirmation.askUser(
                        getOutput(),
                        Formats.formatLines("", plannedIds) + "Expire these backups? This cannot be undone.");
            }
            body.set("ids", plannedIds);
        }
        JsonNode response = client.sendRequest(expiry.withBody(body));
        getOutput().printWarnings(response);
        getOutput()
                .printResult(
                        response,
                        result -> result.path("expired").isEmpty()
                                ? "No backup is due to expire."
                                : Formats.formatLines(dryRun ? "Would expire " : "Expired ", result.path("expired")));
        return ExitCode.SUCCESS;
    }
}
