package io.schemafence.manager.restore.node;

import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Polls one node's state, and decides whether a restore should wait for the node. */
final class NodeMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration DOWN_NODE_STATE_TIMEOUT = Duration.ofSeconds(1);
    /** A node that serves clients without its rows returns empty results, so an agent's restart is waited for. */
    private static final Duration LIVE_NODE_GRACE_PERIOD = Duration.ofSeconds(30);

    private static final Duration DOWN_NODE_GRACE_PERIOD = Duration.ofSeconds(5);

    private final Map<Long, CompletableFuture<?>> runningCalls = new TreeMap<>();
    private final EventLoop loop;
    private final Cluster cluster;
    private ClusterMember member;
    private NodeState state = NodeState.getDefaultInstance();
    private @Nullable Duration lastAvailableTime;
    private @Nullable String stateError = "it has not answered yet";
    private @Nullable String callError;
    private long callCount;
    private boolean down;
    private boolean polled;
    private boolean removed;
    private boolean protocolRequired;

    NodeMonitor(EventLoop loop, Cluster cluster, ClusterMember member) {
        this.loop = loop;
        this.cluster = cluster;
        this.member = member;
    }

    ClusterMember getMember() {
        return member;
    }

    /** Takes another node's view of this one. That it is down counts only if that node {@code seesMajority}. */
    void updateMember(ClusterMember newMember, boolean seesMajority) {
        member = newMember;
        down = !member.getAlive() && (down || seesMajority);
    }

    /** Returns the last state in which the node was ready. */
    NodeState getState() {
        return state;
    }

    boolean isPolled() {
        return polled;
    }

    /** Returns whether the node serves its ranges, its agent answers, and the other nodes see it. */
    boolean isAvailable() {
        return isAnswering() && !down;
    }

    boolean isAnswering() {
        return !removed && stateError == null && !isIncompatible();
    }

    /** Returns whether the node is available, or was so within its grace period. */
    boolean isAwaited() {
        Duration gracePeriod = down ? DOWN_NODE_GRACE_PERIOD : LIVE_NODE_GRACE_PERIOD;
        return isAvailable()
                || (!removed
                        && !isIncompatible()
                        && lastAvailableTime != null
                        && !loop.hasElapsed(gracePeriod, lastAvailableTime));
    }

    void requireProtocolVersion() {
        protocolRequired = true;
    }

    private boolean isIncompatible() {
        return protocolRequired && !RestoreProtocol.isSupportedBy(state);
    }

    Optional<String> findError() {
        if (stateError == null && isIncompatible()) {
            return Optional.of("its agent or plugin does not have restore protocol version " + RestoreProtocol.VERSION);
        }
        return Optional.ofNullable(down ? "it is down" : stateError).or(() -> Optional.ofNullable(callError));
    }

    /** Returns the result of {@code call} on the loop's thread. It fails as soon as the node is no longer awaited. */
    <T> CompletableFuture<T> callNode(Function<String, CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long callIndex = callCount++;
        runningCalls.put(callIndex, result);
        loop.onCompletion(
                call.apply(cluster.getEndpoint(member)),
                value -> {
                    runningCalls.remove(callIndex);
                    callError = null;
                    result.complete(value);
                },
                failure -> {
                    runningCalls.remove(callIndex);
                    callError = failure.getMessage();
                    result.completeExceptionally(failure);
                });
        return result;
    }

    CompletableFuture<NodeState> refreshState() {
        return callNode(endpoint -> readState()).thenApply(newState -> {
            state = newState;
            return newState;
        });
    }

    void pollState() {
        loop.onCompletion(
                readState(),
                newState -> {
                    state = newState;
                    finishPoll(null);
                },
                failure -> finishPoll(String.valueOf(failure.getMessage())));
    }

    void markRemoved() {
        removed = true;
        abandonCalls();
    }

    private CompletableFuture<NodeState> readState() {
        return cluster.readNodeState(member, member.getAlive() ? STATE_TIMEOUT : DOWN_NODE_STATE_TIMEOUT)
                .thenApply(Cluster::requireReady);
    }

    private void finishPoll(@Nullable String error) {
        polled = true;
        stateError = error;
        if (isAvailable()) {
            lastAvailableTime = loop.getTime();
        } else if (!isAwaited()) {
            abandonCalls();
        }
        if (!removed) {
            loop.schedule(POLL_INTERVAL, this::pollState);
        }
    }

    private void abandonCalls() {
        List.copyOf(runningCalls.values())
                .forEach(call -> call.completeExceptionally(new AgentException(
                        AgentException.Kind.NO_ANSWER, "node " + member.getAddress() + " is unreachable")));
    }
}
