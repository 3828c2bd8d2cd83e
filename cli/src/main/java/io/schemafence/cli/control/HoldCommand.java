package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "hold", description = "Protect a backup from expiry.")
final class HoldCommand extends SingleCallCommand {
    @Parameters(paramLabel = "ID", description = "A backup ID or 'latest'.")
    String backup = "";

    @Override
    ApiCall createCall() {
        return ApiCall.of("PUT", "backups", backup, "hold");
    }

    @Override
    String renderResponse(JsonNode response) {
        return "Backup " + response.path("id").asText() + " is held.";
    }
}
