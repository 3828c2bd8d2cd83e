package io.schemafence.manager.backup;

import io.schemafence.protocol.format.BarrierProof;
import io.schemafence.protocol.id.Epoch;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the barrier and then captures the schema, for snapshots that have ended. Tries start through one node after
 * another at growing intervals, without waiting for the previous one, since their coordinator may be
 * paused or cut off. Runs on the event loop.
 */
final class SchemaFence {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
    /** Bounds the load on a CMS that is slow rather than down. */
    private static final int MAX_PENDING_READ_COUNT = 4;

    private final BackupContext context;
    /** Newest epoch first, since such a node need not catch up. */
    private final List<NodeSnapshot> snapshots;

    private Optional<ProvenSchema> provenSchema = Optional.empty();
    private Optional<String> lastFailure = Optional.empty();
    private int pendingReadCount;
    private boolean capturing;
    private boolean stopped;

    private SchemaFence(BackupContext context, List<NodeSnapshot> snapshots) {
        this.context = context;
        this.snapshots = snapshots.stream()
                .sorted(Comparator.comparing(NodeSnapshot::epoch).reversed())
                .toList();
    }

    static SchemaFence start(BackupContext context, List<NodeSnapshot> snapshots) {
        SchemaFence fence = new SchemaFence(context, snapshots);
        fence.tryBarrier(0, FIRST_RETRY_DELAY);
        return fence;
    }

    Optional<ProvenSchema> getProvenSchema() {
        return provenSchema;
    }

    Optional<String> getLastFailure() {
        return lastFailure;
    }

    /** Gives up the proof, and returns the newest metadata that a node can provide without one. */
    Optional<CapturedMetadata> captureWithoutProof() throws InterruptedException {
        stopped = true;
        CompletableFuture<Optional<CapturedMetadata>> capture =
                captureMetadata(new Epoch(0)).thenApply(Optional::of).exceptionally(failure -> Optional.empty());
        context.loop.runUntil(capture::isDone);
        return capture.join();
    }

    private void tryBarrier(int tryIndex, Duration retryDelay) {
        if (stopped || provenSchema.isPresent()) {
            return;
        }
        context.loop.schedule(
                retryDelay,
                () -> tryBarrier(tryIndex + 1, Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY))));
        if (!capturing && pendingReadCount < MAX_PENDING_READ_COUNT) {
            pendingReadCount++;
            NodeSnapshot coordinator = snapshots.get(tryIndex % snapshots.size());
            context.loop.onCompletion(
                    context.dependencies.agents().readBarrier(coordinator.endpoint()),
                    result -> {
                        pendingReadCount--;
                        captureAfterBarrier(coordinator, new Epoch(result.getEpoch()));
                    },
                    failure -> {
                        pendingReadCount--;
                        recordFailure(failure);
                    });
        }
    }

    private void captureAfterBarrier(NodeSnapshot coordinator, Epoch barrierEpoch) {
        if (stopped || capturing) {
            return;
        }
        capturing = true;
        BarrierProof barrier = BarrierProof.newBuilder()
                .setEpoch(barrierEpoch.value())
                .setCoordinatorHostId(coordinator.stateBefore().getHostId())
                .addAllAttemptIds(snapshots.stream()
                        .map(snapshot -> snapshot.attemptId().value())
                        .toList())
                .build();
        context.loop.onCompletion(
                captureMetadata(barrierEpoch)
                        .thenCompose(metadata -> context.dependencies
                                .capturer()
                                .validateDefinitions(context.loop, listEndpoints(), metadata))
                        .thenApply(metadata -> new ProvenSchema(barrier, metadata)),
                proven -> provenSchema = stopped ? Optional.empty() : Optional.of(proven),
                failure -> {
                    capturing = false;
                    recordFailure(failure);
                });
    }

    private CompletableFuture<CapturedMetadata> captureMetadata(Epoch barrierEpoch) {
        Epoch minimumEpoch = barrierEpoch.max(snapshots.get(0).epoch()).max(context.parameters.requestEpoch());
        return context.dependencies
                .capturer()
                .captureMetadata(
                        context.loop,
                        listEndpoints(),
                        minimumEpoch,
                        Collections.min(List.of(context.getRequestEpoch(), minimumEpoch)),
                        RestoreOverlap.computeStartEpoch(context.getRequestEpoch(), snapshots));
    }

    private List<String> listEndpoints() {
        return snapshots.stream().map(NodeSnapshot::endpoint).toList();
    }

    private void recordFailure(Throwable failure) {
        lastFailure = Optional.of(String.valueOf(failure.getMessage()));
    }
}
