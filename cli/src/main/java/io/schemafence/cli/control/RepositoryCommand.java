package io.schemafence.cli.control;

import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.Confirmation;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "repository",
        description = "Repair the repository, or change its owner.",
        subcommands = {RepositoryCommand.AdoptRepository.class, RepairCommand.class})
final class RepositoryCommand {
    @Command(
            name = "adopt",
            description =
                    "Give the repository to this cluster, shut out the old one, and hold its last restorable backup.")
    static final class AdoptRepository extends Subcommand {
        /** The manager may first watch the owner's heartbeats. */
        private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        public Integer call() throws IOException, InterruptedException {
            boolean isPrompted = confirmation.needsOptionalPrompt();
            if (isPrompted) {
                confirmation.askUser(
                        getOutput(),
                        "This stops the backups of the repository's current owner.\n"
                                + "Give the repository to the cluster of "
                                + getConfiguration().getManagerUrls() + "?");
            }
            getOutput()
                    .printResult(
                            getClient()
                                    .sendChange(
                                            ApiCall.of("POST", "repository", "adopt")
                                                    .withParameter(
                                                            "confirmed", isPrompted || confirmation.isConfirmed()),
                                            RESPONSE_TIMEOUT),
                            response -> "The repository now belongs to this cluster.\n"
                                    + Formats.formatLines("Held: ", response.path("held")));
            return ExitCode.SUCCESS;
        }
    }
}
