package io.schemafence.manager.backup;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.FinishTransactionsRequest;
import io.schemafence.protocol.plugin.FinishTransactionsResponse;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TransactionUse;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

    /** Accord's sync point takes about 7 s. A recovery point omits the tables that are unfinished after this. */
    private static final Duration POINT_TIMEOUT = Duration.ofSeconds(12);

    /** After this, the snapshots and uploads start, and the snapshots are repeated later. */
    private static final Duration MAX_INITIAL_WAIT = Duration.ofSeconds(1);

    private static final int MAX_CALL_COUNT = 3;
    private static final String ACTIVITY = "finishing its transactions";

    private static final class NodeCall {
        int callCount;
        boolean pending;
        Optional<Duration> answerTime = Optional.empty();
        Optional<FinishTransactionsResponse> answer = Optional.empty();

        /** A restarted node applies its Accord journal again, so the earlier process's answer is void. */
        Optional<FinishTransactionsResponse> findAnswer(NodeState state) {
            return answer.filter(response -> response.getProcessStartMillis() == state.getProcessStartMillis());
        }
    }

    private final BackupContext context;
    private final NodeGroup nodes;
    private final Map<HostId, NodeCall> calls = new TreeMap<>();
    private final Set<NodeCall> lateCalls = new HashSet<>();
    private boolean skipsAccord;

    TransactionBarrier(BackupContext context, NodeGroup nodes) {
        this.context = context;
        this.nodes = nodes;
    }

    void skipAccord() {
        skipsAccord = true;
    }

    /** Tries to pass the barrier before the first snapshots, if the node that listed the members uses transactions. */
    void startBarrier(List<NodeDriver> drivers) throws InterruptedException {
        Optional<TransactionUse> use = drivers.stream()
                .map(NodeDriver::getMember)
                .filter(ClusterMember::hasTransactionUse)
                .map(ClusterMember::getTransactionUse)
                .findAny();
        if (use.isEmpty()) {
            return;
        }
        drivers.stream()
                .filter(driver -> driver.getMember().getAlive())
                .forEach(driver -> callNode(getCall(driver.getMember().getHostId()), driver.getEndpoint(), use.get()));
        CompletableFuture<Duration> timer = LoopFutures.createTimer(context.loop, MAX_INITIAL_WAIT);
        nodes.awaitStep(
                ACTIVITY,
                driver -> getCall(driver.getMember().getHostId()).answerTime,
                () -> timer.isDone() || calls.values().stream().noneMatch(call -> call.pending));
        lateCalls.clear();
    }

    /** Waits until the call of each node of the round has ended, or the node has left the round. */
    void awaitNodes() throws InterruptedException {
        Map<NodeDriver, Duration> endTimes = new HashMap<>();
        Map<NodeDriver, NodeSnapshot> pending = new LinkedHashMap<>();
        nodes.streamRound()
                .forEach(driver -> pending.put(driver, driver.getSnapshot().orElseThrow()));
        BooleanSupplier isSettled = () -> {
            for (NodeDriver driver : List.copyOf(pending.keySet())) {
                NodeSnapshot snapshot = Objects.requireNonNull(pending.get(driver));
                if (!snapshot.stateBefore().hasTransactionUse() || pollNode(snapshot)) {
                    pending.remove(driver);
                    endTimes.put(driver, context.loop.getTime());
                }
            }
            return pending.isEmpty();
        };
        nodes.awaitStep(ACTIVITY, driver -> Optional.ofNullable(endTimes.get(driver)), isSettled);
    }

    /**
     * Returns whether {@code snapshots}, the round after {@link #awaitNodes}, started after its nodes' answers. If not, the caller must repeat all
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
        Duration timeout = context.id.isPoint()
                ? POINT_TIMEOUT
                : Duration.ofSeconds(Ints.constrainToRange(
                        SECONDS_PER_ACCORD_TABLE * use.getAccordTableCount(),
                        MIN_TIMEOUT_SECONDS,
                        MAX_TIMEOUT_SECONDS));
        call.callCount++;
        call.pending = true;
        FinishTransactionsRequest request = FinishTransactionsRequest.newBuilder()
                .addAllIncludes(context.parameters.selection().includes())
                .addAllExcludes(context.parameters.selection().excludes())
                .addAllAlternatives(context.parameters.selection().describeAlternatives())
                .setSkipAccord(skipsAccord)
                .setTimeoutMillis(timeout.toMillis())
                .build();
        context.loop.onCompletion(
                context.dependencies.agents().finishTransactions(endpoint, request),
                answer -> {
                    call.pending = false;
                    call.answer = Optional.of(answer);
                    call.answerTime = Optional.of(context.loop.getTime());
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
