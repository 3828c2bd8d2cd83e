package io.schemafence.manager.backup;

import com.google.common.base.Stopwatch;
import io.schemafence.manager.cluster.AgentClient;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.AttemptId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one node through its snapshot, upload and manifest, and starts a new attempt when one is lost. It keeps trying
 * until the backup ends; {@link NodeGroup} decides how long the backup waits for it. Runs on the event loop.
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

    private final BackupContext context;
    private final EventLoop loop;
    private final AgentClient agents;
    private final ClusterMember member;
    private final NodeLiveness liveness;
    private Phase phase = Phase.CONNECTING;
    /** Answers and timers that belong to an earlier attempt are ignored. */
    private AttemptId attemptId = AttemptId.generate();

    private final Set<TableId> invalidBaseIds = new HashSet<>();
    private final Stopwatch sinceSnapshotStart = Stopwatch.createUnstarted();
    private List<TablePurge> purges = List.of();
    private int failedAttemptCount;
    private boolean catchingUp;

    private Optional<NodeState> firstState = Optional.empty();
    private Optional<NodeSnapshot> snapshot = Optional.empty();
    private Optional<NodeState> stateAfter = Optional.empty();
    private Optional<FinishAttemptRequest> finishRequest = Optional.empty();
    private Optional<StoredNode> stored = Optional.empty();

    NodeDriver(BackupContext context, ClusterMember member, NodeLiveness liveness) {
        this.context = context;
        this.member = member;
        this.liveness = liveness;
        loop = context.loop;
        agents = context.dependencies.agents();
    }

    ClusterMember getMember() {
        return member;
    }

    NodeLiveness getLiveness() {
        return liveness;
    }

    /** Returns whether to wait for the node although coverage may hold without it. */
    boolean isLikelyToFinish() {
        return failedAttemptCount < MAX_AWAITED_ATTEMPT_COUNT && liveness.isAwaited();
    }

    /** Returns {@link NodeState#getCatchingUp} as of the last snapshot's start. */
    boolean isCatchingUp() {
        return catchingUp;
    }

    Phase getPhase() {
        return phase;
    }

    UploadProgress getProgress() {
        return liveness.getProgress();
    }

    Optional<NodeSnapshot> getSnapshot() {
        return snapshot;
    }

    /** Returns the answer to the last {@link #requestStateAfter}. */
    Optional<NodeState> getStateAfter() {
        return stateAfter;
    }

    /**
     * Returns whether to wait for {@link #getStateAfter}. The timeout discards the attempt of a node that coverage may need,
     * so the shorter one of an optional node applies only until an attempt has failed.
     */
    boolean isStateAfterAwaited() {
        return stateAfter.isEmpty()
                && (failedAttemptCount == 0 ? liveness.isAwaited() : liveness.isAwaitedWithFullTimeout());
    }

    Optional<StoredNode> getStored() {
        return stored;
    }

    /** Returns the purges of the current snapshot, with their present ages. */
    List<TablePurge> listPurges() {
        return purges.stream()
                .map(purge -> PurgeCheck.addAge(purge, sinceSnapshotStart.elapsed()))
                .toList();
    }

    /** Has later attempts discard the bases of those of {@code tableIds} that have purged tombstones. */
    void invalidatePurgedBases(Set<TableId> tableIds) {
        purges.stream()
                .map(purge -> TableId.fromBytes(purge.getTableId()))
                .filter(tableIds::contains)
                .forEach(invalidBaseIds::add);
    }

    /** Starts a new attempt, which supersedes the current one. */
    void startAttempt() {
        discardAttempt(Phase.CONNECTING);
        callAgent(() -> readState().thenApply(Cluster::requireReady), this::takeSnapshot);
    }

    /** Discards the attempt because its truncation records could not be read in time, and tries again. */
    void abandonAttempt() {
        handleFailure(AgentException.Kind.FAILED, "the node stopped answering after its snapshot");
    }

    void requestStateAfter() {
        stateAfter = Optional.empty();
        liveness.expectAnswer();
        callAgent(this::readState, state -> stateAfter = Optional.of(state));
    }

    /** Has the node check its headers and write its manifest once its upload is done. Idempotent. */
    void finishAttempt(FinishAttemptRequest arguments) {
        Optional<FinishAttemptRequest> request = Optional.of(arguments.toBuilder()
                .setBackupId(context.id.value())
                .setAttemptId(attemptId.value())
                .build());
        if (!request.equals(finishRequest)) {
            finishRequest = request;
            if (phase.compareTo(Phase.UPLOADED) >= 0) {
                request.ifPresent(this::requestManifest);
            }
        }
    }

    private void requestManifest(FinishAttemptRequest request) {
        phase = Phase.FINISHING;
        stored = Optional.empty();
        liveness.expectAnswer();
        probeDuringPhase(Phase.FINISHING);
        callAgent(
                () -> agents.finishAttempt(getEndpoint(), request)
                        .thenApplyAsync(
                                response -> StoredNode.read(context.dependencies.store(), response.getManifest()),
                                context.dependencies.storeExecutor()),
                node -> {
                    if (finishRequest.equals(Optional.of(request))) {
                        stored = Optional.of(node);
                        phase = Phase.SAVED;
                    }
                });
    }

    private void takeSnapshot(NodeState stateBefore) {
        phase = Phase.SNAPSHOTTING;
        catchingUp = stateBefore.getCatchingUp();
        firstState = firstState.or(() -> Optional.of(stateBefore));
        probeDuringPhase(Phase.SNAPSHOTTING);
        StartAttemptRequest request =
                context.createStartRequest(HostId.fromBytes(member.getHostId()), attemptId).toBuilder()
                        .addAllInvalidBaseTableIds(
                                invalidBaseIds.stream().map(TableId::toBytes).toList())
                        .build();
        sinceSnapshotStart.reset().start();
        // A repeated call could reach a restarted agent and capture other data under the same ID.
        observeCall(
                agents.startAttempt(getEndpoint(), request),
                response -> {
                    snapshot = Optional.of(new NodeSnapshot(
                            getEndpoint(),
                            attemptId,
                            new Epoch(response.getSnapshotEpoch()),
                            firstState.orElseThrow(),
                            stateBefore));
                    purges = response.getPurgesList();
                    phase = Phase.UPLOADING;
                    liveness.expectProgress();
                    probeDuringPhase(Phase.UPLOADING);
                    pollProgress();
                },
                message -> handleFailure(AgentException.Kind.FAILED, message));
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
                        finishRequest.ifPresent(this::requestManifest);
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

    /** Distinguishes a node that is busy with a long call from one that is paused or cut off. */
    private void probeDuringPhase(Phase longPhase) {
        scheduleForAttempt(context.waits.getProbeInterval(), () -> {
            if (phase == longPhase) {
                loop.onCompletion(
                        readState(),
                        state -> {
                            // A late answer must not erase the failure that has ended the phase.
                            if (phase == longPhase) {
                                liveness.recordAnswer();
                            }
                            probeDuringPhase(longPhase);
                        },
                        failure -> probeDuringPhase(longPhase));
            }
        });
    }

    /** Makes an idempotent call, and repeats it until it is answered. */
    private <T> void callAgent(Supplier<CompletableFuture<T>> call, Consumer<T> onAnswer) {
        observeCall(call.get(), onAnswer, message -> {
            liveness.recordFailure(message, false);
            scheduleForAttempt(liveness.getReconnectDelay(), () -> callAgent(call, onAnswer));
        });
    }

    private <T> void observeCall(CompletableFuture<T> call, Consumer<T> onAnswer, Consumer<String> onNoAnswer) {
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
                failure -> runForAttempt(caller, () -> {
                    AgentException.Kind kind = classifyFailure(failure);
                    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
                    if (kind == AgentException.Kind.NO_ANSWER) {
                        onNoAnswer.accept(message);
                    } else {
                        handleFailure(kind, message);
                    }
                }));
    }

    /** A store failure here is the manager's, from reading the node's manifest. Only a new attempt replaces a lost one. */
    private static AgentException.Kind classifyFailure(Throwable failure) {
        if (failure instanceof AgentException e) {
            return e.getKind();
        }
        boolean isPermanent = failure instanceof StoreException e
                && !e.getKind().isRetryable()
                && e.getKind() != StoreErrorKind.NOT_FOUND
                && e.getKind() != StoreErrorKind.CORRUPT;
        return isPermanent ? AgentException.Kind.REFUSED : AgentException.Kind.FAILED;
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
        if (kind == AgentException.Kind.REFUSED || failedAttemptCount >= MAX_FAILED_ATTEMPT_COUNT) {
            discardAttempt(Phase.FAILED);
        } else {
            discardAttempt(Phase.CONNECTING);
            scheduleForAttempt(
                    connecting
                            ? liveness.getReconnectDelay()
                            : RETRY_DELAY.multipliedBy(1L << (failedAttemptCount - 1)),
                    this::startAttempt);
        }
    }

    private void discardAttempt(Phase nextPhase) {
        phase = nextPhase;
        purges = List.of();
        attemptId = AttemptId.generate();
        snapshot = Optional.empty();
        stateAfter = Optional.empty();
        finishRequest = Optional.empty();
        stored = Optional.empty();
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

    private CompletableFuture<NodeState> readState() {
        return context.dependencies
                .cluster()
                .readNodeState(member, context.dependencies.settings().unreachableNodeTimeout());
    }

    private String getEndpoint() {
        return context.dependencies.cluster().getEndpoint(member);
    }
}
