package io.schemafence.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.cli.InProcessCli;
import io.schemafence.testkit.cluster.ConfigFile;
import io.schemafence.testkit.process.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferencedFilesTest {
    @TempDir
    Path directory;

    @BeforeEach
    void createConfiguration() {
        InProcessCli.runCli(
                        "init",
                        "--directory",
                        directory,
                        "--repository",
                        directory.resolve("repository"),
                        "--seed-agent",
                        "node.invalid",
                        "--manager",
                        "127.0.0.1",
                        "--cassandra-config",
                        directory.resolve("cassandra.yaml"),
                        "--encrypt")
                .requireSuccess();
        new ConfigFile(directory.resolve("schemafence.yaml")).putValues(Map.of("manager.name", "test"));
        checkConfiguration().requireSuccess();
    }

    @ParameterizedTest
    @CsvSource({
        "encryption-key.json, repository.encryption_key_file",
        "tls/ca.pem, tls.directory",
        "tls/agent-key.pem, tls.directory",
        "tls/manager-key.pem, tls.directory",
        "tls/manager.pem, tls.directory",
        "tokens, manager.tokens_file"
    })
    void configCheckNamesKeyOfInvalidOrMissingFile(String fileName, String key) throws IOException {
        Files.writeString(directory.resolve(fileName), "invalid");
        assertCheckFails(key);

        Files.delete(directory.resolve(fileName));
        assertCheckFails(key);
    }

    @Test
    void configCheckLoadsCaFileOfStore() throws IOException {
        new ConfigFile(directory.resolve("schemafence.yaml")).putValues(Map.of("repository.s3.ca_file", "s3-ca.pem"));
        assertCheckFails("repository.s3.ca_file");

        Files.writeString(directory.resolve("s3-ca.pem"), "invalid");
        assertCheckFails("repository.s3.ca_file");

        Files.writeString(directory.resolve("s3-ca.pem"), Files.readString(directory.resolve("tls/ca.pem")));
        assertThat(checkConfiguration().exitCode()).isZero();
    }

    @Test
    void nodeNeedsItsCassandraYamlAndNoFileOfManagers() throws IOException {
        for (String name :
                List.of("tls/manager.pem", "tls/manager-key.pem", "tls/ca-key.pem", "tokens", "admin.token")) {
            Files.delete(directory.resolve(name));
        }
        assertCheckFails("cassandra_config");

        Files.writeString(directory.resolve("cassandra.yaml"), "listen_address: 127.0.0.1");
        assertThat(checkConfiguration().exitCode()).isZero();
    }

    private void assertCheckFails(String key) {
        CommandResult result = checkConfiguration();
        assertThat(result.stderr()).contains(key);
        assertThat(result.exitCode()).isEqualTo(2);
    }

    private CommandResult checkConfiguration() {
        return InProcessCli.runCli("config", "check", "--config", directory.resolve("schemafence.yaml"));
    }
}
