package io.schemafence.manager;

import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.schemafence.manager.backup.BackupDependencies;
import io.schemafence.manager.backup.BackupService;
import io.schemafence.manager.backup.BackupWarmUp;
import io.schemafence.manager.backup.PointLifecycle;
import io.schemafence.manager.cluster.AgentChannels;
import io.schemafence.manager.cluster.CatalogMarkExchange;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.GrpcAgentClient;
import io.schemafence.manager.cluster.GrpcRestoreAgentClient;
import io.schemafence.manager.cluster.OwnerRecorder;
import io.schemafence.manager.cluster.RepositoryCreationGuard;
import io.schemafence.manager.continuous.LogController;
import io.schemafence.manager.continuous.PointService;
import io.schemafence.manager.continuous.SessionService;
import io.schemafence.manager.eventloop.SystemTaskQueue;
import io.schemafence.manager.operation.ManagerLiveness;
import io.schemafence.manager.operation.OperationRunner;
import io.schemafence.manager.restore.RestoreDependencies;
import io.schemafence.manager.restore.RestoreService;
import io.schemafence.manager.schedule.BackupSchedule;
import io.schemafence.manager.schedule.BackupScheduler;
import io.schemafence.manager.schedule.RepositoryMaintenance;
import io.schemafence.manager.schedule.RetentionService;
import io.schemafence.manager.settings.ManagerSettings;
import io.schemafence.manager.status.StatusService;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.repair.RepositoryMonitor;
import io.schemafence.repository.verify.DamageRecorder;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A running manager. It keeps no local state, and starts even if the repository is read-only or the cluster is down. */
public final class Manager implements AutoCloseable {
    private static final int STORE_THREAD_COUNT = 32;
    private static final int CLEANUP_THREAD_COUNT = 8;
    private static final Duration CONNECTION_CHECK_INTERVAL = Duration.ofMinutes(1);
    private static final Duration DAMAGE_CHECK_INTERVAL = Duration.ofDays(30);

    /** Short enough that a lease holder resumes its heartbeats after a store outage before another manager takes over. */
    private static final Duration MAX_HEARTBEAT_RETRY_DELAY = Duration.ofSeconds(2);

    private static final Duration MAX_POLL_RETRY_DELAY = Duration.ofSeconds(4);
    private static final Duration MAX_POINT_RETRY_DELAY = Duration.ofSeconds(16);
    private static final Duration MAX_MAINTENANCE_RETRY_DELAY = Duration.ofMinutes(5);

    private final ExecutorService storeExecutor = createThreadPool("store-%d", STORE_THREAD_COUNT);
    private final ExecutorService cleanupExecutor = createThreadPool("cleanup-%d", CLEANUP_THREAD_COUNT);
    private final BackgroundTasks backgroundTasks = new BackgroundTasks();
    private final Clock clock = Clock.systemUTC();
    private final Supplier<Duration> monotonicClock = new SystemTaskQueue()::getTime;
    private final ManagerSettings settings;
    private final AgentChannels channels;
    private final RepositoryCreationGuard creationGuard;
    private final Repository repository;
    private final Cluster cluster;
    private final ManagerLiveness liveness;
    private final OperationRunner runner;
    private final BackupDependencies backupDependencies;
    private final BackupService backupService;
    private final RestoreService restoreService;
    private final RetentionService retentionService;
    private final LogController logController;
    private final RepositoryMonitor repositoryMonitor;
    private final CatalogMarkExchange markExchange;
    private final StatusService statusService;

    private Manager(ManagerSettings settings) {
        this.settings = settings;
        channels = new AgentChannels(settings.agents());

        GrpcAgentClient agents = new GrpcAgentClient(channels);
        creationGuard = new RepositoryCreationGuard(settings.agents().seeds(), agents, settings.repository());
        repository = Repository.openForWriting(settings.repository(), creationGuard::checkCreation);
        cluster = new Cluster(settings.agents().seeds(), agents, SystemTaskQueue::new);
        liveness = new ManagerLiveness(new Heartbeats(repository.getStore()), settings.name());
        runner = new OperationRunner(repository.getCatalog(), liveness);
        backupDependencies = new BackupDependencies(
                settings.backup(),
                repository.getStore(),
                repository.getCatalog(),
                cluster,
                agents,
                storeExecutor,
                SystemTaskQueue::new);
        repository.getCatalog().restrictWriter(backupDependencies.ownership());
        backupService = new BackupService(backupDependencies, runner, clock);

        restoreService = new RestoreService(
                new RestoreDependencies(
                        repository.getStore(),
                        repository.getCatalog(),
                        cluster,
                        new GrpcRestoreAgentClient(agents),
                        SystemTaskQueue::new,
                        backupService::startBackup),
                runner,
                clock);
        retentionService = new RetentionService(
                repository.getCatalog(),
                new Heartbeats(repository.getStore()),
                backupDependencies.ownership()::ownsRepository,
                runner.getManagerId(),
                new ManagerPolicy(
                        true,
                        settings.retention(),
                        settings.schedules().stream().map(BackupSchedule::name).toList(),
                        settings.log()));
        logController = new LogController(
                repository.getCatalog(),
                cluster,
                backupDependencies.ownership(),
                agents,
                backupDependencies.rootManifests()::readManifest,
                monotonicClock);
        markExchange = new CatalogMarkExchange(
                cluster, backupDependencies.ownership(), agents, repository, runner.getManagerId());
        repositoryMonitor = new RepositoryMonitor(
                repository, runner.getManagerId(), backupDependencies.ownership()::ownsRepository);
        statusService = new StatusService(
                settings,
                repository,
                repositoryMonitor,
                cluster,
                backupDependencies.ownership(),
                agents,
                liveness,
                restoreService::checkRestores,
                backgroundTasks,
                retentionService,
                logController,
                backupDependencies.rootManifests(),
                clock);
    }

