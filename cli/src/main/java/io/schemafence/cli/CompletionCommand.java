package io.schemafence.cli;

import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Session;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.JsonTrees;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(name = "completion", description = "Print the completion script for bash and zsh.")
final class CompletionCommand extends Subcommand {
    @Override
    public Integer call() {
        String script = AutoComplete.bash(
                "schemafence", Main.createCommandLine(new Session(getOutput()), Subcommands.getNames()));
        getOutput().printResult(JsonTrees.createObject().put("script", script), json -> script);
        return ExitCode.SUCCESS;
    }
}
