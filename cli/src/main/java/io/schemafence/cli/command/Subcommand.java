package io.schemafence.cli.command;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ConfigurationException;
import io.schemafence.cli.output.Output;
import io.schemafence.manager.api.ApiException;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.repository.MissingRepositoryException;
import io.schemafence.repository.Repository;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * The base of every command. {@link #call} returns an {@link ExitCode}. An {@link io.schemafence.protocol.input.InvalidInputException} ends the
 * command with {@link ExitCode#USAGE}, and any other exception with {@link ExitCode#FAILURE}.
 */
public abstract class Subcommand implements Callable<Integer> {
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);

    @Spec
    @Nullable
    CommandSpec commandSpec;

    protected final Output getOutput() {
        CommandLine commandLine = requireNonNull(commandSpec).commandLine();
        return new Output(commandLine.getOut(), commandLine.getErr(), getRootCommand().json);
    }

    protected final Path getConfigFile() {
        return RootCommand.resolveConfigFile(getRootCommand().configFile);
    }

    /** Reads the configuration file on the first call. */
    protected final Configuration getConfiguration() {
        return getRootCommand().getSession().getConfiguration(getConfigFile());
    }

    protected final ManagerClient getClient() {
        return getRootCommand().getSession().getClient(getConfigFile());
    }

    /** Opens the configured repository. A command calls this once, and closes the result. */
    protected final Repository openRepository() {
        return getRootCommand().getSession().getRepository(getConfigFile());
    }

    /** Runs {@code query}. A user whose configuration has only a {@code client} section asks a manager to run it. */
    protected final JsonNode queryRepository(Function<Repository, Object> query, ApiCall equivalentCall)
            throws InterruptedException {
        if (getConfiguration().hasSection("client") && !getConfiguration().hasSection("repository")) {
            return getClient().sendRequest(equivalentCall, QUERY_TIMEOUT);
        }
        try (Repository repository = openRepository()) {
            return ApiJson.toTree(query.apply(repository));
        } catch (MissingRepositoryException e) {
            return queryMissingRepository(equivalentCall, e);
        }
    }

    /** Only a manager, through its agents, can tell a new directory from an unmounted one. */
    private JsonNode queryMissingRepository(ApiCall call, MissingRepositoryException localFailure)
            throws InterruptedException {
        try {
            return getClient().sendRequest(call, QUERY_TIMEOUT);
        } catch (ConfigurationException e) {
            throw localFailure;
        } catch (ApiException e) {
            throw e.getReasonCode().equals(ManagerClient.MANAGER_UNREACHABLE) ? localFailure : e;
        }
    }

    private RootCommand getRootCommand() {
        return (RootCommand) requireNonNull(commandSpec).root().userObject();
    }
}
