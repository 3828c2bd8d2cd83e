package io.schemafence.manager.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.schemafence.manager.cluster.ClusterView;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.HedgedCall;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.operation.Operation;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.fill.PendingNodeFiller;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.DescribeSchemaRequest;
import io.schemafence.protocol.schema.SchemaDescription;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.verify.DamageRecorder;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans, starts, shows and cancels the restores into this manager's cluster. Thread-safe. */
public final class RestoreService {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreService.class);

    private final RestoreDependencies dependencies;
    private final Catalog catalog;
    private final BackupReader reader;
    private final OperationRunner runner;
    private final RestoreLifecycle lifecycle;
    private final PendingNodeFiller filler;
    private final WriteBlockWatchdog watchdog;
    private final PlanningThreads plannings;

    /** Held from the checks of a restore until its start, so that two restores do not take one table. */
    private final Lock startLock = new ReentrantLock(true);

    public RestoreService(RestoreDependencies dependencies, OperationRunner runner, Clock clock) {
        this.dependencies = dependencies;
        this.runner = runner;
        catalog = dependencies.catalog();
        reader = new BackupReader(dependencies.store());
        lifecycle = new RestoreLifecycle(dependencies, runner.getManagerId(), clock);
        filler = new PendingNodeFiller(
                dependencies.cluster(), dependencies.agents(), dependencies.taskQueues(), lifecycle);
        watchdog = new WriteBlockWatchdog(dependencies, runner);
        plannings = new PlanningThreads(clock);
        runner.addResumer(this::prepareTakeover);
    }

    /** Like {@link #startRestore}, but only runs the checks, and changes nothing. */
    public PlanningOutcome planRestore(@Nullable RestoreId id, RestoreRequest request, @Nullable Duration timeout)
            throws InterruptedException {
        return plannings.followPlanning(
                id,
                request.computeSha256(),
                true,
                timeout,
                planning -> Optional.of(prepareRestore(planning, request, true).preview()));
    }

    /**
     * Checks a restore and starts it in the background, unless one with {@code id} exists. After any {@code timeout} this returns the
     * progress of the checks, which end unless the caller repeats its request within {@link PlanningThreads#ABANDONMENT_TIMEOUT}.
     *
     * @param id null for a new one, unless an equal request is being checked
     * @param existsOnPeer tells whether another manager has a read-only restore with an ID
     * @throws RestoreRefusedException if a check fails
     */
    public PlanningOutcome startRestore(
            @Nullable RestoreId id,
            RestoreRequest request,
            String actor,
            Predicate<RestoreId> existsOnPeer,
            @Nullable Duration timeout)
            throws InterruptedException {
        return plannings.followPlanning(id, request.computeSha256(), false, timeout, planning -> {
            if (findRestore(planning.getId()).isEmpty()) {
                startLock.lockInterruptibly();
                try {
                    checkAndStart(planning, request, actor, existsOnPeer);
                } finally {
                    startLock.unlock();
                }
            }
            return Optional.empty();
        });
    }

    public Optional<RestoreView> findRestore(RestoreId id) {
        return lifecycle.findRestore(id).map(lifecycle::describeRestore);
    }

    /** Returns the recent restores, oldest first. */
    public List<RestoreView> listRestores() {
        return lifecycle.listRestores(catalog.read()).stream()
                .map(lifecycle::describeRestore)
                .toList();
    }

    /** Returns the restore once it has ended and is released, or after {@code timeout}. */
    public RestoreView awaitRestore(RestoreId id, Duration timeout) throws InterruptedException {
        CatalogState state = runner.awaitEnd(id, timeout);
        // The restore may saturate the store, so a poll of its own manager sends no request to it.
        return state.findRestore(id)
                .filter(restore -> !timeout.isZero() && runner.runsOperation(id))
                .map(restore -> lifecycle.describeRestore(lifecycle.addLocalProgress(restore)))
                .orElseGet(() -> getExisting(id));
    }

    /** Stops the checks of a restore that has not started, and returns how far they had come. */
    public Optional<PlanningView> cancelPlanning(RestoreId id, String actor) throws InterruptedException {
        // A repeated request of a restore that exists is a planning too.
        return plannings
                .cancelPlanning(id, actor)
                .filter(cancelled -> findRestore(id).isEmpty());
    }

    /** Stops a running restore. What it has created stays, marked as incomplete. */
    public RestoreView cancelRestore(RestoreId id, String actor) {
        try {
            watchdog.watchCancellation(id, () -> lifecycle.cancelRestore(id, actor));
        } catch (CatalogRefusalException e) {
            // A client repeats its request on another manager if the first one is slow.
            if (e.getRefusal() != Refusal.NOT_RUNNING
                    || lifecycle
                            .findRestore(id)
                            .map(RestoreEntry::failure)
                            .filter(failure -> failure.code() == ReasonCode.CANCELLED)
                            .isEmpty()) {
                throw e;
            }
        }
        return getExisting(id);
    }

    /** Returns the adoption by this manager's cluster, {@code adopter}, with the former owner's data that it has not restored. */
    public OwnershipEvents.RepositoryAdopted planAdoption(ClusterIdentity adopter) throws InterruptedException {
        return new RecoveryCheck(dependencies, reader, catalog.read(), adopter).planAdoption();
    }

    /** See {@link WriteBlockWatchdog#pollWriteBlocks}. */
    public Duration pollWriteBlocks() throws InterruptedException {
        return watchdog.pollWriteBlocks();
    }

    /** See {@link PendingNodeFiller#fillPendingNodes}. */
    public Duration fillPendingNodes() throws InterruptedException {
        return filler.fillPendingNodes();
    }

    /** Returns what restores have left for an operator to know, from {@code state} and the reachable nodes of {@code view}. */
    public RestoreHealth checkRestores(
            ClusterView view, CatalogState state, Supplier<CatalogState> stateReader, Predicate<RestoreId> runsOnPeer)
            throws InterruptedException {
        List<String> endpoints = view.nodes().stream()
                .filter(node -> node.state() != null && node.state().getReady())
                .sorted(Comparator.comparingLong(
                        node -> -requireNonNull(node.state()).getEpoch()))
                .map(ClusterView.Node::endpoint)
                .toList();
        List<RestoreEntry> before = lifecycle.listRestores(state);
        DescribeSchemaRequest request = DescribeSchemaRequest.newBuilder()
                .addAllKeyspaces(RestoreHealth.listReplacedKeyspaces(before))
                .build();
        List<String> cmsEndpoints = view.nodes().stream()
                .filter(node -> node.member().getCmsMember())
                .map(ClusterView.Node::endpoint)
                .toList();
        SchemaDescription schema = SchemaDescription.getDefaultInstance();
        if (!endpoints.isEmpty()) {
            EventLoop loop = new EventLoop(dependencies.taskQueues().get());
            schema = LoopFutures.awaitResult(
                    loop,
                    HedgedCall.start(
                            loop,
                            endpoints.stream()
                                    .sorted(Comparator.comparing(endpoint -> !cmsEndpoints.contains(endpoint)))
                                    .toList(),
                            Duration.ofSeconds(2),
                            endpoint -> dependencies.agents().describeSchema(endpoint, request)));
        }
        // A restore may have started or ended while the marks were read.
        List<RestoreEntry> after =
                schema.getFillingRestoreIdsCount() == 0 ? before : lifecycle.listRestores(stateReader.get());
        return RestoreHealth.assessRestores(
                view,
                state,
                before,
                after,
                removeMarksOfPeers(schema, after, runsOnPeer),
                filler.listUnfinishedRestores(endpoints),
                filler.describeErrors());
    }

    private void checkAndStart(
            Planning planning, RestoreRequest request, String actor, Predicate<RestoreId> existsOnPeer)
            throws InterruptedException {
        RestoreId id = planning.getId();
        try {
            RestorePreparation.Result result = prepareAndRecordDamage(planning, request, actor);
            if (!result.preview().problems().isEmpty()) {
                throw new RestoreRefusedException(result.preview().problems());
            }
            planning.awaitFollower();
            if (!result.restore().readOnly() || !existsOnPeer.test(id)) {
                startPrepared(result.restore(), request, actor);
            }
        } catch (RestoreRefusedException | CatalogRefusalException e) {
            // The checks also fail on the tables of this same restore, if another manager has started it.
            if (findRestore(id).isEmpty() && !existsOnPeer.test(id)) {
                throw e;
            }
        }
    }

    private void startPrepared(PreparedRestore restore, RestoreRequest request, String actor) {
        RestoreLog log;
        try {
            log = lifecycle.startRestore(restore, request.computeSha256(), actor);
        } catch (CatalogFaultException e) {
            throw e.addRemedy("Until then, a restore needs --read-only");
        }
        if (log instanceof CatalogRestoreLog leased) {
            runner.startOperation(restore.id(), leased.lease(), createOperation(restore.id()));
        } else {
            runner.startWithoutLease(restore.id(), () -> lifecycle.runRestore(log));
        }
    }

    /** Returns {@code schema} without the marks of the read-only restores that other managers are running. */
    private static SchemaDescription removeMarksOfPeers(
            SchemaDescription schema, List<RestoreEntry> knownRestores, Predicate<RestoreId> runsOnPeer) {
        Set<String> peerIds = new HashSet<>(schema.getFillingRestoreIdsMap().values());
        knownRestores.forEach(restore -> peerIds.remove(restore.id().value()));
        peerIds.removeIf(id -> !RestoreId.isValid(id) || !runsOnPeer.test(RestoreId.parse(id)));
        return schema.toBuilder()
                .clearFillingRestoreIds()
                .putAllFillingRestoreIds(
                        Maps.filterValues(schema.getFillingRestoreIdsMap(), id -> !peerIds.contains(id)))
                .build();
    }

    private RestorePreparation.Result prepareAndRecordDamage(Planning planning, RestoreRequest request, String actor)
            throws InterruptedException {
        try {
            return prepareRestore(planning, request, false);
        } catch (RuntimeException e) {
            if (!request.hasOption(RestoreOption.READ_ONLY) && catalog.isOriginal(catalog.getCachedState())) {
                new DamageRecorder(dependencies.store(), catalog).recordCause(actor, e);
            }
            throw e;
        }
    }

    private RestorePreparation.Result prepareRestore(Planning planning, RestoreRequest request, boolean dryRun)
            throws InterruptedException {
        RestoreId id = planning.getId();
        planning.enterStep(PlanningView.Step.READING_BACKUP);
        LOGGER.info("Planning {} of backup {}", id, request.backup());
        CatalogState state = catalog.read();
        try {
            return new RestorePreparation(planning, request, dependencies, state, reader)
                    .prepareRestore(lifecycle.listRestores(state), dryRun);
        } catch (AgentException e) {
            LOGGER.warn("The checks of {} failed", id, e);
            throw new RestoreRefusedException("The checks could not be completed: " + e.getMessage());
        }
    }

    private Optional<Operation> prepareTakeover(OperationId id, CatalogState state) {
        return id instanceof RestoreId restoreId
                ? state.findRestore(restoreId)
                        .filter(entry -> catalog.writesFor(entry.cluster()))
                        .map(entry -> createOperation(restoreId))
                : Optional.empty();
    }

    private Operation createOperation(RestoreId id) {
        return lease -> lifecycle.runRestore(new CatalogRestoreLog(catalog, id, lease));
    }

    private RestoreView getExisting(RestoreId id) {
        return findRestore(id).orElseThrow(() -> RestoreLifecycle.createNotFound(id));
    }
}
