package io.schemafence.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.testkit.process.ClassArchive;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.JvmProfile;
import io.schemafence.testkit.process.Polling;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs the real {@code schemafence} command in a child JVM, with one configuration file and environment.
 *
 * <p>With the standard profile, a JVM that bin/schemafence started runs its children through that script too, so that
 * they get the production JVM flags.
 */
public record Cli(ConfigFile configFile, Map<String, String> environment, JvmProfile profile) {
    private static final String JAVA_OPTIONS_VARIABLE = "SCHEMAFENCE_JAVA_OPTS";

    /** Runs a command and returns its result, whatever the exit code. */
    public CommandResult run(String... arguments) {
        return CommandResult.runCommand(buildCommand(configFile, List.of(), arguments), environment, Polling.TIMEOUT);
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

    List<String> buildCommand(ConfigFile config, List<String> jvmFlags, String... arguments) {
        List<String> allArguments =
                new ArrayList<>(List.of("--config", config.path().toString()));
        allArguments.addAll(List.of(arguments));
        String launcher = System.getProperty("schemafence.launcher");
        if (profile == JvmProfile.STANDARD && launcher != null) {
            allArguments.add(0, launcher);
            return allArguments;
        }
        return Installation.getCurrent()
                .buildCliCommand(
                        Stream.concat(ClassArchive.SCHEMAFENCE.getFlags(profile).stream(), jvmFlags.stream())
                                .toList(),
                        allArguments);
    }

    /** Returns the environment in which the launcher script adds {@code jvmFlags}. */
    Map<String, String> buildEnvironment(List<String> jvmFlags) {
        Map<String, String> variables = new HashMap<>(environment);
        if (!jvmFlags.isEmpty()) {
            variables.put(JAVA_OPTIONS_VARIABLE, String.join(" ", jvmFlags));
        }
        return variables;
    }
}
