package io.schemafence.cli.setup;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ReferencedFiles;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.cli.output.TextTable;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
        name = "config",
        description = "Check the configuration file.",
        subcommands = ConfigCommand.CheckConfiguration.class)
final class ConfigCommand {
    @Command(
            name = "check",
            description =
                    "Validate the file and the files that it names without contacting a service, and print its values as they were understood.")
    static final class CheckConfiguration extends Subcommand {
        @Override
        public Integer call() {
            Configuration configuration = getConfiguration();
            ServiceConfiguration services = new ServiceConfiguration(configuration, Optional.empty());
            if (configuration.hasSection("repository") || configuration.hasSection("agent")) {
                configuration.getRepositorySettings();
            }
            if (Stream.of("manager", "backup", "schedules", "retention").anyMatch(configuration::hasSection)) {
                services.getManagerSettings();
            }
            ReferencedFiles.checkFiles(configuration);
            getOutput()
                    .printResult(
                            configuration.toMap(),
                            values -> addRows(new TextTable(), values) + "\nThe configuration is valid.");
            return ExitCode.SUCCESS;
        }

        private static TextTable addRows(TextTable table, JsonNode values) {
            values.forEachEntry((path, value) -> {
                if (value.path(0).isObject()) {
                    value.forEach(schedule -> addRows(table, schedule));
                } else {
                    table.addRow(path, value);
                }
            });
            return table;
        }
    }
}
