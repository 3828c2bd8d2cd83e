package io.schemafence.cli;

import io.schemafence.cli.config.Configuration;
import io.schemafence.repository.Repository;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs commands in the test's JVM. */
public final class InProcessCli {
    private InProcessCli() {}

    public static CommandResult runCli(Object... arguments) {
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = Main.executeCommand(
                new PrintWriter(stdout),
                new PrintWriter(stderr),
                Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        return new CommandResult(exitCode, stdout.toString(), stderr.toString());
    }

    /** Runs {@code init} with a directory repository, and returns the configuration file. */
    public static Path initializeDirectory(Path directory, String seedAgent) {
        runCli(
                        "init",
                        "--directory",
                        directory,
                        "--repository",
                        directory.resolve("repository"),
                        "--seed-agent",
                        seedAgent,
                        "--manager",
                        "127.0.0.1")
                .requireSuccess();
        return directory.resolve("schemafence.yaml");
    }

    /** Creates the repository that a configuration names, as a manager's first write does. */
    public static void createRepository(Configuration settings) {
        try (Repository repository = Repository.openForWriting(settings.getRepositorySettings())) {
            repository.checkWritable();
        }
    }

    public static String readManualPage(String name) throws IOException {
        return Files.readString(Path.of(System.getProperty("schemafence.checkout"), "docs", name));
    }
}
