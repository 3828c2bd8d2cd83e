package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "release", description = "Remove a backup's hold.")
final class ReleaseCommand extends SingleCallCommand {
    @Parameters(paramLabel = "ID", description = "A backup ID or 'latest'.")
    String backup = "";

    @Override
    ApiCall createCall() {
        return ApiCall.of("DELETE", "backups", backup, "hold");
    }

    @Override
    String renderResponse(JsonNode response) {
        return "Backup " + response.path("id").asText() + " is released; the retention policy applies to it.";
    }
}
