package io.schemafence.manager.api;

import com.google.common.io.Resources;
import io.javalin.http.HandlerType;
import io.schemafence.manager.Manager;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.manager.metrics.ManagerMetrics;
import io.schemafence.manager.restore.RestoreView;
import io.schemafence.manager.status.SystemStatus;
import io.schemafence.repository.catalog.CatalogState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The state of the system, for people and for Prometheus, and the API's own description. */
final class StatusRoutes {
    private final Manager manager;
    private final ApiSettings settings;
    private final ProgressSource peers;
    private final ManagerMetrics metrics = new ManagerMetrics();

    StatusRoutes(Manager manager, ApiSettings settings, ProgressSource peers) {
        this.peers = peers;
        this.manager = manager;
        this.settings = settings;
    }

    List<Route> getRoutes() {
        return List.of(
                Route.of(HandlerType.GET, "/status", this::readStatus),
                Route.of(HandlerType.GET, "/openapi.yaml", StatusRoutes::readOpenApiDocument),
                new Route(HandlerType.GET, "/metrics", List.of(), this::scrapeMetrics));
    }

    private SystemStatus readStatus(ApiRequest request) throws InterruptedException {
        String token = Authorizer.findToken(request.context()).orElseThrow();
        return manager.getStatusService()
                .getStatus(id -> peers.findRestore(id, Duration.ZERO, token)
                        .filter(restore ->
                                restore.path("status").asText().equals(RestoreView.Status.RUNNING.toString()))
                        .isPresent());
    }

    private static byte[] readOpenApiDocument(ApiRequest request) throws IOException {
        request.context().contentType("application/yaml");
        return Resources.toByteArray(Resources.getResource(StatusRoutes.class, "openapi.yaml"));
    }

    private byte[] scrapeMetrics(ApiRequest request) throws IOException, InterruptedException {
        // Reading the status also refreshes the cached catalog state.
        SystemStatus status = readStatus(request);
        Instant certificateExpiry = CertificateAuthority.readCertificate(
                        settings.tls().certificate())
                .getNotAfter()
                .toInstant();
        request.context().contentType("text/plain; version=0.0.4; charset=utf-8");
        return metrics.scrapeMetrics(
                        status,
                        status.repository().foreign()
                                ? CatalogState.EMPTY
                                : manager.getRepository().getCatalog().getCachedState(),
                        certificateExpiry)
                .getBytes(StandardCharsets.UTF_8);
    }
}
