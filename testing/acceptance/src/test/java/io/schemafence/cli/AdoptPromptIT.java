package io.schemafence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptPromptIT {
    @Test
    void adoptAsksOnATerminalAndSendsNothingUnlessConfirmed(@TempDir Path directory) {
        Path configFile = InProcessCli.initializeDirectory(directory, "node.invalid");
        new ConfigFile(configFile).putValues(Map.of("client.token_file", "absent.token"));

        CommandResult result = CommandResult.runCommand(
                Installation.getCurrent()
                        .buildCliCommand(
                                List.of("-Dschemafence.interactive=true"),
                                List.of("repository", "adopt", "--config", configFile.toString())),
                Map.of(),
                Polling.TIMEOUT);

        assertThat(result.stderr()).contains("[y/N]", "Not confirmed");
        assertThat(result.exitCode()).isEqualTo(1);
    }
}
