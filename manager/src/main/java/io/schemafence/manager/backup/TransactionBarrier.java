package io.schemafence.manager.backup;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.FinishTransactionsRequest;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TransactionUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes every acknowledged transaction as good as a write at QUORUM before the snapshots that the backup keeps. Accord,
 * and Paxos with a commit below QUORUM, acknowledge a transaction before replicas have applied it.
 *
 * <p>A node has a quorum apply its transactions, which need not include the node itself. So all snapshots must start
 * after the last node's answer. Runs on the event loop.
 */
final class TransactionBarrier {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionBarrier.class);
    private static final int MIN_TIMEOUT_SECONDS = 30;
    private static final int MAX_TIMEOUT_SECONDS = 300;
    private static final int SECONDS_PER_ACCORD_TABLE = 3;

    /** After this, the snapshots and uploads start, and the snapshots are repeated later. */
    private static final Duration MAX_INITIAL_WAIT = Duration.ofSeconds(1);

    private static final int MAX_CALL_COUNT = 3;

    private static final class NodeCall {
        int callCount;
        boolean pending;
        Optional<FinishTransactionsResponse> answer = Optional.empty();

        /** A restarted node applies its Accord journal again, so the earlier process's answer is void. */
        Optional<FinishTransactionsResponse> findAnswer(NodeState state) {
            return answer.filter(response -> response.getProcessStartMillis() == state.getProcessStartMillis());
        }
    }

    private final BackupContext context;
    private final Map<HostId, NodeCall> calls = new TreeMap<>();
    private final Set<NodeCall> lateCalls = new HashSet<>();

    TransactionBarrier(BackupContext context) {
        this.context = context;
    }

    /** Tries to pass the barrier before the first snapshots, if the node that listed {@code members} uses transactions. */
    void startBarrier(List<ClusterMember> members) throws InterruptedException {
        Optional<TransactionUse> use = members.stream()
                .filter(ClusterMember::hasTransactionUse)
                .map(ClusterMember::getTransactionUse)
                .findAny();
        if (use.isEmpty()) {
            return;
        }
        members.stream()
                .filter(member -> member.getAlive() && ClusterView.mayHoldData(member))
                .forEach(member -> callNode(
                        getCall(member.getHostId()),
                        context.dependencies.cluster().getEndpoint(member),
                        use.get()));
        Duration startTime = context.loop.getTime();
        context.loop.runUntil(() -> calls.values().stream().noneMatch(call -> call.pending)
                || context.loop.hasElapsed(MAX_INITIAL_WAIT, startTime));
        lateCalls.clear();
    }

    /**
     * Waits for the nodes of {@code snapshots}, and returns the snapshots of those whose calls have ended. Once there is one,
     * it does not wait for those that {@code isSkipped} accepts.
     */
    List<NodeSnapshot> awaitNodes(List<NodeSnapshot> snapshots, Predicate<NodeSnapshot> isSkipped)
            throws InterruptedException {
        List<NodeSnapshot> pending = new ArrayList<>(snapshots);
        context.loop.runUntil(() -> {
            pending.removeIf(snapshot -> !snapshot.stateBefore().hasTransactionUse() || pollNode(snapshot));
            return pending.size() < snapshots.size() && pending.stream().allMatch(isSkipped);
        });
        return snapshots.stream()
                .filter(snapshot -> !pending.contains(snapshot))
                .toList();
    }

    /**
     * Returns whether the result of {@link #awaitNodes} started after its nodes' answers. If not, the caller must repeat all
     * snapshots at once.
     */
    boolean precedesSnapshots(List<NodeSnapshot> snapshots) {
        if (snapshots.stream()
                .map(NodeSnapshot::stateBefore)
                .noneMatch(state -> state.hasTransactionUse() && lateCalls.contains(getCall(state.getHostId())))) {
            return true;
        }
        lateCalls.clear();
        return false;
    }

    /** Returns the answer of each node of {@code snapshots} that has given one. Call it right after {@link #precedesSnapshots}. */
    Map<HostId, FinishTransactionsResponse> getAnswers(List<NodeSnapshot> snapshots) {
        Map<HostId, FinishTransactionsResponse> answers = new TreeMap<>();
        for (NodeSnapshot snapshot : snapshots) {
            NodeState state = snapshot.stateBefore();
            getCall(state.getHostId())
                    .findAnswer(state)
                    .ifPresent(answer -> answers.put(HostId.fromBytes(state.getHostId()), answer));
        }
        return answers;
    }

    /** Calls the node if it needs a call, and returns whether the wait for it has ended. */
    private boolean pollNode(NodeSnapshot snapshot) {
        NodeCall call = getCall(snapshot.stateBefore().getHostId());
        if (!call.pending
                && call.callCount < MAX_CALL_COUNT
                && call.findAnswer(snapshot.stateBefore()).isEmpty()) {
            callNode(call, snapshot.endpoint(), snapshot.stateBefore().getTransactionUse());
        }
        return !call.pending;
    }

    private void callNode(NodeCall call, String endpoint, TransactionUse use) {
        Duration timeout = Duration.ofSeconds(Ints.constrainToRange(
                SECONDS_PER_ACCORD_TABLE * use.getAccordTableCount(), MIN_TIMEOUT_SECONDS, MAX_TIMEOUT_SECONDS));
        call.callCount++;
        call.pending = true;
        FinishTransactionsRequest request = FinishTransactionsRequest.newBuilder()
                .addAllIncludes(context.parameters.selection().includes())
                .addAllExcludes(context.parameters.selection().excludes())
                .setSkipAccord(context.id.isPoint())
                .setTimeoutMillis(timeout.toMillis())
                .build();
        context.loop.onCompletion(
                context.dependencies.agents().finishTransactions(endpoint, request),
                answer -> {
                    call.pending = false;
                    call.answer = Optional.of(answer);
                    lateCalls.add(call);
                },
                failure -> {
                    call.pending = false;
                    LOGGER.warn(
                            "Backup {}: agent {} did not finish its node's transactions: {}",
                            context.id,
                            endpoint,
                            failure.getMessage());
                });
    }

    private NodeCall getCall(ByteString hostId) {
        return calls.computeIfAbsent(HostId.fromBytes(hostId), unused -> new NodeCall());
    }
}
