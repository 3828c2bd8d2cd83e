package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.output.Formats;
import picocli.CommandLine.Command;

@Command(
        name = "repository",
        description = "Change the owner of the repository.",
        subcommands = RepositoryCommand.AdoptRepository.class)
final class RepositoryCommand {
    @Command(
            name = "adopt",
            description =
                    "Give the repository to this cluster, shut out the old one, and hold its last restorable backup.")
    static final class AdoptRepository extends SingleCallCommand {
        @Override
        ApiCall createCall() {
            return ApiCall.of("POST", "repository", "adopt");
        }

        @Override
        String renderResponse(JsonNode response) {
            return "The repository now belongs to this cluster.\n"
                    + Formats.formatLines("Held: ", response.path("held"));
        }
    }
}
