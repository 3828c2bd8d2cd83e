package io.schemafence.cli.command;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.Output;
import io.schemafence.repository.Repository;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Loads the configuration, creates the manager client and opens the repository once, for whichever thread asks first. */
public final class Session {
    private final Map<Path, Configuration> configurations = new ConcurrentHashMap<>();
    private final Map<Path, ManagerClient> clients = new ConcurrentHashMap<>();
    private final Map<Path, FutureTask<Repository>> repositories = new ConcurrentHashMap<>();
    private final Output output;

    public Session(Output output) {
        this.output = output;
    }

    public ManagerClient getClient(Path configFile) {
        return clients.computeIfAbsent(
                configFile, file -> new ManagerClient(getConfiguration(file).getClientSettings(), output));
    }

    /** The command closes the repository. A failure is kept too, so that an unreachable store is awaited only once. */
    public Repository getRepository(Path configFile) {
        FutureTask<Repository> opening = repositories.computeIfAbsent(
                configFile,
                file -> new FutureTask<>(
                        () -> Repository.openForReading(getConfiguration(file).getRepositorySettings())));
        opening.run();
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(opening));
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }

    public Configuration getConfiguration(Path configFile) {
        return configurations.computeIfAbsent(configFile, Configuration::load);
    }
}
