package io.schemafence.cli.command;

import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.Output;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Loads the configuration and creates the manager client once, for whichever thread asks first. */
public final class Session {
    private final Map<Path, Configuration> configurations = new ConcurrentHashMap<>();
    private final Map<Path, ManagerClient> clients = new ConcurrentHashMap<>();
    private final Output output;

    public Session(Output output) {
        this.output = output;
    }

    public ManagerClient getClient(Path configFile) {
        return clients.computeIfAbsent(
                configFile, file -> new ManagerClient(getConfiguration(file).getClientSettings(), output));
    }

    Configuration getConfiguration(Path configFile) {
        return configurations.computeIfAbsent(configFile, Configuration::load);
    }
}
