package io.schemafence.cli.setup;

import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.ConfigurationException;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.token.TokenFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Each manager has its own tokens file, so the command succeeds only if every manager has answered. */
@Command(
        name = "revoke",
        description = "Revoke a token here and on every manager. Exits 1 if a manager may still accept it.")
final class RevokeTokenCommand extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name = "";

    @Override
    public Integer call() throws IOException {
        boolean removed = false;
        List<String> failures = new ArrayList<>();
        for (URI manager : getConfiguration().getManagerUrls()) {
            try {
                removed |= getClient()
                        .sendRequestTo(manager, ApiCall.of("DELETE", "tokens", name))
                        .path("removed")
                        .asBoolean();
            } catch (IOException | ApiException | ConfigurationException e) {
                failures.add(manager + " (" + e.getMessage() + ")");
            }
        }
        // This comes last, because the token may be the one that authorizes the calls above.
        Path tokensFile = getConfiguration().getTokensFile();
        removed |= Files.isWritable(tokensFile) && new TokenFile(tokensFile).revokeToken(name);
        if (getConfiguration().getManagerUrls().isEmpty()) {
            throw new ApiException(
                    503,
                    "revocation_incomplete",
                    "Token " + name + (removed ? " was" : " was not") + " removed from " + tokensFile
                            + ", and other managers may still accept it, because client.managers is not set. Set it and repeat the command");
        }
        if (!failures.isEmpty()) {
            throw new ApiException(
                    503,
                    "revocation_incomplete",
                    "These managers may still accept token " + name + ": " + String.join(", ", failures)
                            + ". Repeat the command when they answer, or delete the token's line from their tokens files");
        }
        if (!removed) {
            throw new ApiException(404, "not_found", "No manager has a token named " + name);
        }
        getOutput()
                .printResult(
                        JsonTrees.createObject().put("revoked", name),
                        json -> "Revoked token " + name + " on every manager.");
        return ExitCode.SUCCESS;
    }
}
