package io.schemafence.agent.base;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.ConfigureLogResponse;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's side of continuous backup: it applies the manager's configuration, renews bases and plans cuts. Thread-safe. */
public final class ContinuousBackup {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuousBackup.class);

    /** A lower catalog position is accepted after this long without a request, because the catalog can be rolled back. */
    private static final Duration POSITION_TIMEOUT = Duration.ofSeconds(30);

    /** The time from the end of a backup until the configuration names its manifest. */
    private static final Duration COMMIT_DELAY = Duration.ofSeconds(3);

    private final BaseContext context;
    private final BaseRefresher refresher;
    private final Stopwatch sinceConfiguration;
    private volatile long lastBackupNanos;

    /** {@code directory} holds the checkpoint, and may be old or empty. */
    public ContinuousBackup(
            StoredLog log,
            SnapshotClient snapshots,
            Uploader uploader,
            RateGovernor governor,
            ExecutorService executor,
            Path directory,
            Ticker ticker) {
        sinceConfiguration = Stopwatch.createStarted(ticker);
        lastBackupNanos = ticker.read();
        StoredBases bases = new StoredBases(log, new BaseCheckpoint(directory, uploader.getSegmentCache()));
        context = new BaseContext(log, bases, new BaseRegistry(), snapshots, uploader, governor, executor, ticker);
        refresher = new BaseRefresher(context);
    }

    /** Calls {@link #applyConfiguration}, and returns the current status. */
    public ConfigureLogResponse configureLog(ConfigureLogRequest request) {
        applyConfiguration(request);
        ConfigureLogRequest configuration = refresher.getConfiguration();
        // Read before the lease: a write that ends in between is then part of the leased state.
        Set<String> neededSessions = new TreeSet<>(context.log().listWritingSessions());
        neededSessions.addAll(refresher.listWritingSessions());
        discardDamagedBases(configuration.getDamagedKeysList());
        if (request.equals(configuration) && context.ticker().read() - lastBackupNanos > COMMIT_DELAY.toNanos()) {
            discardUnpinnedEntries();
        }
        try (StoredBases.Lease lease = context.bases().leaseBases()) {
            neededSessions.addAll(listReferencedSessions(lease, configuration));
            LogStatus.Builder status = context.log().getStatus().toBuilder()
                    .setUploadedBaseBytes(refresher.getUploadedBytes())
                    .setLateBaseCount(refresher.countLateBases());
            // A call that only reads the status is not periodic.
            TableSurvey.read(lease, context, request.getCatalogPosition() < 0)
                    .ifPresent(survey -> status.setBaseCount(survey.countValidBases())
                            .setExtendedTableCount(survey.listExtendedTables().size())
                            .addAllFallbacks(survey.fallbacks().getSummariesList()));
            return ConfigureLogResponse.newBuilder()
                    .addAllNeededSessionIds(neededSessions)
                    .setStatus(status)
                    .build();
        }
    }

    /** Returns a cut if {@code scope} pins a session, and otherwise a plain snapshot. The caller closes it. */
    public SnapshotPlan planSnapshot(ReuseScope scope) {
        if (!scope.hasSessions()) {
            return new PlainSnapshotPlan(context.uploader(), scope, context.executor());
        }
        boolean isLogPinned = Lists.transform(scope.resumableWriters(), WriterId::value)
                .contains(refresher.getConfiguration().getSessionId());
        if (scope.isPoint() && !isLogPinned) {
            throw new AgentException(
                    AgentException.Kind.REFUSED, "the recovery point has not pinned the session of the node's log");
        }
        if (scope.isStartUnconfirmed() && !isLogPinned) {
            // The cut would pin every table, and replace each base.
            throw new AgentException(
                    AgentException.Kind.FAILED, "the backup has not pinned the session of the node's log");
        }
        if (!scope.isPoint()) {
            recordRunningBackup();
        }
        return new CutPlan(context, refresher, scope, isLogPinned);
    }

    /** Returns the task that stores what is due of {@code kind}. Each kind needs exactly one. */
    public BackgroundTasks.Iteration createRefreshTask(RefreshKind kind) {
        return new RefreshTask(kind, context, refresher)::refreshTables;
    }

    /** Applies {@code request}, unless its catalog position is negative or a later request has arrived. */
    public synchronized void applyConfiguration(ConfigureLogRequest request) {
        ConfigureLogRequest current = refresher.getConfiguration();
        boolean isCurrentRecent = sinceConfiguration.elapsed().compareTo(POSITION_TIMEOUT) < 0;
        if (request.getCatalogPosition() < (isCurrentRecent ? current.getCatalogPosition() : 0)) {
            return;
        }
        // Once the node is known, its sessions are reported even while it is down.
        if (!request.getHostId().equals(current.getHostId())) {
            context.snapshots().requireNode(HostId.fromBytes(request.getHostId()));
        }
        if (!request.getSessionId().isEmpty()) {
            checkInput(
                    request.getOpenSessionIdsList().stream()
                            .map(SessionId::new)
                            .toList()
                            .contains(new SessionId(request.getSessionId())),
                    "open_session_ids must contain session_id %s",
                    request.getSessionId());
            checkInput(
                    request.getMaxBaseAgeMillis() > 0,
                    "max_base_age_millis must be positive, but is %s",
                    request.getMaxBaseAgeMillis());
        }
        context.log().configureLog(request);
        refresher.setConfiguration(request);
        if (request.getSessionId().isEmpty()) {
            context.bases().clearState();
        }
        sinceConfiguration.reset().start();
    }

    /** Keeps the bases that a backup has stored, which nothing pins until its commit. */
    public void recordRunningBackup() {
        lastBackupNanos = context.ticker().read();
    }

    public void discardBases(List<TableId> tableIds) {
        if (!tableIds.isEmpty()) {
            try (StoredBases.Lease lease = context.bases().leaseBases()) {
                lease.saveState(lease.getState().discardBases(Set.copyOf(tableIds)));
            }
        }
    }

    /** No cut can use such an entry, and each renewal would pass it on. See journal/unpinned-base-never-replaced.md. */
    private void discardUnpinnedEntries() {
        try (StoredBases.Lease lease = context.bases().leaseBases()) {
            // Read after the lease, so that it has the session of every leased object.
            ConfigureLogRequest configuration = refresher.getConfiguration();
            if (lease.findRuns().isPresent() && !configuration.getSessionId().isEmpty() && !configuration.getPaused()) {
                UsableObjects pinned = context.uploader().readPinnedObjects(Refresh.createScope(configuration));
                lease.saveState(lease.selectUsableBases(pinned).discardUnusableEntries(pinned));
            }
        } catch (StoreException e) {
            LOG.debug("Cannot read the manifests that the next cut would pin", e);
        }
    }

    private void discardDamagedBases(List<String> damagedKeys) {
        if (!damagedKeys.isEmpty()) {
            try (StoredBases.Lease lease = context.bases().leaseBases()) {
                if (lease.findRuns().isPresent()) {
                    lease.saveState(lease.selectUsableBases(UsableObjects.excludeKeys(damagedKeys)));
                }
            }
        }
    }

    /** Returns the open sessions with an object of {@code lease} that the current session's pins do not protect. */
    private List<String> listReferencedSessions(StoredBases.Lease lease, ConfigureLogRequest configuration) {
        if (configuration.getOpenSessionIdsCount() <= 1
                && !configuration.getSessionId().isEmpty()) {
            return configuration.getOpenSessionIdsList();
        }
        ReferencedObjects committed;
        try {
            committed = context.uploader().readReferencedObjects(configuration.getBaseManifestsList());
        } catch (StoreException e) {
            LOG.debug("Cannot read the manifests that session {} pins", configuration.getSessionId(), e);
            return configuration.getOpenSessionIdsList();
        }
        Set<String> prefixes =
                lease.listObjects().collectKeys().subtract(committed).listPrefixes();
        return configuration.getOpenSessionIdsList().stream()
                .filter(id -> id.equals(configuration.getSessionId())
                        || prefixes.stream().anyMatch(prefix -> prefix.contains("/" + id + "/")))
                .toList();
    }
}
