package io.schemafence.cli.setup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.TextTable;
import io.schemafence.manager.token.Role;
import io.schemafence.manager.token.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Create, list and revoke API tokens.",
        subcommands = {TokenCommand.CreateToken.class, TokenCommand.ListTokens.class, RevokeTokenCommand.class})
final class TokenCommand {

    @Command(name = "create", description = "Create a token and print it once.")
    static final class CreateToken extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The name that the audit log records.")
        String name = "";

        @Option(names = "--role", paramLabel = "ROLE", description = "read-only (default) or administrator.")
        String role = Role.READ_ONLY.toString();

        @Option(
                names = "--output-file",
                paramLabel = "FILE",
                description = "Write the token to a new owner-only file instead.")
        @Nullable
        Path outputFile;

        @Override
        public Integer call() throws IOException {
            TokenFile tokens = new TokenFile(getConfiguration().getTokensFile());
            Role parsedRole = Role.parse(role);
            ObjectNode result = JsonTrees.createObject().put("name", name).put("role", parsedRole.toString());
            if (outputFile == null) {
                result.put("token", tokens.createToken(name, parsedRole));
            } else {
                tokens.createToken(name, parsedRole, outputFile);
                result.put("token_file", outputFile.toString());
            }
            getOutput()
                    .printMessage("Updated " + getConfiguration().getTokensFile()
                            + ". Copy it to any other manager; no restart is needed.");
            getOutput().printResult(result, json -> json.path("token").asText("Wrote " + outputFile));
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "list", description = "List the names and roles of the tokens.")
    static final class ListTokens extends Subcommand {
        @Override
        public Integer call() throws IOException {
            getOutput().printResult(new TokenFile(getConfiguration().getTokensFile()).listTokens(), tokens -> {
                TextTable table = new TextTable().addRow("NAME", "ROLE");
                tokens.forEach(token -> table.addRow(token.path("name"), token.path("role")));
                return table.toString();
            });
            return ExitCode.SUCCESS;
        }
    }
}
