package io.schemafence.manager.restore.data;

import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one agent stage and import one assignment of ranges. After a failure that is not permanent, it repeats the calls
 * from the plan on, and the agent resumes from its staging directory.
 */
final class NodeLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeLoader.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    /** For how long the failures of a reachable node may recur. */
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(15);
    /** This long without a failure ends an outage. Polls succeed between the failures of a store. */
    private static final Duration RECOVERY_PERIOD = Duration.ofMinutes(5);

    /** Limits the failures that are no outage. */
    private static final int MAX_FAILURE_COUNT = 20;

    /** One series of calls, which ends at its first failure. */
    private static final class Attempt {
        boolean planAccepted;
        int acceptedImportCount;
        boolean sending;
        boolean polling;
        boolean staged;
        Duration nextPollTime = Duration.ZERO;
    }

    private final LoadContext context;
    private final EventLoop loop;
    private final RestoreAgentClient agents;
    private final HostId hostId;
    private final NodeState node;
    private final RangeAssignment assignment;
    private final String assignmentId;
    private Attempt attempt = new Attempt();
    private Duration outageStartTime = Duration.ZERO;
    private @Nullable Duration lastFailureTime;
    private String lastFailure = "";
    private int failureCount;
    private boolean ended;

    NodeLoader(LoadContext context, HostId hostId, RangeAssignment assignment) {
        this.context = context;
        this.hostId = hostId;
        this.assignment = assignment;
        assignmentId = assignment.computeId();
        loop = context.nodes().getLoop();
        agents = context.nodes().getAgents();
        node = context.nodes().getState(hostId);
    }

    boolean isStaged(RangeAssignment missing) {
        return attempt.staged && assignment.encloses(missing);
    }

    /**
     * Returns whether the node needs a new loader for {@code missing}. Once imports are permitted, an assignment that has
     * become too small is finished first, so that its download is not wasted.
     */
    boolean isObsolete(RangeAssignment missing) {
        return ended
                || !node.getNodeFingerprint()
                        .equals(context.nodes().getState(hostId).getNodeFingerprint())
                || (context.imports().isEmpty() && !assignment.encloses(missing));
    }

    Optional<String> findRecentFailure() {
        return Optional.ofNullable(lastFailureTime)
                .filter(time -> !loop.hasElapsed(RECOVERY_PERIOD, time))
                .map(time -> lastFailure);
    }

    /** Ignores the answers that are still to come. */
    void stopLoading() {
        ended = true;
    }

    /** Starts the calls that are due. */
    void sendDueCalls() {
        if (ended || (lastFailureTime != null && !loop.hasElapsed(RETRY_DELAY, lastFailureTime))) {
            return;
        }
        if (!attempt.sending) {
            sendNextRequest();
        }
        boolean awaitsImport = context.isEveryImportPermitted();
        if (!attempt.sending
                && !attempt.polling
                && (awaitsImport || loop.getTime().compareTo(attempt.nextPollTime) >= 0)) {
            pollProgress(awaitsImport);
        }
    }

    private void sendNextRequest() {
        if (!attempt.planAccepted) {
            attempt.sending = true;
            handleAnswer(context.sendPlan(hostId, assignment, agents::stageTables), accepted -> {
                attempt.planAccepted = true;
                attempt.sending = false;
            });
        } else if (attempt.acceptedImportCount < context.imports().size()) {
            attempt.sending = true;
            ImportTablesRequest request = context.imports().get(attempt.acceptedImportCount);
            handleAnswer(
                    context.budget()
                            .sendRequest(
                                    request.getSerializedSize(),
                                    () -> context.nodes()
                                            .callNode(hostId, endpoint -> agents.importTables(endpoint, request))),
                    accepted -> {
                        attempt.acceptedImportCount++;
                        attempt.sending = false;
                    });
        }
    }

    private void pollProgress(boolean awaitsImport) {
        attempt.polling = true;
        attempt.nextPollTime = loop.getTime().plus(POLL_TIMEOUT);
        AwaitRestoreRequest request = AwaitRestoreRequest.newBuilder()
                .setRestoreId(context.requests().getRestoreId().value())
                .setAssignmentId(assignmentId)
                .setMilestone(
                        awaitsImport ? AwaitRestoreRequest.Milestone.IMPORTED : AwaitRestoreRequest.Milestone.STAGED)
                .setReleasedTableCount(awaitsImport ? context.countPermittedTables() : 0)
                .setTimeoutMillis(POLL_TIMEOUT.toMillis())
                .setMaxBytesPerSecond(context.rateLimit().getAsLong())
                .build();
        handleAnswer(context.nodes().callNode(hostId, endpoint -> agents.awaitRestore(endpoint, request)), progress -> {
            attempt.polling = false;
            context.report().addReport(hostId, progress);
            if (!progress.getFailure().isEmpty()
                    && !progress.getImportRejectionsMap().containsValue(progress.getFailure())) {
                handleFailure(new AgentException(
                        progress.getRetryable() ? AgentException.Kind.NODE_UNAVAILABLE : AgentException.Kind.REFUSED,
                        progress.getFailure()));
            } else if (progress.getMilestoneReached() && awaitsImport) {
                context.filled().markFilled(hostId, node.getNodeFingerprint(), assignment);
                context.report().addImport();
                ended = true;
            } else {
                attempt.staged = progress.getMilestoneReached();
            }
        });
    }

    private <T> void handleAnswer(CompletableFuture<T> call, Consumer<T> onSuccess) {
        Attempt caller = attempt;
        loop.onCompletion(
                call,
                answer -> {
                    if (!ended && attempt.equals(caller)) {
                        onSuccess.accept(answer);
                        sendDueCalls();
                    }
                },
                failure -> {
                    if (!ended && attempt.equals(caller)) {
                        handleFailure(failure);
                    }
                });
    }

    private void handleFailure(Throwable failure) {
        if (lastFailureTime == null || loop.hasElapsed(RECOVERY_PERIOD, lastFailureTime)) {
            outageStartTime = loop.getTime();
        }
        lastFailureTime = loop.getTime();
        lastFailure = "Node " + node.getAddress() + ": " + failure.getMessage();
        if (!(failure instanceof AgentException e)
                || e.getKind().isPermanent()
                || (!e.getKind().isOutage() && ++failureCount > MAX_FAILURE_COUNT)
                || loop.hasElapsed(OUTAGE_TIMEOUT, outageStartTime)) {
            throw new AgentException(AgentException.Kind.REFUSED, lastFailure, failure);
        }
        if (attempt.planAccepted) {
            LOGGER.warn(
                    "Resuming {} on node {} after: {}",
                    context.requests().getRestoreId(),
                    node.getAddress(),
                    failure.getMessage());
        }
        attempt = new Attempt();
    }
}
