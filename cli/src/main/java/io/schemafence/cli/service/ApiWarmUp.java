package io.schemafence.cli.service;

import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.HttpsTransport;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.manager.api.ApiSettings;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Sends a new manager requests of its own, so that the first backup does not wait for TLS, HTTP and JSON classes to
 * load and compile (journal/cli-start-up.md).
 */
final class ApiWarmUp {
    private static final int HANDSHAKE_COUNT = 10;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private ApiWarmUp() {}

    static void startWarmUp(ApiSettings settings) {
        Thread thread = new Thread(() -> sendRequests(settings), "api-warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    private static void sendRequests(ApiSettings settings) {
        ApiJson.prepareBackupCodecs();
        try {
            String host = settings.listenAddress().equals("0.0.0.0") ? "127.0.0.1" : settings.listenAddress();
            URI url = new URI("https", null, host, settings.port(), null, null, null);
            for (int index = 0; index < HANDSHAKE_COUNT; index++) {
                new HttpsTransport(settings.tls().trustedCertificates())
                        .sendRequest(url, ApiCall.LIVENESS_CHECK, "none", TIMEOUT);
            }
        } catch (IOException | URISyntaxException e) {
            LoggerFactory.getLogger(ApiWarmUp.class).warn("The manager cannot reach its own API: {}", e.toString());
        }
    }
}