    /**
     * Starts a manager, without waiting for the repository or the agents.
     *
     * @throws IllegalArgumentException if a TLS file is unreadable
     */
    public static Manager start(ManagerSettings settings) {
        Manager manager = new Manager(settings);
        manager.startBackgroundTasks();
        return manager;
    }

    public ManagerSettings getSettings() {
        return settings;
    }

    public Repository getRepository() {
        return repository;
    }

    /** Returns a cleanup that runs on this manager's cleanup threads. */
    public Cleanup createCleanup() {
        return new Cleanup(repository.getStore(), repository.getCatalog(), cleanupExecutor);
    }

    public BackupService getBackupService() {
        return backupService;
    }

    public RestoreService getRestoreService() {
        return restoreService;
    }

    public RetentionService getRetentionService() {
        return retentionService;
    }

    public StatusService getStatusService() {
        return statusService;
    }

    /** Returns whether another cluster owns the repository, and one of its managers still writes to it. Takes up to 15 s. */
    public boolean isOtherOwnerActive() throws InterruptedException {
        return !backupDependencies
                        .ownership()
                        .ownsRepository(repository.getCatalog().read())
                && liveness.awaitOwnerHeartbeat();
    }

    /** Gives the repository to this manager's cluster, and returns the catalog's state after that. */
    public CatalogState adoptRepository(String actor, Predicate<CatalogState> isApplied) throws InterruptedException {
        ClusterIdentity identity = cluster.discoverNodes().getIdentity();
        creationGuard.createRepository(repository);
        CatalogEvent adoption = restoreService.planAdoption(identity);
        boolean isNewOwner = !repository.getCatalog().read().acceptsCluster(identity);
        CatalogState adopted = repository
                .getCatalog()
                .appendIfPresent(actor, state -> isApplied.test(state) ? Optional.empty() : Optional.of(adoption));
        if (isNewOwner && requireNonNullElse(adopted.rateLimitBytesPerSecond(), 0L) > 0) {
            // The former cluster's cap would slow this one's restore and first backup.
            repository.getCatalog().append(actor, new ControlEvents.RateLimitChanged(null));
        }
        retentionService.forgetFormerManagers(adopted);
        return adopted;
    }

    /** Stops the manager. Its operations stay in the catalog, and another manager, or this one restarted, finishes them. */
    @Override
    public void close() {
        backgroundTasks.close();
        runner.close();
        liveness.unregisterManager();
        storeExecutor.shutdownNow();
        cleanupExecutor.shutdownNow();
        channels.close();
        repository.close();
    }

