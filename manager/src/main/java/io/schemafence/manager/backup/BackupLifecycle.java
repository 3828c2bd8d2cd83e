package io.schemafence.manager.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.StoreException;
import io.schemafence.store.UnknownOutcomeException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first and last step of a backup: the catalog records that start and end it. */
public final class BackupLifecycle {

    private static final Logger LOGGER = LoggerFactory.getLogger(BackupLifecycle.class);
    /** A run that the store interrupts is resumed, until this many have been. */
    private static final int MAX_STORE_FAILURE_COUNT = 3;

    private final Map<BackupId, Integer> storeFailureCounts = new ConcurrentHashMap<>();
    private final BackupDependencies dependencies;
    private final Catalog catalog;
    private final String managerId;
    private final Clock clock;

    public BackupLifecycle(BackupDependencies dependencies, String managerId, Clock clock) {
        this.dependencies = dependencies;
        this.managerId = managerId;
        this.clock = clock;
        catalog = dependencies.catalog();
    }

    /**
     * Prepares the start record, which pins what the backup may reuse.
     *
     * @throws ClusterUnavailableException if no agent answers
     */
    public BackupStart prepareStart(BackupRequest request) throws InterruptedException {
        Instant requestTime = clock.instant();
        NodeState contact = dependencies.cluster().readMembers();
        CatalogState known = catalog.getCachedState().owner() == null ? catalog.read() : catalog.getCachedState();
        ClusterIdentity identity = dependencies.ownership().identifyCluster(contact, known.owner());
        BackupSettings settings = dependencies.settings();
        BackupParameters parameters = new BackupParameters(
                request.selection(),
                request.requireAllReplicas() || settings.requireAllReplicas(),
                settings.deadline(),
                request.slot(),
                new Epoch(contact.getEpoch()));
        return new BackupStart(
                catalog,
                request,
                contact.getMembersList(),
                requestTime,
                state -> state.findBackup(request.id()).isPresent()
                        ? Optional.empty()
                        : Optional.of(new BackupEvents.BackupStarted(
                                request.id(), parameters, identity, managerId, state.selectPins(request.selection()))));
    }

    /** Returns the members with which to resume a backup, or empty if another cluster owns the repository. */
    public Optional<List<ClusterMember>> findMembersForTakeover(CatalogState state) throws InterruptedException {
        NodeState contact = dependencies.cluster().readMembers();
        return state.owner() == null || dependencies.ownership().matchCluster(state.owner()) == ClusterMatch.SAME
                ? Optional.of(contact.getMembersList())
                : Optional.empty();
    }

    /**
     * Like {@link #resumeBackup}, while or after another thread calls {@link BackupStart#appendRecord}. That thread reports
     * a failure to append.
     */
    public void runBackup(BackupStart start, BackupProgress progress) throws InterruptedException {
        BackupId id = start.request.id();
        Optional<CatalogState> proposed = start.findProposedState();
        if (proposed.isPresent()
                && runProcedure(id, proposed.get(), start.members, start.requestTime, Optional.of(start), progress)) {
            return;
        }
        Optional<Throwable> failure = awaitResult(start.result.handle((state, e) -> Optional.ofNullable(e)));
        if (failure.isEmpty()) {
            runIfLeased(id, start.members, Optional.of(start), progress);
        } else if (proposed.isPresent() && isFinalFailure(start.request, failure.get())) {
            releaseNodes(dependencies, id, start.members);
        }
    }

    /** Returns whether no backup will have the ID of {@code request}. A client repeats its request after a store's failure. */
    private static boolean isFinalFailure(BackupRequest request, Throwable failure) {
        return failure instanceof CatalogRefusalException
                || (request.slot() != null && !(failure instanceof UnknownOutcomeException));
    }

    /**
     * Runs a backup whose lease this manager holds, and commits or aborts it. Does nothing more once the lease is lost.
     *
     * @throws StoreException if the backup is left running, to be resumed
     */
    public void resumeBackup(BackupId id, List<ClusterMember> members, BackupProgress progress)
            throws InterruptedException {
        runIfLeased(id, members, Optional.empty(), progress);
    }

    private void runIfLeased(
            BackupId id, List<ClusterMember> members, Optional<BackupStart> start, BackupProgress progress)
            throws InterruptedException {
        CatalogState state = catalog.getCachedState();
        if (state.findLease(id)
                .filter(lease -> lease.managerId().equals(managerId))
                .isPresent()) {
            Instant requestTime = start.map(known -> known.requestTime)
                    .orElse(state.getBackup(id).start().time());
            runProcedure(id, state, members, requestTime, Optional.empty(), progress);
        }
    }

