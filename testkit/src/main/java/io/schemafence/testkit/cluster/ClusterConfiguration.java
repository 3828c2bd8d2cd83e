package io.schemafence.testkit.cluster;

import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Generates the credentials and the schemafence.yaml that a cluster's agents, managers and commands share. */
public final class ClusterConfiguration {
    static final String REPOSITORY_DIRECTORY = "repository";

    private ClusterConfiguration() {}

    /** Writes into the absolute {@code directory}. Copy it to the same path on each machine of a larger cluster. */
    public static ConfigFile generateConfiguration(
            Path directory, List<String> seedAddresses, List<String> managerAddresses) {
        Unchecked.run(() -> Files.createDirectories(directory));
        Map<String, Object> values = new LinkedHashMap<>();
        values.put(
                "repository.uri",
                directory.resolve(REPOSITORY_DIRECTORY).toUri().toString());
        values.put("manager.seed_agents", seedAddresses);
        values.put(
                "client.managers",
                managerAddresses.stream()
                        .map(address -> "https://" + address + ":" + ServiceProcess.MANAGER_PORT)
                        .toList());
        ConfigFile configFile = new ConfigFile(directory.resolve("schemafence.yaml"));
        configFile.putValues(values);
        return configFile;
    }
}
