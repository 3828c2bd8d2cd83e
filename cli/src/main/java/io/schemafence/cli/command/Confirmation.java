package io.schemafence.cli.command;

import io.schemafence.cli.output.Output;
import io.schemafence.manager.api.ApiException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** The {@code --yes} option of a command that destroys data or shuts out a cluster. */
public final class Confirmation {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation. Required to destroy data without a terminal.")
    boolean confirmed;

    public boolean isConfirmed() {
        return confirmed;
    }

    /** Returns whether a command that scripts may run without {@code --yes} must {@link #askUser}. */
    public boolean needsOptionalPrompt() {
        // bin/schemafence sets the property if stdin and stderr are terminals; stdout may be a pipe.
        return !confirmed && Boolean.getBoolean("schemafence.interactive");
    }

    /** Returns whether the caller must {@link #askUser}. Refuses {@code action} if that is needed and impossible. */
    public boolean needsPrompt(String action) {
        if (!confirmed && !needsOptionalPrompt()) {
            throw new ApiException(
                    400, "confirmation_required", action + " destroys data: run it on a terminal, or add --yes");
        }
        return !confirmed;
    }

    /** Returns only if the user agrees. */
    public void askUser(Output output, String question) throws IOException {
        output.stderr().append(question + " [y/N] ").flush();
        String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new ApiException(409, "not_confirmed", "Not confirmed; nothing was changed");
        }
    }
}
