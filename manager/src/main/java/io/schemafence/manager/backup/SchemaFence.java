package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has one node run the barrier and then capture the schema, for snapshots that have ended. Runs on the event loop. */
final class SchemaFence {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** A node's first capture converts every table, which costs more than computing this many epochs in advance. */
    private static final int FIRST_CAPTURE_EPOCH_COUNT = 2;

    private static final int MAX_VALIDATOR_COUNT = 5;

    private final BackupContext context;
    private final SchemaCapturer capturer;
    private final List<NodeSnapshot> snapshots;

    /** Newest epoch first, since such a node has the least to catch up on. */
    private final List<String> endpoints;

    private final Epoch minimumEpoch;
    private final Epoch fillHistoryStart;
    private CompletableFuture<HedgedCapture.Capture> capture = new CompletableFuture<>();
    private Optional<ProvenSchema> provenSchema = Optional.empty();
    private Optional<String> lastFailure = Optional.empty();
    private boolean stopped;

    private SchemaFence(BackupContext context, List<NodeSnapshot> snapshots) {
        this.context = context;
        this.snapshots = snapshots;
        capturer = context.dependencies.capturer();
        endpoints = snapshots.stream()
                .map(snapshot -> new Candidate(
                        snapshot.endpoint(),
                        snapshot.epoch().value()
                                - (capturer.hasAnswered(snapshot.endpoint()) ? 0 : FIRST_CAPTURE_EPOCH_COUNT)))
                .sorted(Comparator.comparingLong(Candidate::rank).reversed())
                .map(Candidate::endpoint)
                .toList();
        minimumEpoch =
                snapshots.stream().map(NodeSnapshot::epoch).reduce(context.parameters.requestEpoch(), Epoch::max);
        fillHistoryStart = RestoreOverlap.computeStartEpoch(context.getRequestEpoch(), snapshots);
    }

    private record Candidate(String endpoint, long rank) {}

    static SchemaFence start(BackupContext context, List<NodeSnapshot> snapshots) {
        SchemaFence fence = new SchemaFence(context, snapshots);
        fence.startCapture();
        return fence;
    }

    Optional<ProvenSchema> getProvenSchema() {
        return provenSchema;
    }

    Optional<String> getLastFailure() {
        return lastFailure;
    }

    /** Ends the retries. No proof follows. */
    void stop() {
        stopped = true;
        capture.cancel(false);
    }

    /** Gives up the proof, and returns the newest metadata that a node can provide without one. */
    Optional<CapturedMetadata> captureWithoutProof() throws InterruptedException {
        stop();
        CompletableFuture<Optional<CapturedMetadata>> metadata = capturer.captureMetadata(
                        context.loop, endpoints, minimumEpoch, context.getRequestEpoch(), fillHistoryStart)
                .thenApply(Optional::of)
                .exceptionally(failure -> Optional.empty());
        context.loop.runUntil(metadata::isDone);
        return metadata.join();
    }

    private void startCapture() {
        if (stopped) {
            return;
        }
        CaptureSchemaRequest request = SchemaCapturer.createRequest(minimumEpoch, context.getRequestEpoch())
                .setRunBarrier(true)
                .build();
        capture = HedgedCapture.captureWithRetries(
                context.loop,
                endpoints,
                fillHistoryStart,
                endpoint -> capturer.captureOnNode(endpoint, request),
                this::recordFailure);
        context.loop.onCompletion(
                capture.thenCompose(this::proveSchema),
                proven -> provenSchema = stopped ? Optional.empty() : Optional.of(proven),
                failure -> {
                    recordFailure(failure);
                    context.loop.schedule(RETRY_DELAY, this::startCapture);
                });
    }

    private CompletableFuture<ProvenSchema> proveSchema(HedgedCapture.Capture captured) {
        BarrierProof.Builder barrier = BarrierProof.newBuilder()
                .setEpoch(captured.metadata().response().getBarrierEpoch());
        for (NodeSnapshot snapshot : snapshots) {
            barrier.addAttemptIds(snapshot.attemptId().value());
            if (snapshot.endpoint().equals(captured.endpoint())) {
                barrier.setCoordinatorHostId(snapshot.stateBefore().getHostId());
            }
        }
        List<String> validators = Stream.concat(Stream.of(captured.endpoint()), endpoints.stream())
                .distinct()
                .limit(MAX_VALIDATOR_COUNT)
                .toList();
        return capturer.validateDefinitions(context.loop, validators, captured.metadata())
                .thenApply(metadata -> new ProvenSchema(barrier.build(), metadata));
    }

    private void recordFailure(Throwable failure) {
        if (!stopped) {
            lastFailure = Optional.of(String.valueOf(failure.getMessage()));
        }
    }
}
