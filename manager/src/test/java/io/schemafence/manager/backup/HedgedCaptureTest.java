package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.PlacementHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The name of each endpoint tells how it answers. Times are virtual. */
class HedgedCaptureTest {
    private final EventLoop loop = new EventLoop(new VirtualTaskQueue());
    private final List<String> calledEndpoints = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();

    @Test
    void nodeThatHasCapturedBeforeIsPreferredUnlessItIsFarBehind() {
        assertThat(SchemaFence.orderEndpoints(List.of(
                        new SchemaFence.Candidate("far behind", new Epoch(50), true),
                        new SchemaFence.Candidate("first capture", new Epoch(99), false),
                        new SchemaFence.Candidate("behind", new Epoch(95), true),
                        new SchemaFence.Candidate("newest", new Epoch(100), false),
                        new SchemaFence.Candidate("cheapest", new Epoch(98), true))))
                .containsExactly("cheapest", "newest", "behind", "first capture", "far behind");
    }

    @Test
    void pausedNodeCostsOneHedgeDelay() throws InterruptedException {
        assertThat(awaitEndpoint("paused", "healthy1", "healthy2")).isEqualTo("healthy1");
        assertThat(loop.getTime()).isEqualTo(Duration.ofMillis(100));
        assertThat(calledEndpoints).containsExactly("paused", "healthy1");
    }

    @Test
    void failureOrIncompleteHistoryLeadsToTheNextNodeAtOnce() throws InterruptedException {
        assertThat(awaitEndpoint("failing", "restarted", "healthy")).isEqualTo("healthy");
        assertThat(loop.getTime()).isZero();
    }

    @Test
    void incompleteHistoryIsAcceptedOnceFiveNodesHaveNoOther() throws InterruptedException {
        assertThat(awaitEndpoint("failing", "restarted1", "restarted2", "restarted3", "restarted4", "healthy"))
                .isEqualTo("restarted1");
    }

    @Test
    void atMostFourCallsArePending() throws InterruptedException {
        CompletableFuture<HedgedCapture.Capture> capture =
                startCapture("paused1", "paused2", "paused3", "paused4", "paused5");
        loop.runUntil(() -> loop.hasElapsed(Duration.ofSeconds(10), Duration.ZERO));

        assertThat(capture).isNotDone();
        assertThat(calledEndpoints).hasSize(4);
    }

    @Test
    void retriesContinueBesideAPausedNodeUntilTheyAreCancelled() throws InterruptedException {
        CompletableFuture<HedgedCapture.Capture> capture = startCapture("paused", "failing");
        loop.runUntil(() -> failures.size() == 10);
        capture.cancel(false);
        loop.runUntil(() -> loop.hasElapsed(Duration.ofMinutes(1), Duration.ZERO));

        assertThat(calledEndpoints).hasSize(11).containsOnlyOnce("paused");
    }

    @Test
    void singleCaptureFailsOnceEachNodeHasFailed() throws InterruptedException {
        CompletableFuture<HedgedCapture.Capture> capture =
                HedgedCapture.captureOnce(loop, List.of("failing1", "failing2"), new Epoch(0), this::callNode);
        loop.runUntil(capture::isDone);

        assertThat(capture).isCompletedExceptionally();
        assertThat(calledEndpoints).containsExactly("failing1", "failing2");
    }

    private String awaitEndpoint(String... endpoints) throws InterruptedException {
        CompletableFuture<HedgedCapture.Capture> capture = startCapture(endpoints);
        loop.runUntil(capture::isDone);
        return capture.join().endpoint();
    }

    private CompletableFuture<HedgedCapture.Capture> startCapture(String... endpoints) {
        return HedgedCapture.captureWithRetries(loop, List.of(endpoints), new Epoch(0), this::callNode, failures::add);
    }

    private CompletableFuture<CapturedMetadata> callNode(String endpoint) {
        calledEndpoints.add(endpoint);
        if (endpoint.startsWith("paused")) {
            return new CompletableFuture<>();
        } else if (endpoint.startsWith("failing")) {
            return CompletableFuture.failedFuture(new IllegalStateException("No CMS quorum"));
        }
        return CompletableFuture.completedFuture(new CapturedMetadata(
                ClusterSchema.getDefaultInstance(),
                CaptureSchemaResponse.newBuilder()
                        .setPlacementHistory(PlacementHistory.newBuilder().setComplete(endpoint.startsWith("healthy")))
                        .build()));
    }
}
