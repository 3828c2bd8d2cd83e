package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Has one node run the barrier and then capture the schema, for snapshots that have ended. Runs on the event loop. */
final class SchemaFence {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** At 9,000 tables a node's first capture takes 0.8 s, and each epoch that it computes in advance 50 ms. */
    private static final int FIRST_CAPTURE_EPOCH_COUNT = 16;

    private static final int MAX_VALIDATOR_COUNT = 5;

    private final BackupContext context;
    private final SchemaCapturer capturer;
    private final List<NodeSnapshot> snapshots;

    private final List<String> endpoints;

    private final Epoch minimumEpoch;
    private final Epoch fillHistoryStart;
    private final boolean awaitsValidation;
    private CompletableFuture<HedgedCapture.Capture> capture = new CompletableFuture<>();
    private CompletableFuture<CapturedMetadata> validation = new CompletableFuture<>();
    private Optional<ProvenSchema> provenSchema = Optional.empty();
    private Optional<String> lastFailure = Optional.empty();
    private boolean stopped;

    private SchemaFence(BackupContext context, List<NodeSnapshot> snapshots, boolean awaitsValidation) {
        this.awaitsValidation = awaitsValidation;
        this.context = context;
        this.snapshots = snapshots;
        capturer = context.dependencies.capturer();
        endpoints = orderEndpoints(snapshots.stream()
                .map(snapshot ->
                        new Candidate(snapshot.endpoint(), snapshot.epoch(), capturer.hasAnswered(snapshot.endpoint())))
                .toList());
        minimumEpoch =
                snapshots.stream().map(NodeSnapshot::epoch).reduce(context.parameters.requestEpoch(), Epoch::max);
        fillHistoryStart = RestoreOverlap.computeStartEpoch(context.getRequestEpoch(), snapshots);
    }

    record Candidate(String endpoint, Epoch epoch, boolean hasCaptured) {}

    /**
     * Orders the nodes by the expected cost of a capture. The node with the newest epoch is at least second, because the others
     * may have to wait for an entry that they cannot compute in advance.
     */
    static List<String> orderEndpoints(List<Candidate> candidates) {
        List<Candidate> byCost = candidates.stream()
                .sorted(Comparator.comparingLong(candidate -> (candidate.hasCaptured() ? 0 : FIRST_CAPTURE_EPOCH_COUNT)
                        - candidate.epoch().value()))
                .toList();
        Candidate newest = Collections.max(byCost, Comparator.comparing(Candidate::epoch));
        return Stream.concat(Stream.of(byCost.get(0), newest), byCost.stream())
                .map(Candidate::endpoint)
                .distinct()
                .toList();
    }

    /** With {@code awaitsValidation}, the proof waits for the dry run of the changed definitions, whose failure repeats the capture. */
    static SchemaFence start(BackupContext context, List<NodeSnapshot> snapshots, boolean awaitsValidation) {
        SchemaFence fence = new SchemaFence(context, snapshots, awaitsValidation);
        fence.startCapture();
        return fence;
    }

    Optional<ProvenSchema> getProvenSchema() {
        return provenSchema;
    }

    /** Returns the proven metadata with the definitions that a restore could not create, or empty if no node could tell. */
    Optional<CapturedMetadata> awaitValidation() throws InterruptedException {
        return context.awaitResult(validation.thenApply(Optional::of).exceptionally(failure -> Optional.empty()));
    }

    Optional<String> getLastFailure() {
        return lastFailure;
    }

    /** Gives up the proof, and returns the newest metadata that a node can provide without one. */
    Optional<CapturedMetadata> captureWithoutProof() throws InterruptedException {
        stopped = true;
        capture.cancel(false);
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
                .setChangedAfterEpoch(context.getOldestSubstituteEpoch())
                .setOldestSnapshotEpoch(snapshots.stream()
                        .mapToLong(snapshot -> snapshot.stateBefore().getEpoch())
                        .min()
                        .orElseThrow())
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
        validation = capturer.validateDefinitions(context.loop, validators, captured.metadata());
        return (awaitsValidation ? validation : CompletableFuture.completedFuture(captured.metadata()))
                .thenApply(metadata -> new ProvenSchema(barrier.build(), metadata));
    }

    private void recordFailure(Throwable failure) {
        if (!stopped) {
            lastFailure = Optional.of(String.valueOf(failure.getMessage()));
        }
    }
}
