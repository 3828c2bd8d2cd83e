package io.schemafence.manager.restore;

import static java.util.stream.Collectors.toSet;

import io.grpc.StatusRuntimeException;
import io.schemafence.manager.backup.BackupService;
import io.schemafence.manager.cluster.AgentChannels;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.operation.Operation;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.data.DataLoadException;
import io.schemafence.manager.restore.plan.RestoreOption;
import io.schemafence.manager.restore.plan.RestoreRequest;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.RecordHeader;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents.RestoreEnded;
import io.schemafence.repository.catalog.RestoreEvents.RestoreStarted;
import io.schemafence.repository.store.StoreException;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans, starts, shows and cancels the restores into this manager's cluster. Thread-safe. */
public final class RestoreService {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreService.class);

    private final Map<RestoreId, RestoreRun> localRuns = new ConcurrentHashMap<>();
    private final Map<RestoreId, ReadOnlyRestore> readOnlyRestores = new ConcurrentHashMap<>();
    private final Repository repository;
    private final Catalog catalog;
    private final BackupReader reader;
    private final TargetCluster cluster;
    private final OperationRunner runner;
    private final Clock clock;

    private record ReadOnlyRestore(RestoreLog log, Thread thread) {}

    public RestoreService(
            Repository repository,
            Cluster cluster,
            AgentChannels channels,
            BackupService backups,
            OperationRunner runner,
            Clock clock) {
        this.repository = repository;
        this.cluster = new TargetCluster(cluster, channels, backups);
        this.runner = runner;
        this.clock = clock;
        catalog = repository.getCatalog();
        reader = new BackupReader(repository.getStore());
        runner.addResumer(this::prepareTakeover);
    }

    /** Runs every check of {@link #startRestore}, and changes nothing. */
    public RestorePreview planRestore(RestoreRequest request) throws InterruptedException {
        return prepareRestore(RestoreId.generate(), request).preview();
    }

    /**
     * Starts a restore in the background, unless one with {@code id} exists, so a client can repeat its request.
     *
     * @throws RestoreRefusedException if a check fails
     */
    public synchronized RestoreView startRestore(RestoreId id, RestoreRequest request, String actor)
            throws InterruptedException {
        if (findRestore(id).isPresent()) {
            return getExisting(id);
        }
        PreparedRestore prepared = prepareRestore(id, request);
        if (!prepared.preview().problems().isEmpty()) {
            throw new RestoreRefusedException(prepared.preview().problems());
        }
        BackupId backupId = prepared.preview().backupId();
        Map<String, String> attributes = prepared.createInitialState().attributes();
        if (request.hasOption(RestoreOption.READ_ONLY)) {
            RecordHeader start = new RecordHeader(catalog.getCachedState().position(), clock.instant(), actor);
            startReadOnly(new RestoreEntry(id, backupId, prepared.cluster(), start, null, null, attributes));
        } else {
            CatalogState state = catalog.append(
                    actor, new RestoreStarted(id, backupId, prepared.cluster(), runner.getManagerId(), attributes));
            state.findLease(id).ifPresent(lease -> runner.startOperation(id, lease, createOperation(id)));
        }
        return getExisting(id);
    }

    public Optional<RestoreView> findRestore(RestoreId id) {
        ReadOnlyRestore readOnly = readOnlyRestores.get(id);
        return (readOnly == null
                        ? catalog.read().findRestore(id)
                        : Optional.of(readOnly.log().getEntry()))
                .map(this::describeEntry);
    }

    /** Returns the recent restores, oldest first. */
    public List<RestoreView> listRestores() {
        return Stream.concat(
                        catalog.read().restores().values().stream(),
                        readOnlyRestores.values().stream()
                                .map(restore -> restore.log().getEntry()))
                .map(this::describeEntry)
                .sorted(Comparator.comparing(RestoreView::startedAt))
                .toList();
    }

    /** Returns the restore once it has ended, or after {@code timeout}. */
    public RestoreView awaitRestore(RestoreId id, Duration timeout) throws InterruptedException {
        ReadOnlyRestore readOnly = readOnlyRestores.get(id);
        if (readOnly == null) {
            runner.awaitEnd(id, timeout);
        } else {
            TimeUnit.MILLISECONDS.timedJoin(readOnly.thread(), timeout.toMillis());
        }
        return getExisting(id);
    }

    /** Stops a running restore. What it has created stays, marked as incomplete. */
    public RestoreView cancelRestore(RestoreId id, String actor) {
        ReadOnlyRestore readOnly = readOnlyRestores.get(id);
        if (readOnly == null) {
            catalog.append(actor, current -> {
                RestoreState state = new RestoreState(current.findRestore(id)
                        .orElseThrow(() -> createNotFound(id))
                        .attributes());
                return new RestoreEnded(
                        id,
                        null,
                        describeCancellation(state, actor),
                        state.toSummary().attributes());
            });
            runner.interruptOperation(id);
        } else {
            RestoreState state = readOnly.log().getState();
            readOnly.log().endRestore(state, describeCancellation(state, actor));
            readOnly.thread().interrupt();
        }
        return getExisting(id);
    }

    /** Returns the tables that a failed or cancelled restore has left incomplete, with compaction off. */
    public List<String> findAbandonedTables() throws InterruptedException {
        Set<String> runningIds = new HashSet<>(getRunningIds());
        Map<String, String> marks = cluster.createSchemaClient(
                        cluster.discoverMembers().endpoints(), Duration.ZERO)
                .readFillMarks();
        runningIds.addAll(getRunningIds());
        return marks.entrySet().stream()
                .filter(mark -> !runningIds.contains(mark.getValue()))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private PreparedRestore prepareRestore(RestoreId id, RestoreRequest request) throws InterruptedException {
        LOGGER.info("Planning {} of backup {}", id, request.backup());
        try {
            return new RestorePreparation(id, request, repository, reader, cluster).prepareRestore(getRunningIds());
        } catch (StatusRuntimeException | DataLoadException e) {
            LOGGER.warn("The checks of {} failed", id, e);
            throw new RestoreRefusedException("The checks could not be completed: " + e.getMessage());
        }
    }

    private Set<String> getRunningIds() {
        return listRestores().stream()
                .filter(view -> view.finishedAt() == null)
                .map(view -> view.id().value())
                .collect(toSet());
    }

    private Optional<Operation> prepareTakeover(OperationId id, CatalogState state) {
        return id instanceof RestoreId restoreId
                ? state.findRestore(restoreId)
                        .filter(entry -> cluster.hasIdentity(entry.cluster()))
                        .map(entry -> createOperation(restoreId))
                : Optional.empty();
    }

    private Operation createOperation(RestoreId id) {
        return lease -> runRestore(new CatalogRestoreLog(catalog, id, lease));
    }

    private void startReadOnly(RestoreEntry entry) {
        RestoreLog log = new MemoryRestoreLog(entry, clock);
        Thread thread = new Thread(
                () -> {
                    try {
                        runRestore(log);
                    } catch (InterruptedException | RuntimeException e) {
                        LOGGER.info("Stopped running {}: {}", entry.id(), e.toString());
                    } finally {
                        if (log.isOwned()) {
                            log.endRestore(
                                    log.getState(),
                                    RestoreRun.describeFailure(
                                            "restore_failed",
                                            "The manager could not continue; see its log",
                                            log.getState().getPhase()));
                        }
                    }
                },
                entry.id().value());
        thread.setDaemon(true);
        if (readOnlyRestores.putIfAbsent(entry.id(), new ReadOnlyRestore(log, thread)) == null) {
            thread.start();
        }
    }

    private void runRestore(RestoreLog log) throws InterruptedException {
        RestoreEntry entry = log.getEntry();
        RestoreRun run = new RestoreRun(
                log, cluster, () -> readOnlyRestores.containsKey(entry.id()) && isBackupExpired(entry.backupId()));
        localRuns.put(entry.id(), run);
        try {
            run.runRestore();
        } finally {
            localRuns.remove(entry.id());
        }
    }

    private boolean isBackupExpired(BackupId id) {
        try {
            return catalog.read().findBackup(id).isEmpty();
        } catch (StoreException e) {
            LOGGER.warn("Cannot tell whether backup {} has expired", id, e);
            return false;
        }
    }

    private RestoreView describeEntry(RestoreEntry entry) {
        RestoreRun run = localRuns.get(entry.id());
        return run == null || !entry.isRunning() ? RestoreState.toView(entry) : run.describeProgress(entry);
    }

    private RestoreView getExisting(RestoreId id) {
        return findRestore(id).orElseThrow(() -> createNotFound(id));
    }

    private static Reason describeCancellation(RestoreState state, String actor) {
        return RestoreRun.describeFailure("cancelled", "Cancelled by " + actor, state.getPhase());
    }

    private static CatalogRefusalException createNotFound(RestoreId id) {
        return new CatalogRefusalException(Refusal.NOT_FOUND, "Restore " + id + " does not exist");
    }
}
