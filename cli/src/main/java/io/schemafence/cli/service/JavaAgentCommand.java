package io.schemafence.cli.service;

import io.schemafence.agent.attach.JavaAgentOption;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.ServiceConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "javaagent",
        description = "Make this host's node load the plugin from its next start on, by one line in cassandra-env.sh.")
final class JavaAgentCommand extends Subcommand {
    @Option(
            names = "--socket",
            paramLabel = "PATH",
            description = "The plugin's socket. By default that of the configuration, or of the systemd unit.")
    Optional<Path> socket = Optional.empty();

    @Option(names = "--remove", description = "Delete that line.")
    boolean remove;

    @Override
    public Integer call() throws IOException {
        JavaAgentOption option =
                new ServiceConfiguration(getConfiguration(), Optional.empty()).getJavaAgentOption(socket);
        if (remove) {
            option.removeLine();
        } else {
            option.installLine();
        }
        String text = remove
                ? "Removed the plugin from " + option.getScript()
                : "The node loads the plugin from its next start on. %s has this line:%n%s"
                        .formatted(option.getScript(), option.formatLine());
        getOutput()
                .printResult(
                        Map.of("script", option.getScript().toString(), "line", remove ? "" : option.formatLine()),
                        result -> text);
        return ExitCode.SUCCESS;
    }
}
