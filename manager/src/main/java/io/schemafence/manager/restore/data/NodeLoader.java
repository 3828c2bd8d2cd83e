package io.schemafence.manager.restore.data;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.AwaitRestoreRequest.Milestone;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreGrpc.NodeRestoreBlockingStub;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls one agent, and repeats the earlier calls when that agent or its node has restarted. */
final class NodeLoader {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoader.class);
    private static final String PLAN_COMPRESSION = "gzip";
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration END_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration END_RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    /** Long enough for the restart of a node with thousands of tables. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(15);

    /** This long without a failure ends an outage. */
    private static final Duration RECOVERY_PERIOD = Duration.ofMinutes(5);

    private static final Set<Status.Code> TRANSIENT_CODES = Set.of(
            Status.Code.UNAVAILABLE,
            Status.Code.DEADLINE_EXCEEDED,
            Status.Code.NOT_FOUND,
            Status.Code.CANCELLED,
            Status.Code.UNKNOWN);

    private final TargetNode node;
    private final StagingPlan plan;
    private final RequestBudget budget;
    private final List<ImportTablesRequest> releases = new ArrayList<>();
    private final AtomicBoolean refreshing = new AtomicBoolean();
    private Instant outageStart = Instant.EPOCH;
    private Instant lastFailure = Instant.EPOCH;
    private boolean planSent;
    private int sentReleaseCount;
    private volatile NodeRestoreProgress progress = NodeRestoreProgress.getDefaultInstance();

    NodeLoader(TargetNode node, StagingPlan clusterPlan, RequestBudget budget) {
        this.budget = budget;
        this.node = node;
        this.plan = node.onlySource()
                .map(source -> clusterPlan.toBuilder()
                        .setOnlySourceHostId(source.toBytes())
                        .build())
                .orElse(clusterPlan);
    }

    HostId getHostId() {
        return node.hostId();
    }

    /** Returns the last report at once, and asks for a new one unless a request is already under way. */
    NodeRestoreProgress getProgress() {
        if (refreshing.compareAndSet(false, true)) {
            AwaitRestoreRequest request = AwaitRestoreRequest.newBuilder()
                    .setRestoreId(plan.getRestoreId())
                    .setMilestone(Milestone.STAGED)
                    .build();
            Futures.transform(
                            NodeRestoreGrpc.newFutureStub(node.channels().get())
                                    .withDeadlineAfter(CALL_TIMEOUT)
                                    .awaitRestore(request),
                            this::updateProgress,
                            Runnable::run)
                    .addListener(() -> refreshing.set(false), Runnable::run);
        }

        return progress;
    }

    /** Reports can arrive out of order, and the last one counts every imported table. */
    private synchronized NodeRestoreProgress updateProgress(NodeRestoreProgress report) {
        if (report.getImportedTableCount() >= progress.getImportedTableCount()) {
            progress = report;
        }
        return report;
    }

    RestoreEstimate estimateSize() throws InterruptedException {
        try {
            return budget.sendRequest(
                    plan,
                    request -> createStub().withCompression(PLAN_COMPRESSION).estimateRestore(request));
        } catch (StatusRuntimeException e) {
            throw new DataLoadException(node, String.valueOf(e.getMessage()));
        }
    }

    void startStaging() throws InterruptedException {
        callWithRetries(() -> true);
    }

    void releaseTables(ImportTablesRequest release) throws InterruptedException {
        releases.add(release);
        startStaging();
    }

    void awaitMilestone(Milestone milestone) throws InterruptedException {
        AwaitRestoreRequest request = AwaitRestoreRequest.newBuilder()
                .setRestoreId(plan.getRestoreId())
                .setMilestone(milestone)
                .setTimeoutMillis(POLL_TIMEOUT.toMillis())
                .setReleasedTableCount((int) releases.stream()
                        .flatMap(release -> release.getTablesList().stream())
                        .distinct()
                        .count())
                .build();
        boolean reached = false;
        while (!reached) {
            reached = callWithRetries(() -> pollMilestone(request));
        }
    }

    /** Returns a future that completes after the first attempt. */
    CompletableFuture<Void> endRestore() {
        CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
        Thread thread = new Thread(
                () -> {
                    long deadline = System.nanoTime() + OUTAGE_TIMEOUT.toNanos();
                    try {
                        while (!tryEndRestore()) {
                            firstAttempt.complete(null);
                            if (System.nanoTime() - deadline > 0) {
                                LOG.warn(
                                        "Node {} has not deleted the staging directory of {}",
                                        node.address(),
                                        plan.getRestoreId());
                                return;
                            }
                            Uninterruptibles.sleepUninterruptibly(END_RETRY_DELAY);
                        }
                    } finally {
                        firstAttempt.complete(null);
                    }
                },
                "restore-end-" + node.address());
        thread.setDaemon(true);
        thread.start();
        return firstAttempt;
    }

    private boolean tryEndRestore() {
        try {
            createStub()
                    .withDeadlineAfter(END_TIMEOUT)
                    .endRestore(EndRestoreRequest.newBuilder()
                            .setRestoreId(plan.getRestoreId())
                            .build());
            return true;
        } catch (StatusRuntimeException e) {
            LOG.debug("Cannot end {} on node {}", plan.getRestoreId(), node.address(), e);
            return false;
        }
    }

    private boolean pollMilestone(AwaitRestoreRequest request) {
        NodeRestoreProgress reply = updateProgress(createStub().awaitRestore(request));
        if (reply.getRetryable()) {
            throw Status.UNAVAILABLE.withDescription(reply.getFailure()).asRuntimeException();
        }
        if (!reply.getFailure().isEmpty()) {
            throw new DataLoadException(node, reply.getFailure());
        }
        return reply.getMilestoneReached();
    }

    private boolean callWithRetries(BooleanSupplier call) throws InterruptedException {
        while (true) {
            try {
                sendPendingRequests();
                return call.getAsBoolean();
            } catch (StatusRuntimeException e) {
                if (!TRANSIENT_CODES.contains(e.getStatus().getCode())
                        || extendOutage().compareTo(OUTAGE_TIMEOUT) > 0) {
                    throw new DataLoadException(node, String.valueOf(e.getMessage()));
                }
                if (planSent) {
                    LOG.warn("Resuming {} on node {} after: {}", plan.getRestoreId(), node.address(), e.getMessage());
                }
                planSent = false;
                sentReleaseCount = 0;
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        }
    }

    /** Records a failure, and returns for how long they have recurred. Polls succeed between the failures of a store. */
    private Duration extendOutage() {
        Instant now = Instant.now();
        if (lastFailure.plus(RECOVERY_PERIOD).isBefore(now)) {
            outageStart = now;
        }
        lastFailure = now;
        return Duration.between(outageStart, now);
    }

    private void sendPendingRequests() throws InterruptedException {
        if (!planSent) {
            budget.sendRequest(
                    plan,
                    request -> createStub().withCompression(PLAN_COMPRESSION).stageTables(request));
            planSent = true;
        }
        for (; sentReleaseCount < releases.size(); sentReleaseCount++) {
            budget.sendRequest(
                    releases.get(sentReleaseCount), request -> createStub().importTables(request));
        }
    }

    private NodeRestoreBlockingStub createStub() {
        return NodeRestoreGrpc.newBlockingStub(node.channels().get()).withDeadlineAfter(CALL_TIMEOUT);
    }
}
