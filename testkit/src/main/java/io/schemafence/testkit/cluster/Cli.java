package io.schemafence.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs the real {@code schemafence} command in a child JVM, with one configuration file and environment. */
public record Cli(ConfigFile configFile, Map<String, String> environment, JvmProfile profile) {
    /** Runs a command and returns its result, whatever the exit code. */
    public CommandResult run(String... arguments) {
        List<String> allArguments =
                new ArrayList<>(List.of("--config", configFile.path().toString()));
        allArguments.addAll(List.of(arguments));
        return CommandResult.runCommand(
                Installation.getCurrent().buildCliCommand(profile.getFlags(), allArguments),
                environment,
                Polling.TIMEOUT);
    }

    /** Runs a command with {@code --json}, requires exit code 0, and returns the document. */
    public JsonNode runJson(String... arguments) {
        return run(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
                .requireSuccess()
                .parseJson();
    }

    public CompletableFuture<CommandResult> runAsync(String... arguments) {
        return CompletableFuture.supplyAsync(() -> run(arguments), task -> new Thread(task, "cli").start());
    }
}
