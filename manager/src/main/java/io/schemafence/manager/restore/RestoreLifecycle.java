package io.schemafence.manager.restore;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.fill.PendingNodeFiller;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.manager.restore.plan.TablePlans;
import io.schemafence.manager.restore.ring.Ring;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreNode;
import io.schemafence.repository.catalog.RestorePhase;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.repository.verify.DamageRecorder;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, runs, cancels and releases restores, and keeps their logs. It starts no thread. Thread-safe. */
public final class RestoreLifecycle implements PendingNodeFiller.Restores {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreLifecycle.class);
    /** Long enough for the restart of a node with thousands of tables. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(15);

    private static final Duration RESUMPTION_DELAY = Duration.ofSeconds(5);

    private final Map<RestoreId, MemoryRestoreLog> readOnlyLogs = new ConcurrentHashMap<>();
    private final Map<RestoreId, RestoreProgress> localProgress = new ConcurrentHashMap<>();
    private final Map<RestoreId, TransferProgress> transfers = new ConcurrentHashMap<>();
    private final RestoreDependencies dependencies;
    private final Catalog catalog;
    private final String managerId;
    private final Clock clock;

    public RestoreLifecycle(RestoreDependencies dependencies, String managerId, Clock clock) {
        this.dependencies = dependencies;
        this.managerId = managerId;
        this.clock = clock;
        catalog = dependencies.catalog();
    }

    /** Records the start of a restore, and returns the log for {@link #runRestore}. */
    public RestoreLog startRestore(PreparedRestore prepared, String requestSha256, String actor) {
        RestoreEvents.RestoreStarted start = prepared.createStart(managerId, requestSha256);
        if (!prepared.readOnly()) {
            return new CatalogRestoreLog(
                    catalog,
                    start.id(),
                    catalog.append(actor, start).findLease(start.id()).orElseThrow());
        }
        LOGGER.info(
                "Token {} starts the read-only {} of backup {}, which replaces the tables {}",
                actor,
                start.id(),
                prepared.backupId(),
                TablePlans.filterByAction(prepared.plan(), TablePlan.Action.REPLACE).stream()
                        .map(table -> TableName.of(table.getTarget()))
                        .toList());
        RecordHeader header = new RecordHeader(catalog.getCachedState().position(), clock.instant(), actor);
        return readOnlyLogs.computeIfAbsent(
                start.id(), id -> new MemoryRestoreLog(RestoreEntry.createStarted(start, header), clock));
    }

    /**
     * Runs a restore until it is released, or until another manager has taken it over.
     *
     * @throws StoreException if the restore is left to be resumed
     * @throws ClusterUnavailableException likewise
     */
    public void runRestore(RestoreLog log) throws InterruptedException {
        RestoreId id = log.getEntry().id();
        try {
            boolean isInterrupted = true;
            while (isInterrupted && log.getEntry().isRunning()) {
                isInterrupted = !runProcedure(log);
            }
            if (!log.getEntry().isReleased() && log.isOwned() && !log.getEntry().isRunning()) {
                RestoreRelease.releaseTarget(awaitNodes(), log.getEntry());
                log.recordRelease();
            }
        } finally {
            localProgress.remove(id);
            transfers.remove(id);
        }
    }

    /**
     * Ends a running restore as failed. The manager that runs it, or its successor, then releases it. Another cluster's
     * restore is released at once, because that cluster may no longer exist.
     */
    public void cancelRestore(RestoreId id, String actor) {
        MemoryRestoreLog readOnlyLog = readOnlyLogs.get(id);
        if (readOnlyLog != null) {
            readOnlyLog.cancelRestore(actor);
            return;
        }
        catalog.append(actor, state -> {
            RestoreEntry restore = addLocalProgress(state.findRestore(id).orElseThrow(() -> createNotFound(id)));
            return new RestoreEvents.RestoreEnded(
                    id,
                    null,
                    RestoreFailures.describeCancellation(restore, actor),
                    restore.progress(),
                    !catalog.writesFor(restore.cluster()));
        });
    }

    /** Returns the restores of {@code state} and this manager's read-only ones, with the newest progress that it knows. */
    public List<RestoreEntry> listRestores(CatalogState state) {
        return Stream.concat(
                        state.restores().values().stream(),
                        readOnlyLogs.values().stream().map(MemoryRestoreLog::getEntry))
                .map(this::addLocalProgress)
                .sorted(Comparator.comparing(restore -> restore.start().time()))
                .toList();
    }

    public Optional<RestoreEntry> findRestore(RestoreId id) {
        return Optional.ofNullable(readOnlyLogs.get(id))
                .map(MemoryRestoreLog::getEntry)
                .or(() -> catalog.read().findRestore(id))
                .map(this::addLocalProgress);
    }

    @Override
    public boolean isActive(RestoreId id) {
        return findRestore(id).filter(restore -> !restore.isReleased()).isPresent();
    }

    @Override
    public boolean isReleased(RestoreId id) {
        return findRestore(id).filter(RestoreEntry::isReleased).isPresent();
    }

    @Override
    public void updatePendingNodes(RestoreId id, Ring ring, Set<HostId> pendingNodes) {
        RestoreEvents.PendingNodesChanged event = new RestoreEvents.PendingNodesChanged(
                id,
                pendingNodes.stream()
                        .map(hostId -> new RestoreNode(
                                hostId, ring.getMember(hostId).getAddress(), RestoreNode.State.PENDING, null))
                        .toList(),
                ring.findDatacentersWithoutQuorum(Sets.difference(ring.getReplicas(), pendingNodes)));
        Function<CatalogState, Optional<CatalogEvent>> eventFactory = state -> state.findRestore(id)
                .filter(RestoreEntry::isCompleted)
                .map(restore -> restore.progress().nodes().stream()
                        .map(RestoreNode::hostId)
                        .collect(toSet()))
                .filter(recorded -> !recorded.isEmpty() && !recorded.equals(pendingNodes))
                .map(recorded -> event);
        Optional.ofNullable(readOnlyLogs.get(id)).ifPresent(log -> log.recordPendingNodes(event));
        if (eventFactory.apply(catalog.getCachedState()).isPresent()) {
            catalog.appendIfPresent(managerId, eventFactory);
        }
    }

    static CatalogRefusalException createNotFound(RestoreId id) {
        return new CatalogRefusalException(Refusal.NOT_FOUND, "Restore " + id + " does not exist");
    }

    RestoreView describeRestore(RestoreEntry restore) {
        return RestoreView.describeEntry(restore, restore.isRunning() ? transfers.get(restore.id()) : null);
    }

    RestoreEntry addLocalProgress(RestoreEntry restore) {
        RestoreProgress progress = localProgress.get(restore.id());
        return progress == null || !restore.isRunning() || restore.progress().phase() != progress.phase()
                ? restore
                : restore.withUpdate(restore.lastUpdate(), progress, ByteString.EMPTY);
    }

    /** Returns false if an outage of the target has outlasted the retries of a call, so that the procedure is to be resumed. */
    private boolean runProcedure(RestoreLog log) throws InterruptedException {
        RestoreId id = log.getEntry().id();
        LOGGER.info("Running {} from phase {}", id, log.getEntry().progress().phase());
        try {
            RestoreProcedure procedure = new RestoreProcedure(dependencies, log, awaitNodes(), (progress, transfer) -> {
                localProgress.put(id, progress);
                transfers.put(id, transfer);
            });
            RestoreProgress result;
            try {
                result = procedure.runRemainingPhases();
            } finally {
                recordDamage(log, procedure.getDamagedObjectKeys());
            }
            log.recordEnd(result, null);
            LOGGER.info("Completed {}", id);
        } catch (RuntimeException e) {
            boolean isOutage = e instanceof ClusterUnavailableException
                    || (e instanceof AgentException failure && failure.getKind().isOutage());
            if (isOutage && isWorthResuming(log.getEntry()) && log.isOwned()) {
                LOGGER.warn("Resuming {} after: {}", id, e.getMessage());
                LoopFutures.awaitDelay(new EventLoop(dependencies.taskQueues().get()), RESUMPTION_DELAY);
                return false;
            }
            handleFailure(log, e);
        }
        return true;
    }

    /** Returns whether the restore has read from the store, and cannot be blocking writes, which only its end would release. */
    private boolean isWorthResuming(RestoreEntry restore) {
        RestoreProgress progress = addLocalProgress(restore).progress();
        return progress.downloadedBytes() > 0
                && (restore.scope().replacedTableCount() == 0
                        || !progress.phase().isBefore(RestorePhase.IMPORTING));
    }

    /** Waits out an outage of the whole cluster, because no manager would resume a read-only restore after it. */
    private TargetNodes awaitNodes() throws InterruptedException {
        EventLoop loop = new EventLoop(dependencies.taskQueues().get());
        while (true) {
            try {
                return dependencies.discoverNodes(RETRY_TIMEOUT);
            } catch (ClusterUnavailableException e) {
                if (loop.hasElapsed(RETRY_TIMEOUT, Duration.ZERO)) {
                    throw e;
                }
                LoopFutures.awaitDelay(loop, Duration.ofSeconds(2));
            }
        }
    }

    private void handleFailure(RestoreLog log, RuntimeException failure) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException(failure.toString());
        }
        if (!log.isReadOnly()
                && (StoreException.isRetryable(failure)
                        || (isDenial(failure) && isWorthResuming(log.getEntry()))
                        || failure instanceof ClusterUnavailableException)) {
            throw failure;
        }
        if (!log.isOwned() || !log.getEntry().isRunning()) {
            LOGGER.info("Stopped running {}: {}", log.getEntry().id(), failure.getMessage());
            return;
        }
        RestoreEntry restore = addLocalProgress(log.getEntry());
        LOGGER.error("{} failed", restore.id(), failure);
        log.recordEnd(
                restore.progress(),
                log.isReadOnly() && isBackupExpired(restore.backupId())
                        ? RestoreFailures.describeFailure(
                                restore,
                                ReasonCode.BACKUP_EXPIRED,
                                "Backup " + restore.backupId()
                                        + " expired during the read-only restore, which does not pin it: "
                                        + failure.getMessage())
                        : RestoreFailures.describeException(restore, failure));
    }

    private static boolean isDenial(RuntimeException failure) {
        return failure instanceof StoreException e && e.getKind() == StoreErrorKind.DENIED;
    }

    /** A failure to record the damage must not hide the restore's own result. */
    private void recordDamage(RestoreLog log, List<String> objectKeys) {
        try {
            if (!log.isReadOnly()) {
                new DamageRecorder(dependencies.store(), catalog)
                        .recordDamage(log.getEntry().id().value(), objectKeys);
            }
        } catch (StoreException e) {
            LOGGER.warn("Cannot record that objects {} are damaged: {}", objectKeys, e.getMessage());
        }
    }

    private boolean isBackupExpired(BackupId id) {
        try {
            CatalogState state = catalog.read();
            return state.findBackup(id).isEmpty() && state.findSeriesOfPoint(id).isEmpty();
        } catch (StoreException e) {
            LOGGER.warn("Cannot tell whether backup {} has expired", id, e);
            return false;
        }
    }
}