    /** Returns false if {@code overlapped}, whose proposal {@code state} is, has not started the backup. */
    @CanIgnoreReturnValue
    private boolean runProcedure(
            BackupId id,
            CatalogState state,
            List<ClusterMember> members,
            Instant requestTime,
            Optional<BackupStart> overlapped,
            BackupProgress progress)
            throws InterruptedException {
        Supplier<List<ClusterMember>> participants = () -> members;
        CompletableFuture<Boolean> isStarted =
                overlapped.map(start -> start.durable).orElse(CompletableFuture.completedFuture(true));
        try {
            BackupContext context = new BackupContext(
                    dependencies,
                    id,
                    state,
                    Duration.between(requestTime, clock.instant()).abs(),
                    computeRemainingTime(state.getBackup(id)),
                    Optional.empty());
            overlapped.ifPresent(context::overlapStart);
            NodeGroup nodes = new NodeGroup(context);
            participants = nodes::getMembers;
            AuditedBackup backup = new BackupProcedure(context, nodes, progress).runBackup(members);
            if (holdsSameLease(state, id)) {
                commitBackup(backup, state.getPinnedSessions(id), progress);
            }
        } catch (RuntimeException e) {
            if (!awaitResult(isStarted)) {
                return false;
            }
            if (e instanceof CatalogRefusalException) {
                LOGGER.info("Stopped running {}: {}", id, e.getMessage());
            } else if (holdsSameLease(state, id)) {
                abortAfterFailure(id, e, participants.get());
            }
        } finally {
            // After a takeover the attempts belong to the other manager.
            if (isStarted.getNow(false)
                    && catalog.getCachedState().findLease(id).isEmpty()) {
                storeFailureCounts.remove(id);
                List<ClusterMember> endedMembers = participants.get();
                dependencies.storeExecutor().execute(() -> releaseNodes(dependencies, id, endedMembers));
            }
        }
        return true;
    }

    private <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
        return LoopFutures.awaitResult(new EventLoop(dependencies.taskQueues().get()), future);
    }

    /**
     * Ends a running backup as failed, whichever manager runs it. What the nodes have stored serves the next backup.
     *
     * @throws CatalogRefusalException if the backup is not running
     */
    public CatalogState cancelBackup(BackupId id, String actor) throws InterruptedException {
        List<ClusterMember> members = readMembersIfReachable();
        List<HostId> partialNodes = members.isEmpty()
                ? dependencies.store().listDirectories(ObjectKeys.NODES_PREFIX).stream()
                        .map(HostId::parse)
                        .toList()
                : getHostIds(members);
        CatalogState cancelled = catalog.append(
                actor,
                state -> new BackupEvents.BackupAborted(
                        state.getBackup(id).id(),
                        null,
                        new Reason(ReasonCode.CANCELLED, "Cancelled by " + actor),
                        partialNodes));
        releaseNodes(dependencies, id, members);
        return cancelled;
    }

    /** After a manager has lost a lease and acquired it again, the catalog would accept the result of its earlier run. */
    private boolean holdsSameLease(CatalogState stateAtStart, BackupId id) {
        return catalog.getCachedState().findLease(id).equals(stateAtStart.findLease(id));
    }

    private void commitBackup(AuditedBackup backup, List<SessionId> sessions, BackupProgress progress) {
        progress.beginStep("commit");
        BackupOutcome outcome = backup.outcome();
        dependencies.createLossRecorder().recordLosses(catalog, managerId, backup.lossReport());
        new DamageRecorder(dependencies.store(), catalog)
                .appendCommit(
                        outcome.createCommit(backup.lossReport().losses(), managerId, backup.rootManifest(), sessions),
                        backup.confirmed() ? backup.catalogState() : CatalogState.EMPTY);
        progress.beginStep("done");
        LOGGER.info(
                "Backup {} is {} ({})",
                outcome.manifest().getBackupId(),
                outcome.status(),
                progress.formatStepDurations());
    }

    private void abortAfterFailure(BackupId id, RuntimeException failure, List<ClusterMember> members)
            throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException(failure.toString());
        }
        boolean storeFailed = failure instanceof StoreException;
        if (StoreException.isRetryable(failure)
                && storeFailureCounts.merge(id, 1, Integer::sum) < MAX_STORE_FAILURE_COUNT) {
            throw failure;
        }
        LOGGER.error("Backup {} failed", id, failure);
        Reason reason = failure instanceof BackupFailedException e
                ? e.getReason()
                : new Reason(storeFailed ? ReasonCode.REPOSITORY_ERROR : ReasonCode.INTERNAL_ERROR, failure.toString());
        catalog.append(managerId, new BackupEvents.BackupAborted(id, managerId, reason, getHostIds(members)));
    }

    /** A resumed run gets at least a quarter of the timeout, so a late takeover or a skewed clock drops no healthy node. */
    private Duration computeRemainingTime(BackupEntry backup) {
        Duration timeout = backup.parameters().timeout();
        Duration remainingTime = timeout.minus(
                Duration.between(backup.start().time(), clock.instant()).abs());
        return Collections.max(List.of(remainingTime, timeout.dividedBy(4)));
    }

    private List<ClusterMember> readMembersIfReachable() throws InterruptedException {
        try {
            return dependencies.cluster().readMembers().getMembersList();
        } catch (ClusterUnavailableException e) {
            return List.of();
        }
    }

    static void releaseNodes(BackupDependencies dependencies, BackupId id, List<ClusterMember> members) {
        EndBackupRequest request =
                EndBackupRequest.newBuilder().setBackupId(id.value()).build();
        members.forEach(
                member -> dependencies.agents().endBackup(dependencies.cluster().getEndpoint(member), request));
    }

    private static List<HostId> getHostIds(List<ClusterMember> members) {
        return members.stream()
                .map(member -> HostId.fromBytes(member.getHostId()))
                .toList();
    }
}
