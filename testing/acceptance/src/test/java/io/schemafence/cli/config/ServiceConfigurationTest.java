package io.schemafence.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.cli.InProcessCli;
import io.schemafence.manager.settings.ManagerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServiceConfigurationTest {
    @TempDir
    Path directory;

    @Test
    void takesNodeAddressFromCassandraYamlUnlessOverridden() throws IOException {
        Configuration configuration = Configuration.parse(
                directory.resolve("schemafence.yaml"),
                "repository: {uri: /backups}\nagent:\n  cassandra_config: cassandra.yaml");
        ServiceConfiguration services = new ServiceConfiguration(configuration, Optional.empty());
        assertThatThrownBy(() -> services.getAgentSettings(Optional.empty()))
                .hasMessageContainingAll("line 3", "cassandra.yaml: no such file");
        assertThat(new ServiceConfiguration(configuration, Optional.of("192.0.2.2"))
                        .getAgentSettings(Optional.empty())
                        .listenAddress())
                .contains(InetAddress.getByName("192.0.2.2"));

        Files.writeString(directory.resolve("cassandra.yaml"), "listen_address: 192.0.2.1\nstorage_port: 7010\n");
        assertThat(services.getAgentSettings(Optional.empty()).listenAddress())
                .contains(InetAddress.getByName("192.0.2.1"));
        assertThat(services.getAgentSettings(Optional.empty()).storagePort()).isEqualTo(7010);
    }

    @Test
    void acceptsExampleWithEveryKeyUncommented() throws IOException {
        Path file = InProcessCli.initializeDirectory(directory, "node.invalid");
        Files.writeString(directory.resolve("s3-secret"), "secret\n");
        Configuration configuration =
                Configuration.parse(file, Files.readString(file).replaceAll("#(\\w+:)", "$1"));
        ManagerSettings settings =
                new ServiceConfiguration(configuration, Optional.of("192.0.2.1")).getManagerSettings();
        assertThat(settings.repository().s3().credentials().secretAccessKey()).isEqualTo("secret");
        assertThat(settings.backup().requireAllReplicas()).isTrue();
    }

    @Test
    void documentsEveryKey() throws IOException {
        assertThat(InProcessCli.readManualPage("configuration.md").replace("[]", ""))
                .contains(ConfigKeys.getPaths());
    }
}
