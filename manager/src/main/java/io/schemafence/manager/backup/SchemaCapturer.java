package io.schemafence.manager.backup;

import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Captures the cluster metadata. It keeps the last schema, so that any node can answer with the difference. Thread-safe. */
public final class SchemaCapturer {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

    private final AgentClient agents;
    private final DefinitionValidator validator;
    private final TableCounts counts = new TableCounts();
    private final Set<String> answeredEndpoints = ConcurrentHashMap.newKeySet();
    private volatile Optional<CapturedMetadata> lastMetadata = Optional.empty();

    SchemaCapturer(AgentClient agents) {
        this.agents = agents;
        validator = new DefinitionValidator(agents::validateSchemaChanges);
    }

    /**
     * Captures a metadata at or after {@code minimumEpoch}, without a barrier. Its placement history, from {@code historyStart},
     * or its fill history, from {@code fillHistoryStart}, is incomplete only if no node that was asked has both.
     *
     * @param endpoints in order of preference
     */
    CompletableFuture<CapturedMetadata> captureMetadata(
            EventLoop loop, List<String> endpoints, Epoch minimumEpoch, Epoch historyStart, Epoch fillHistoryStart) {
        CaptureSchemaRequest request = createRequest(minimumEpoch, historyStart).build();
        return HedgedCapture.captureOnce(
                        loop, endpoints, fillHistoryStart, endpoint -> captureOnNode(endpoint, request))
                .thenApply(HedgedCapture.Capture::metadata);
    }

    static CaptureSchemaRequest.Builder createRequest(Epoch minimumEpoch, Epoch historyStart) {
        return CaptureSchemaRequest.newBuilder()
                .setMinimumEpoch(minimumEpoch.value())
                .setOldestSnapshotEpoch(minimumEpoch.value())
                .setTimeoutMillis(CATCH_UP_TIMEOUT.toMillis())
                .setPlacementHistoryFromEpoch(historyStart.value());
    }

    CompletableFuture<CapturedMetadata> captureOnNode(String endpoint, CaptureSchemaRequest request) {
        IndexedSchema known = getLastSchema();
        return agents.captureSchema(
                        endpoint,
                        request.toBuilder()
                                .setKnownBucketDigests(known.getBucketDigests())
                                .build())
                .thenApply(response -> {
                    // A hedged call can have answered meanwhile, with its own instances of the same definitions.
                    IndexedSchema schema = known.applyDifference(response.getSchemaDifference())
                            .shareInstances(getLastSchema());
                    answeredEndpoints.add(endpoint);
                    CapturedMetadata metadata = new CapturedMetadata(
                            schema, response.toBuilder().clearSchemaDifference().build(), Map.of(), counts);
                    lastMetadata = Optional.of(metadata);
                    return metadata;
                });
    }

    /** Returns the result of the last capture, which can be of any age. */
    Optional<CapturedMetadata> findLastMetadata() {
        return lastMetadata;
    }

    private IndexedSchema getLastSchema() {
        return lastMetadata.map(CapturedMetadata::schema).orElse(IndexedSchema.EMPTY);
    }

    /** Returns whether the node has probably converted its schema already. */
    boolean hasAnswered(String endpoint) {
        return answeredEndpoints.contains(endpoint);
    }

    /** Returns {@code metadata} with the definitions that a restore could not create. */
    CompletableFuture<CapturedMetadata> validateDefinitions(
            EventLoop loop, List<String> endpoints, CapturedMetadata metadata) {
        return validator.findRejections(loop, endpoints, metadata.schema()).thenApply(metadata::withRejections);
    }
}
