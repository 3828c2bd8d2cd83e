package io.schemafence.manager.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.manager.backup.BackupDependencies;
import io.schemafence.manager.backup.BackupFailedException;
import io.schemafence.manager.backup.BackupLifecycle;
import io.schemafence.manager.backup.BackupProgress;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.backup.BackupStart;
import io.schemafence.manager.backup.PointLifecycle;
import io.schemafence.manager.cluster.Cluster;
import io.schemafence.manager.cluster.ClusterOwnership;
import io.schemafence.manager.cluster.OwnerRecorder;
import io.schemafence.manager.continuous.LogController;
import io.schemafence.manager.continuous.PointService;
import io.schemafence.manager.continuous.SessionService;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.Refusal;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.repository.catalog.RestoreScope;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.repository.cleanup.CleanupReport;
import io.schemafence.repository.retention.Expiry;
import io.schemafence.store.ObjectStore;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One manager process: the real backup procedure, catalog, retention and cleanup on simulated time, store and agents. */
public final class SimulatedManager {
    static final String RETENTION_ACTOR = "retention";

    public final SimulatedProcess process;
    final Catalog catalog;
    final SimulatedNetwork network;
    final LogController logController;

    private final Environment environment;
    private final String managerId;
    private final Clock clock;
    private final ObjectStore store;
    private final BackupLifecycle lifecycle;
    private final Cluster cluster;
    private final ClusterOwnership ownership;
    private final SessionService sessions;
    private final PointService points;
    /** The time from the start of the last recovery point until its checks had ended. */
    long lastPointMillis;

    private boolean controllingLogs;
    private boolean takingPoint;

    /** Starts a manager whose wall clock is wrong by {@code clockSkew}. */
    public SimulatedManager(Environment environment, BackupSettings settings, Duration clockSkew) {
        this.environment = environment;
        process = new SimulatedProcess(environment.scheduler);
        managerId = "manager-" + Integer.toHexString(environment.random.nextInt());
        Instant origin = Instant.parse("2027-01-01T00:00:00Z").plus(clockSkew);
        InstantSource time = () -> origin.plusMillis(environment.scheduler.getTimeMillis());
        clock = time.withZone(ZoneOffset.UTC);
        store = new FaultyStore(environment, process);
        catalog = new Catalog(store, clock, environment.scheduler::startTask);
        network = new SimulatedNetwork(environment, process);
        cluster = new Cluster(
                environment.cluster.getNodes().stream()
                        .map(SimulatedNode::getAddress)
                        .toList(),
                network,
                process::createTaskQueue);
        BackupDependencies dependencies = new BackupDependencies(
                settings, store, catalog, cluster, network, environment.scheduler::startTask, process::createTaskQueue);
        ownership = dependencies.ownership();
        catalog.restrictWriter(ownership);
        lifecycle = new BackupLifecycle(dependencies, managerId, clock);
        Supplier<Duration> monotonicClock = process.createTaskQueue()::getTime;
        logController = new LogController(
                catalog, cluster, ownership, network, dependencies.rootManifests()::readManifest, monotonicClock);
        sessions = new SessionService(
                catalog, CatalogState::managerPolicies, managerId, clock, monotonicClock, environment.random);
        PointLifecycle pointLifecycle = new PointLifecycle(dependencies, managerId, clock);
        points = new PointService(
                catalog,
                store,
                (state, id) -> {
                    environment.checker.recordRequest(id);
                    long startMillis = environment.scheduler.getTimeMillis();
                    pointLifecycle.takePoint(state, id);
                    lastPointMillis = environment.scheduler.getTimeMillis() - startMillis;
                },
                managerId,
                clock,
                monotonicClock,
                environment.random);
    }

    /** Starts a backup and runs it in the calling task. {@code slot} is null unless the backup is scheduled. */
    public BackupId runBackup(TableSelection selection, ScheduleSlot slot) throws InterruptedException {
        return runBackup(BackupId.generate(clock.instant(), environment.random), selection, slot);
    }

    @CanIgnoreReturnValue
    BackupId runBackup(BackupId id, TableSelection selection, ScheduleSlot slot) throws InterruptedException {
        environment.checker.recordRequest(id);
        BackupStart start = lifecycle.prepareStart(new BackupRequest("operator", selection, false, id, slot));
        environment.scheduler.startTask(start::appendRecord);
        lifecycle.runBackup(start, new BackupProgress());
        var unused = start.getState();
        return id;
    }

    /** Takes over and finishes a running backup, whether or not its manager is still working on it. */
    public void takeOverBackup() throws InterruptedException {
        CatalogState state = catalog.read();
        Optional<BackupId> id = selectBackup(
                state,
                backup -> state.findLease(backup.id())
                        .filter(lease -> !lease.managerId().equals(managerId))
                        .isPresent());
        if (id.isPresent()) {
            List<ClusterMember> members = lifecycle
                    .findMembersForTakeover(state)
                    .orElseThrow(() -> new CatalogRefusalException(
                            Refusal.FOREIGN_CLUSTER, "No node that the repository knows is reachable"));
            catalog.append(
                    managerId,
                    new ControlEvents.LeaseAcquired(
                            id.get(),
                            managerId,
                            state.findLease(id.get()).orElseThrow().generation()));
            lifecycle.resumeBackup(id.get(), members, new BackupProgress());
        }
    }

