package io.schemafence.cli.command;

import static java.util.Objects.requireNonNull;

import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.Output;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * The base of every command. {@link #call} returns an {@link ExitCode}. An {@link IllegalArgumentException} ends the
 * command with {@link ExitCode#USAGE}, and any other exception with {@link ExitCode#FAILURE}.
 */
public abstract class Subcommand implements Callable<Integer> {
    @Spec
    @Nullable
    CommandSpec commandSpec;

    private @Nullable Configuration configuration;

    protected final Output getOutput() {
        CommandLine commandLine = requireNonNull(commandSpec).commandLine();
        return new Output(commandLine.getOut(), commandLine.getErr(), getRootCommand().json);
    }

    protected final Path getConfigFile() {
        return getRootCommand().getConfigFile();
    }

    /** Reads the configuration file on the first call. */
    protected final Configuration getConfiguration() {
        if (configuration == null) {
            configuration = Configuration.load(getConfigFile());
        }
        return configuration;
    }

    private RootCommand getRootCommand() {
        return (RootCommand) requireNonNull(commandSpec).root().userObject();
    }
}
