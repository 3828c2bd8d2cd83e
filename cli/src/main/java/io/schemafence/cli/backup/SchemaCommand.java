package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.manager.api.SchemaHistory;
import io.schemafence.repository.cql.SchemaDifference;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "schema",
        description = "Show or compare the schemas of backups.",
        subcommands = {SchemaCommand.ShowSchema.class, SchemaCommand.DiffSchemas.class})
final class SchemaCommand {
    @Command(name = "show", description = "Print a backup's schema as CQL.")
    static final class ShowSchema extends Subcommand {
        @Parameters(paramLabel = "ID", description = "A backup ID or 'latest'.")
        String backup = "";

        @Override
        public Integer call() throws InterruptedException {
            JsonNode schema = queryRepository(
                    repository -> new SchemaHistory(repository).showSchema(backup),
                    ApiCall.of("GET", "backups", backup, "schema"));
            if (!schema.path("proven").asBoolean()) {
                getOutput()
                        .printMessage(
                                "warning: the backup is data-only; this is the newest schema that a node saved, and it is not proven");
            }
            getOutput().printResult(schema, json -> json.path("cql").asText());
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "diff", description = "Print what changed from one backup's schema to another's.")
    static final class DiffSchemas extends Subcommand {
        @Parameters(index = "0", paramLabel = "FROM", description = "A backup ID or 'latest'.")
        String from = "";

        @Parameters(index = "1", paramLabel = "TO", description = "A backup ID or 'latest'.")
        String to = "";

        @Override
        public Integer call() throws InterruptedException {
            JsonNode comparison = queryRepository(
                    repository -> new SchemaHistory(repository).compareSchemas(from, to),
                    ApiCall.of("GET", "backups", from, "schema", "diff", to));
            getOutput()
                    .printResult(
                            comparison,
                            json -> json.path("differences").isEmpty()
                                    ? "The schemas are equal."
                                    : json.path("differences")
                                            .valueStream()
                                            .map(DiffSchemas::renderDifference)
                                            .collect(Collectors.joining("\n")));
            return ExitCode.SUCCESS;
        }

        private static String renderDifference(JsonNode difference) {
            return new SchemaDifference(
                            difference.path("element").asText(),
                            difference.path("name").asText(),
                            difference.path("before").textValue(),
                            difference.path("after").textValue())
                    .toLine();
        }
    }
}