    private void startBackgroundTasks() {
        backgroundTasks.startTask("heartbeats", MAX_HEARTBEAT_RETRY_DELAY, this::updateHeartbeat);
        backgroundTasks.startTask("leases", MAX_POLL_RETRY_DELAY, () -> {
            runner.pollLeases();
            return OperationRunner.POLL_INTERVAL;
        });
        backgroundTasks.startTask("policy", MAX_POLL_RETRY_DELAY, retentionService::publishPolicy);
        backgroundTasks.startTask("damage", MAX_MAINTENANCE_RETRY_DELAY, this::propagateDamage);
        OwnerRecorder recorder = new OwnerRecorder(
                cluster, backupDependencies.ownership(), repository.getCatalog(), runner.getManagerId());
        backgroundTasks.startTask("ownership", MAX_POLL_RETRY_DELAY, recorder::recordChanges);
        backgroundTasks.startTask("repository_check", MAX_MAINTENANCE_RETRY_DELAY, repositoryMonitor::runDueCheck);
        AtomicBoolean warmedUp = new AtomicBoolean();
        // Keeps TLS handshakes and dead connections out of a backup's time.
        backgroundTasks.startTask("connections", MAX_POLL_RETRY_DELAY, () -> {
            cluster.discoverNodes();
            if (!warmedUp.getAndSet(true)) {
                BackupWarmUp.runWarmUp(backupDependencies, clock);
            }
            return CONNECTION_CHECK_INTERVAL;
        });
        backgroundTasks.startTask("pending-nodes", MAX_POLL_RETRY_DELAY, restoreService::fillPendingNodes);
        backgroundTasks.startTask("write_blocks", MAX_POLL_RETRY_DELAY, restoreService::pollWriteBlocks);
        startLogTasks();
        Catalog catalog = repository.getCatalog();
        RepositoryMaintenance maintenance = new RepositoryMaintenance(
                catalog,
                createCleanup(),
                backupDependencies.ownership(),
                retentionService,
                !settings.schedules().isEmpty(),
                runner.getManagerId());
        backgroundTasks.startTask("catalog-marks", MAX_POLL_RETRY_DELAY, markExchange::exchangeMarks);
        // A rollback may have lost a hold.
        backgroundTasks.startTask(
                "maintenance",
                MAX_MAINTENANCE_RETRY_DELAY,
                () -> markExchange.hasCheckedMarks() ? maintenance.runDueMaintenance() : OperationRunner.POLL_INTERVAL);
        if (!settings.schedules().isEmpty()) {
            BackupScheduler scheduler =
                    new BackupScheduler(settings.schedules(), catalog, backupService::startBackup, clock);
            backgroundTasks.startTask(
                    "schedules",
                    MAX_POLL_RETRY_DELAY,
                    () -> backupDependencies.ownership().ownsRepository(catalog.getCachedState())
                            ? scheduler.startDueBackups()
                            : OperationRunner.POLL_INTERVAL);
        }
    }

    private void startLogTasks() {
        Catalog catalog = repository.getCatalog();
        SessionService sessions = new SessionService(
                catalog,
                retentionService::readPolicies,
                runner.getManagerId(),
                clock,
                monotonicClock,
                new SecureRandom());
        PointLifecycle lifecycle = new PointLifecycle(backupDependencies, runner.getManagerId(), clock);
        PointService points = new PointService(
                catalog,
                repository.getStore(),
                (state, id) -> {
                    lifecycle.takePoint(state, id);
                    markExchange.addPoint(id);
                },
                runner.getManagerId(),
                clock,
                monotonicClock,
                new SecureRandom());
        backgroundTasks.startTask(
                "recovery-points",
                MAX_POINT_RETRY_DELAY,
                () -> backupDependencies.ownership().ownsRepository(catalog.getCachedState())
                                && markExchange.hasCheckedMarks()
                                && logController.isReadyForPoints(catalog.getCachedState())
                        ? points.takeDuePoint()
                        : OperationRunner.POLL_INTERVAL);
        backgroundTasks.startTask("log", MAX_POLL_RETRY_DELAY, logController::configureAgents);
        backgroundTasks.startTask("sessions", MAX_POLL_RETRY_DELAY, () -> {
            if (backupDependencies.ownership().ownsRepository(catalog.getCachedState())) {
                sessions.rotateSessions(logController.getNodeLogs().values());
            }
            return OperationRunner.POLL_INTERVAL;
        });
    }

    /** A manager writes nothing to another cluster's repository unless it holds a restore's lease there. */
    private Duration updateHeartbeat() {
        Catalog catalog = repository.getCatalog();
        CatalogState state = catalog.getCachedState().owner() == null ? catalog.read() : catalog.getCachedState();
        boolean holdsLease = runner.hasRunningOperations()
                && state.leases().values().stream()
                        .anyMatch(lease -> lease.managerId().equals(runner.getManagerId()));
        if (backupDependencies.ownership().ownsRepository(state)) {
            liveness.sendHeartbeat(holdsLease);
        } else if (holdsLease) {
            liveness.sendNonOwnerHeartbeat();
        } else {
            liveness.unregisterManager();
        }
        return OperationRunner.POLL_INTERVAL;
    }

    /** A format 1 record marks only the backup that was verified, so the recorded objects are examined for all backups. */
    private Duration propagateDamage() {
        CatalogState state = repository.getCatalog().getCachedState();
        if (state.owner() == null || !backupDependencies.ownership().ownsRepository(state)) {
            return OperationRunner.POLL_INTERVAL;
        }
        new DamageRecorder(repository.getStore(), repository.getCatalog())
                .recordDamage(runner.getManagerId(), state.reuse().damagedKeys().keySet());
        return DAMAGE_CHECK_INTERVAL;
    }

    private static ExecutorService createThreadPool(String nameFormat, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount,
                new ThreadFactoryBuilder()
                        .setNameFormat(nameFormat)
                        .setDaemon(true)
                        .build());
    }
}
