package io.schemafence.manager.backup;

import com.google.common.base.Stopwatch;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one node through its snapshot, upload, manifest and audit, and starts a new attempt when one is lost. It keeps
 * trying until the backup ends; {@link NodeGroup} decides how long the backup waits for it. Runs on the event loop.
 */
final class NodeDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeDriver.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
    /** An agent ends an attempt that no call has named for some minutes. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(20);

    private static final int MAX_FAILED_ATTEMPT_COUNT = 6;
    private static final int MAX_AWAITED_ATTEMPT_COUNT = 3;

    /** In the order of progress. */
    enum Phase {
        FAILED,
        CONNECTING,
        SNAPSHOTTING,
        UPLOADING,
        UPLOADED,
        FINISHING,
        SAVED
    }

    /** Sends one round's {@code FinishAttempt}, given a request that has only the IDs. */
    @FunctionalInterface
    interface FinishCall {
        CompletableFuture<FinishAttemptResponse> finishAttempt(String endpoint, FinishAttemptRequest request);
    }

    private final BackupContext context;
    private final EventLoop loop;
    private final AgentClient agents;
    private final Cluster cluster;
    private final ClusterMember member;
    private final NodeLiveness liveness;
    private final Supplier<StartAttemptRequest.Builder> startRequests;
    private Phase phase = Phase.CONNECTING;
    /** Answers and timers that belong to an earlier attempt are ignored. */
    private AttemptId attemptId = AttemptId.generate();

    private final Map<NodeStep, Duration> endTimes = new EnumMap<>(NodeStep.class);
    private final Set<TableId> invalidBaseIds = new HashSet<>();
    private final Stopwatch sinceSnapshotStart = Stopwatch.createUnstarted();
    private List<TablePurge> purges = List.of();
    private int failedAttemptCount;
    private int unsavedTableCount;
    private boolean pinLimited;
    private boolean probing;
    private Optional<NodeState> firstState = Optional.empty();
    private Optional<NodeSnapshot> snapshot = Optional.empty();
    private Optional<NodeState> stateAfter = Optional.empty();
    private Optional<FinishCall> finishCall = Optional.empty();
    private Optional<NodeAudit> audit = Optional.empty();
    /** Counts the requests for a state or a manifest, so that the answer to an earlier one is ignored. */
    private int stateRequestCount;

    private int finishRequestCount;

    /** {@code startRequests} returns the arguments of the node's next attempt, other than its ID. */
    NodeDriver(
            BackupContext context,
            ClusterMember member,
            NodeLiveness liveness,
            Supplier<StartAttemptRequest.Builder> startRequests) {
        this.context = context;
        this.member = member;
        this.liveness = liveness;
        this.startRequests = startRequests;
        loop = context.loop;
        agents = context.dependencies.agents();
        cluster = context.dependencies.cluster();
    }

    ClusterMember getMember() {
        return member;
    }

    HostId getHostId() {
        return HostId.fromBytes(member.getHostId());
    }

    String getEndpoint() {
        return cluster.getEndpoint(member);
    }

    NodeLiveness getLiveness() {
        return liveness;
    }

    /** Returns whether to wait for the node although coverage may hold without it. */
    boolean isLikelyToFinish() {
        return failedAttemptCount < MAX_AWAITED_ATTEMPT_COUNT && liveness.isAwaited();
    }

    /** Returns the number of tables that the current snapshot lacks. */
    int getUnsavedTableCount() {
        return unsavedTableCount;
    }

    /** Returns whether the current snapshot lacks tables because its request had {@code max_pin_bytes}. */
    boolean exceedsPinLimit() {
        return pinLimited && unsavedTableCount > 0;
    }

    Phase getPhase() {
        return phase;
    }

    /** Returns the loop's time at which the current attempt ended {@code step}. */
    Optional<Duration> findEndTime(NodeStep step) {
        return step == NodeStep.AUDIT ? audit.flatMap(NodeAudit::findEndTime) : Optional.ofNullable(endTimes.get(step));
    }

    Optional<NodeSnapshot> getSnapshot() {
        return snapshot;
    }

    /** Returns the state before the current snapshot, or else the last that this manager has read. */
    Optional<NodeState> findKnownState() {
        return snapshot.map(NodeSnapshot::stateBefore).or(() -> cluster.findLastState(member));
    }

    /** Returns the answer to the last {@link #requestStateAfter}. */
    Optional<NodeState> getStateAfter() {
        return stateAfter;
    }

    /**
     * Returns whether to wait for an answer without which the attempt is discarded. Coverage may need the node, so the
     * shorter timeout of an optional node applies only until an attempt has failed.
     */
    boolean isAnswerAwaited() {
        return failedAttemptCount == 0 ? liveness.isAwaited() : liveness.isAwaitedWithFullTimeout();
    }

    /** Returns the node's manifest with its audit, once the phase is {@link Phase#SAVED}. */
    Optional<NodeAudit> getAudit() {
        return audit;
    }

    /** Returns the purges of the current snapshot, with their present ages. */
    List<TablePurge> listPurges() {
        return purges.stream()
                .map(purge -> PurgeCheck.addAge(purge, sinceSnapshotStart.elapsed()))
                .toList();
    }

    /** Has later attempts discard the bases of those of {@code tableIds} that have purged tombstones, and returns whether there is one. */
    boolean invalidatePurgedBases(Set<TableId> tableIds) {
        List<TableId> purgedIds = purges.stream()
                .map(purge -> TableId.fromBytes(purge.getTableId()))
                .filter(tableIds::contains)
                .toList();
        invalidBaseIds.addAll(purgedIds);
        return !purgedIds.isEmpty();
    }

    /** Starts a new attempt, which supersedes the current one. It skips the read of the state if the node was usable. */
    void startAttempt() {
        Optional<NodeState> usableState = cluster.findLastState(member)
                .filter(state -> member.getAlive() && liveness.getFailure().isEmpty() && isUsable(state));
        if (phase != Phase.SNAPSHOTTING) {
            liveness.expectAnswer();
        }
        discardAttempt(Phase.CONNECTING);
        if (usableState.isPresent()) {
            takeSnapshot(usableState.get(), false);
        } else {
            connect();
        }
    }

    /** Discards the attempt, and tries again unless {@code kind} is permanent. */
    void abandonAttempt(AgentException.Kind kind, String reason) {
        handleFailure(kind, reason);
    }

    /** Reads the node's state, with its verdict on the purges that {@code checkedPurges} returns for each call. */
    void requestStateAfter(Supplier<List<TablePurge>> checkedPurges) {
        int requestNumber = ++stateRequestCount;
        stateAfter = Optional.empty();
        endTimes.remove(NodeStep.CHECK);
        liveness.expectAnswer();
        callAgent(() -> cluster.readNodeState(member, checkedPurges.get(), getStateTimeout()), state -> {
            if (requestNumber == stateRequestCount) {
                stateAfter = Optional.of(state);
                endTimes.put(NodeStep.CHECK, loop.getTime());
            }
        });
    }

    /** Has the node check its headers and write a manifest once its upload is done. That replaces any earlier manifest. */
    void requestManifest(FinishCall call) {
        int requestNumber = ++finishRequestCount;
        finishCall = Optional.of(call);
        discardManifest();
        if (phase != Phase.UPLOADING) {
            beginFinishing();
        }
        FinishAttemptRequest request = FinishAttemptRequest.newBuilder()
                .setBackupId(context.id.value())
                .setAttemptId(attemptId.value())
                .build();
        callAgent(
                () -> call.finishAttempt(getEndpoint(), request)
                        .thenApply(response -> Map.entry(StoredNode.decodeResponse(response), response)),
                answer -> {
                    if (requestNumber == finishRequestCount) {
                        phase = Phase.SAVED;
                        endTimes.put(NodeStep.MANIFEST, loop.getTime());
                        endTimes.putIfAbsent(
                                NodeStep.UPLOAD,
                                loop.getTime().minusMillis(answer.getValue().getUploadAgeMillis()));
                        audit = Optional.of(new NodeAudit(context, this, attemptId, answer.getKey()));
                    }
                });
    }

    /** Makes an idempotent call, and repeats it until it is answered. Any other failure ends the attempt. */
    <T> void callAgent(Supplier<CompletableFuture<T>> call, Consumer<T> onAnswer) {
        observeCall(call.get(), onAnswer, (kind, message) -> {
            if (kind == AgentException.Kind.NO_ANSWER) {
                liveness.recordFailure(message, false);
                scheduleForAttempt(liveness.getReconnectDelay(), () -> callAgent(call, onAnswer));
            } else {
                handleFailure(kind, message);
            }
        });
    }

    /** While a long call runs, distinguishes a node that is busy with it from one that is paused or cut off. */
    void startProbes() {
        if (!probing) {
            probing = true;
            scheduleForAttempt(context.waits.getProbeInterval(), this::sendProbe);
        }
    }

    private void sendProbe() {
        probing = false;
        if (hasLongCall()) {
            probing = true;
            AttemptId caller = attemptId;
            Consumer<Boolean> onEnd = isAnswered -> runForAttempt(caller, () -> {
                // A late answer must not erase the failure that has ended the call.
                if (isAnswered && hasLongCall()) {
                    liveness.recordAnswer();
                }
                probing = false;
                startProbes();
            });
            loop.onCompletion(
                    cluster.probeNode(member, getStateTimeout()),
                    state -> onEnd.accept(true),
                    failure -> onEnd.accept(false));
        }
    }

    private boolean hasLongCall() {
        return switch (phase) {
            case SNAPSHOTTING, UPLOADING, FINISHING -> true;
            case SAVED -> audit.filter(NodeAudit::isRunning).isPresent();
            case FAILED, CONNECTING, UPLOADED -> false;
        };
    }

    private void connect() {
        callAgent(this::readUsableState, state -> {
            firstState = firstState.or(() -> Optional.of(state));
            takeSnapshot(state, true);
        });
    }

    private CompletableFuture<NodeState> readUsableState() {
        return cluster.readNodeState(member, getStateTimeout()).thenApply(NodeDriver::requireUsable);
    }

    private static boolean isUsable(NodeState state) {
        return state.getReady() && BackupProtocol.findMismatch(state).isEmpty();
    }

    private static NodeState requireUsable(NodeState state) {
        BackupProtocol.findMismatch(state).ifPresent(mismatch -> {
            throw new AgentException(AgentException.Kind.REFUSED, mismatch);
        });
        return Cluster.requireReady(state);
    }

    /** Unless {@code knownState} is fresh, a failure may only mean that the node has changed since, and is not counted. */
    private void takeSnapshot(NodeState knownState, boolean isFresh) {
        phase = Phase.SNAPSHOTTING;
        startProbes();
        StartAttemptRequest request = startRequests
                .get()
                .setAttemptId(attemptId.value())
                .setKnownTruncationDigest(knownState.getTruncationDigest())
                .addAllInvalidBaseTableIds(
                        invalidBaseIds.stream().map(TableId::toBytes).toList())
                .build();
        pinLimited = request.hasMaxPinBytes();
        sinceSnapshotStart.reset().start();
        // A repeated call could reach a restarted agent and capture other data under the same ID.
        observeCall(
                agents.startAttempt(getEndpoint(), request)
                        .thenApply(response -> response.toBuilder()
                                .setStateBefore(cluster.recordState(
                                        member, knownState, requireUsable(response.getStateBefore())))
                                .build()),
                this::recordSnapshot,
                (kind, message) -> {
                    if (!isFresh
                            && (kind == AgentException.Kind.NO_ANSWER
                                    || kind == AgentException.Kind.NODE_UNAVAILABLE)) {
                        discardAttempt(Phase.CONNECTING);
                        connect();
                    } else if (!isFresh && kind.isPermanent()) {
                        // Another node may answer at this endpoint now.
                        discardAttempt(Phase.CONNECTING);
                        callAgent(this::readUsableState, state -> {
                            phase = Phase.SNAPSHOTTING;
                            handleFailure(kind, message);
                        });
                    } else {
                        handleFailure(kind, message);
                    }
                });
    }

    private void recordSnapshot(StartAttemptResponse response) {
        firstState = firstState.or(() -> Optional.of(response.getStateBefore()));
        snapshot = Optional.of(new NodeSnapshot(
                getEndpoint(),
                attemptId,
                new Epoch(response.getSnapshotEpoch()),
                firstState.orElseThrow(),
                response.getStateBefore()));
        purges = response.getPurgesList();
        unsavedTableCount = response.getUnsavedTableIdsCount();
        phase = Phase.UPLOADING;
        endTimes.put(NodeStep.SNAPSHOT, loop.getTime());
        liveness.expectProgress();
        scheduleForAttempt(context.waits.getFirstProgressDelay(), () -> {
            if (phase == Phase.SAVED) {
                scheduleForAttempt(RENEWAL_INTERVAL, this::pollProgress);
            } else {
                pollProgress();
            }
        });
    }

    private void pollProgress() {
        AwaitProgressRequest request = AwaitProgressRequest.newBuilder()
                .setBackupId(context.id.value())
                .setAttemptId(attemptId.value())
                .setMaxWaitMillis(PROGRESS_INTERVAL.toMillis())
                .setMaxBytesPerSecond(context.getRateLimit())
                .build();
        callAgent(() -> agents.awaitProgress(getEndpoint(), request), answer -> {
            switch (answer.getState()) {
                case UPLOADING -> pollProgress();
                case UPLOADED -> {
                    if (phase == Phase.UPLOADING) {
                        phase = Phase.UPLOADED;
                        finishCall.ifPresent(call -> beginFinishing());
                    }
                    scheduleForAttempt(RENEWAL_INTERVAL, this::pollProgress);
                }
                default ->
                    handleFailure(
                            answer.getPermanent() ? AgentException.Kind.REFUSED : AgentException.Kind.FAILED,
                            answer.getError());
            }
        });
    }

    private void beginFinishing() {
        phase = Phase.FINISHING;
        liveness.expectAnswer();
        startProbes();
    }

    private <T> void observeCall(
            CompletableFuture<T> call, Consumer<T> onAnswer, BiConsumer<AgentException.Kind, String> onFailure) {
        AttemptId caller = attemptId;
        loop.onCompletion(
                call,
                answer -> runForAttempt(caller, () -> {
                    if (answer instanceof UploadProgress current) {
                        liveness.recordProgress(current);
                    } else {
                        liveness.recordAnswer();
                    }
                    onAnswer.accept(answer);
                }),
                failure -> runForAttempt(
                        caller,
                        () -> onFailure.accept(
                                failure instanceof AgentException e ? e.getKind() : AgentException.Kind.FAILED,
                                Objects.requireNonNullElse(failure.getMessage(), failure.toString()))));
    }

    private void handleFailure(AgentException.Kind kind, String message) {
        boolean connecting = phase == Phase.CONNECTING;
        liveness.recordFailure(message, connecting && kind == AgentException.Kind.NODE_UNAVAILABLE);
        if (!connecting) {
            failedAttemptCount++;
            LOGGER.warn(
                    "Attempt {} of backup {} failed on node {}: {}",
                    attemptId,
                    context.id,
                    member.getAddress(),
                    message);
        }
        if (kind.isPermanent() || failedAttemptCount >= MAX_FAILED_ATTEMPT_COUNT) {
            discardAttempt(Phase.FAILED);
        } else {
            discardAttempt(Phase.CONNECTING);
            scheduleForAttempt(
                    connecting
                            ? liveness.getReconnectDelay()
                            : RETRY_DELAY.multipliedBy(1L << (failedAttemptCount - 1)),
                    this::connect);
        }
    }

    private void discardAttempt(Phase nextPhase) {
        phase = nextPhase;
        purges = List.of();
        unsavedTableCount = 0;
        probing = false;
        attemptId = AttemptId.generate();
        snapshot = Optional.empty();
        stateAfter = Optional.empty();
        finishCall = Optional.empty();
        discardManifest();
        endTimes.clear();
    }

    private void discardManifest() {
        audit.ifPresent(NodeAudit::cancelAudit);
        audit = Optional.empty();
        endTimes.remove(NodeStep.MANIFEST);
    }

    private void scheduleForAttempt(Duration delay, Runnable task) {
        AttemptId caller = attemptId;
        loop.schedule(delay, () -> runForAttempt(caller, task));
    }

    private void runForAttempt(AttemptId caller, Runnable task) {
        if (caller.equals(attemptId)) {
            task.run();
        }
    }

    private Duration getStateTimeout() {
        return context.dependencies.settings().unreachableNodeTimeout();
    }
}