    public void cancelBackup() throws InterruptedException {
        Optional<BackupId> id = selectBackup(catalog.read(), BackupEntry::isRunning);
        if (id.isPresent()) {
            lifecycle.cancelBackup(id.get(), "operator");
        }
    }

    void adoptRepository() throws InterruptedException {
        catalog.append(
                "operator",
                new OwnershipEvents.RepositoryAdopted(cluster.discoverNodes().getIdentity()));
    }

    void recordOwnerChanges() throws InterruptedException {
        new OwnerRecorder(cluster, ownership, catalog, managerId).recordChanges();
    }

    /** Makes the following backups continuous. */
    public void startLogs() throws InterruptedException {
        runBackup(TableSelection.ALL, null);
        publishLogPolicy(true);
        controlLogs();
    }

    void publishLogPolicy(boolean enabled) {
        LogPolicy log = enabled ? environment.logPolicy : null;
        catalog.append(
                managerId,
                new RetentionEvents.ManagerPolicyPublished(
                        "manager",
                        new ManagerPolicy(
                                true, new RetentionPolicy(1, 0, 0, 0, 0, ZoneOffset.UTC), List.of("periodic"), log)));
    }

    /** Runs one iteration of the tasks of continuous backup, on a state that may be stale. */
    void controlLogs() throws InterruptedException {
        if (controllingLogs) {
            return;
        }
        controllingLogs = true;
        try {
            if (environment.random.nextBoolean()) {
                cluster.readMembers();
                catalog.read();
            }
            if (ownership.ownsRepository(catalog.getCachedState())) {
                sessions.rotateSessions(logController.getNodeLogs().values());
            }
            logController.configureAgents();
        } finally {
            controllingLogs = false;
        }
    }

    void controlLogs(Duration duration) throws InterruptedException {
        for (long millis = 0; millis < duration.toMillis(); millis += 500) {
            catalog.read();
            controlLogs();
            environment.scheduler.sleep(500);
        }
    }

    /** Runs one iteration of the task of recovery points, on a state that may be stale. */
    void takeDuePoint() throws InterruptedException {
        if (takingPoint) {
            return;
        }
        takingPoint = true;
        try {
            if (ownership.ownsRepository(catalog.getCachedState())) {
                var unused = points.takeDuePoint();
            }
        } catch (BackupFailedException e) {
            environment.incrementCount("failed point");
        } finally {
            takingPoint = false;
        }
    }

    void expireBackup() {
        selectBackup(catalog.read(), backup -> !backup.isRunning())
                .ifPresent(id -> new Expiry(catalog).expireBackups("operator", List.of(id), false));
    }

    void applyRetention() {
        new Expiry(catalog)
                .applyPolicy(
                        RETENTION_ACTOR,
                        new RetentionPolicy(1 + environment.random.nextInt(12), 1, 0, 0, 0, ZoneOffset.UTC),
                        false);
    }

    void changeHold() {
        selectBackup(catalog.read(), backup -> true)
                .ifPresent(id -> catalog.append(
                        "operator", new RetentionEvents.HoldChanged(id, environment.random.nextBoolean())));
    }

    /** Pins a backup for a while, as a restore does. The choice comes from a state that may be stale. */
    void pinBackup() throws InterruptedException {
        pinForRestore(() -> selectBackup(catalog.getCachedState(), BackupEntry::isCommitted));
    }

    void pinPoint() throws InterruptedException {
        pinForRestore(() -> environment.selectAny(new RecoveryPoints(store).listPoints(catalog.getCachedState())));
    }

    private void pinForRestore(Supplier<Optional<BackupId>> selector) throws InterruptedException {
        ClusterIdentity target = cluster.discoverNodes().getIdentity();
        selector.get().ifPresent(backupId -> {
            RestoreId id = RestoreId.generate(clock.instant(), environment.random);
            catalog.append(
                    "operator",
                    new RestoreEvents.RestoreStarted(
                            id,
                            backupId,
                            target,
                            managerId,
                            ByteString.copyFromUtf8("plan"),
                            new RestoreScope(1, 0, 0, List.of()),
                            RestoreProgress.createInitial(List.of(), List.of())));
            process.sleep(environment.random.nextInt(8_000));
            catalog.append(
                    managerId,
                    new RestoreEvents.RestoreEnded(
                            id, managerId, null, RestoreProgress.createInitial(List.of(), List.of()), true));
        });
    }

    void runCleanup(boolean full) {
        Catalog view = environment.bug == PlantedBug.CLEANUP_IGNORES_PINS
                ? CatalogBugs.copyWithoutPins(environment.checker.openCatalog())
                : environment.bug == PlantedBug.CLEANUP_IGNORES_SERIES
                        ? CatalogBugs.copyWithoutSeriesPins(environment.checker.openCatalog())
                        : catalog;
        CleanupReport report = new Cleanup(store, view, Runnable::run).run(managerId, new CleanupOptions(false, full));
        environment.incrementCount(report.full() ? "full cleanup" : "incremental cleanup");
    }

    private Optional<BackupId> selectBackup(CatalogState state, Predicate<BackupEntry> filter) {
        return environment.selectAny(
                state.listBackups().stream().filter(filter).map(BackupEntry::id).toList());
    }
}
