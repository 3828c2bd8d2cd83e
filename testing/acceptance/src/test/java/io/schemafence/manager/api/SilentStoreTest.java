package io.schemafence.manager.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.acceptance.operations.RestClient;
import io.schemafence.cli.InProcessCli;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.manager.Manager;
import io.schemafence.manager.settings.ManagerSettings;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.store.s3.S3Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a real manager whose store accepts connections and never answers, and whose only agent is down. */
class SilentStoreTest {
    @TempDir
    Path directory;

    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void monitoringReportsTheStoreAndLeavesTheCmsUnknown() throws IOException {
        InetAddress loopback = InetAddress.getByName("127.0.0.1");
        try (ServerSocket silentStore = new ServerSocket(0, 1_000, loopback);
                Socket refusingAgent = new Socket()) {
            refusingAgent.bind(new InetSocketAddress(loopback, 0));
            Path configFile = InProcessCli.initializeDirectory(directory, "127.0.0.1:" + refusingAgent.getLocalPort());
            Configuration configuration = Configuration.load(configFile);
            ManagerSettings defaults = new ServiceConfiguration(configuration, Optional.empty()).getManagerSettings();
            RepositorySettings repository = new RepositorySettings(
                    URI.create("s3://bucket/repository"),
                    S3Settings.forEndpoint(
                            URI.create("http://127.0.0.1:" + silentStore.getLocalPort()), "test", "secret"),
                    null);
            ApiSettings api = new ApiSettings("127.0.0.1", 0, defaults.agents().tls(), configuration.getTokensFile());
            try (Manager manager = Manager.start(new ManagerSettings(
                            "test", repository, defaults.agents(), defaults.backup(), List.of(), null, null));
                    ApiServer server = ApiServer.start(manager, api, (id, token) -> Optional.empty())) {
                RestClient client = RestClient.create(configFile, "https://127.0.0.1:" + server.getPort());
                CompletableFuture<String> status = CompletableFuture.supplyAsync(
                        () -> client.sendGet("/api/v1/status").body());

                assertThat(client.sendGet("/health/ready").statusCode()).isEqualTo(503);
                assertThat(client.sendGet("/metrics").body())
                        .contains(
                                "schemafence_repository_reachable 0",
                                "schemafence_problems{code=\"repository_unusable\"} 1",
                                "schemafence_problems{code=\"cluster_unreachable\"} 1")
                        .doesNotContain("schemafence_cms_");
                assertThat(status.join()).contains("The store did not answer within");
            }
        }
    }
}
