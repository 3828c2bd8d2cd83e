package io.schemafence.manager.backup;

import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Captures the cluster metadata. It keeps the last capture, so that the same node can answer with a delta. */
public final class SchemaCapturer {
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_NODE_COUNT = 5;

    private record Capture(String endpoint, CapturedMetadata metadata) {}

    private final AgentClient agents;
    private final DefinitionValidator validator;
    private volatile Capture lastCapture = new Capture("", CapturedMetadata.createUnknown(List.of()));

    SchemaCapturer(AgentClient agents) {
        this.agents = agents;
        validator = new DefinitionValidator(agents);
    }

    /**
     * Captures a metadata at or after {@code minimumEpoch}. Its placement history, from {@code historyStart}, or
     * its fill history, from {@code fillHistoryStart}, is incomplete only if no node that was asked has both.
     *
     * @param endpoints in order of preference, after the node of the last capture
     */
    CompletableFuture<CapturedMetadata> captureMetadata(
            EventLoop loop, List<String> endpoints, Epoch minimumEpoch, Epoch historyStart, Epoch fillHistoryStart) {
        Capture known = lastCapture;
        CaptureSchemaRequest request = CaptureSchemaRequest.newBuilder()
                .setMinimumEpoch(minimumEpoch.value())
                .setTimeoutMillis(CATCH_UP_TIMEOUT.toMillis())
                .setPlacementHistoryFromEpoch(historyStart.value())
                .setKnownCaptureId(known.metadata().response().getCaptureId())
                .build();
        List<String> targets = selectTargets(endpoints, known);
        CompletableFuture<Capture> withoutHistory = new CompletableFuture<>();
        return HedgedCall.start(
                        loop,
                        targets,
                        HEDGE_DELAY,
                        endpoint -> agents.captureSchema(endpoint, request).thenApply(response -> {
                            Capture capture = new Capture(
                                    endpoint, resolveDelta(known.metadata().schema(), response));
                            if (!response.getPlacementHistory().getComplete()
                                    || !capture.metadata().hasFillHistory(fillHistoryStart)) {
                                withoutHistory.complete(capture);
                                throw new AgentException(
                                        AgentException.Kind.FAILED,
                                        "node " + endpoint + " has an incomplete placement or fill history");
                            }
                            return capture;
                        }))
                .exceptionallyCompose(
                        failure -> withoutHistory.isDone() ? withoutHistory : CompletableFuture.failedFuture(failure))
                .thenApply(capture -> {
                    lastCapture = capture;
                    return capture.metadata();
                });
    }

    /** Returns {@code metadata} with the definitions that a restore could not create. */
    CompletableFuture<CapturedMetadata> validateDefinitions(
            EventLoop loop, List<String> endpoints, CapturedMetadata metadata) {
        return validator
                .findRejections(loop, selectTargets(endpoints, lastCapture), metadata.schema())
                .thenApply(rejections -> new CapturedMetadata(metadata.schema(), metadata.response(), rejections));
    }

    private static List<String> selectTargets(List<String> endpoints, Capture known) {
        return endpoints.stream()
                .sorted(Comparator.comparing(endpoint -> !endpoint.equals(known.endpoint())))
                .limit(MAX_NODE_COUNT)
                .toList();
    }

    private static CapturedMetadata resolveDelta(ClusterSchema knownSchema, CaptureSchemaResponse response) {
        SchemaLayer layer = response.getSchemaLayer();
        return new CapturedMetadata(
                response.getIsDelta() ? SchemaLayers.applyDelta(knownSchema, layer) : layer.getSchema(), response);
    }
}
