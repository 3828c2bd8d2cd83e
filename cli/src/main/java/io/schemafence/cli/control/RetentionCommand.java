package io.schemafence.cli.control;

import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.Confirmation;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "retention",
        description = "Manage the retention policies that managers have published.",
        subcommands = RetentionCommand.ForgetManager.class)
final class RetentionCommand {
    @Command(name = "forget", description = "Stop applying the retention policy of a manager that was removed.")
    static final class ForgetManager extends Subcommand {
        @Parameters(paramLabel = "MANAGER", description = "The manager's name, as 'status' prints it.")
        String name = "";

        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        public Integer call() throws IOException, InterruptedException {
            if (confirmation.needsPrompt("retention forget")) {
                confirmation.askUser(
                        getOutput(), "Backups that only the policy of " + name + " keeps will expire. Continue?");
            }
            getOutput()
                    .printResult(
                            getClient().sendChange(ApiCall.of("DELETE", "retention", "managers", name)),
                            result -> "Forgot manager " + name + ".");
            return ExitCode.SUCCESS;
        }
    }
}
