package io.schemafence.cli.service;

import io.schemafence.cli.client.HttpsTransport;
import io.schemafence.cli.config.ServiceConfiguration;
import io.schemafence.manager.Manager;
import io.schemafence.manager.api.ApiServer;
import io.schemafence.manager.api.ApiSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;

@Command(name = "manager", description = "Run a manager in the foreground.")
final class ManagerCommand extends ServiceCommand {
    @Override
    List<AutoCloseable> startService(ServiceConfiguration configuration) throws IOException {
        ApiSettings apiSettings = configuration.getApiSettings();
        checkPortIsFree(apiSettings);
        Manager manager = Manager.start(configuration.getManagerSettings());
        try {
            ApiServer server = ApiServer.start(
                    manager,
                    apiSettings,
                    new PeerProgress(
                            getConfiguration().getManagerUrls(),
                            new HttpsTransport(apiSettings.tls().trustedCertificates())));
            LoggerFactory.getLogger(ManagerCommand.class)
                    .info("Listening on https://{}:{}", apiSettings.listenAddress(), server.getPort());
            ApiWarmUp.startWarmUp(apiSettings);
            return List.of(server, manager);
        } catch (IOException | RuntimeException e) {
            manager.close();
            throw e;
        }
    }

    /** A second manager with the same name would take over the first one's operations before it failed to listen. */
    private static void checkPortIsFree(ApiSettings settings) throws IOException {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(settings.listenAddress(), settings.port()));
        } catch (IOException e) {
            throw new IOException(
                    "Cannot listen on " + settings.listenAddress() + ":" + settings.port() + ": " + e.getMessage(), e);
        }
    }
}
