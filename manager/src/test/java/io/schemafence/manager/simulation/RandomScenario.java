package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RestoreEntry;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One seed: overlapping operations on three managers under faults, then a recovery that must succeed. */
final class RandomScenario {
    static final BackupSettings SETTINGS =
            new BackupSettings(Duration.ofSeconds(4), Duration.ofMillis(1_500), Duration.ofSeconds(1), false);
    private static final TableSelection ONE_TABLE = new TableSelection(List.of("shop.table_0"), List.of());
    private static final List<Double> FAULT_RATES = List.of(0.0, 0.001, 0.004, 0.02);
    private static final int STEP_COUNT = 100;

    /** Spans more than two windows. */
    private static final int POINT_STEP_COUNT = 250;

    enum Variant {
        PLAIN,
        /** The replication also changes, and disks are rolled back. */
        DATA_GAPS,
        /** Continuous backup is on for most of the time. */
        CONTINUOUS,
        /** Managers also take recovery points. */
        POINTS
    }

    private interface Operation {
        void run(SimulatedManager manager) throws InterruptedException;
    }

    private final Environment environment;
    private final SplittableRandom random;
    private final Variant variant;
    private final SimulatedManager[] managers = new SimulatedManager[3];
    private int runningOperationCount;

    private RandomScenario(Environment environment, Variant variant) {
        this.variant = variant;
        this.environment = environment;
        this.random = environment.random;
    }

    /** Returns how often each fault and outcome occurred, or throws an error that names the seed and the violation. */
    static Map<String, Long> runSeed(long seed, PlantedBug bug) {
        return runSeed(seed, bug, Variant.PLAIN);
    }

    static Map<String, Long> runSeed(long seed, PlantedBug bug, Variant variant) {
        try (Environment environment = new Environment(seed, bug)) {
            RandomScenario scenario = new RandomScenario(environment, variant);
            scenario.runUnderFaults();
            scenario.checkRecovery();
            Map<String, Long> counts = environment.getCounts();
            counts.put("event", environment.scheduler.getEventCount());
            return counts;
        } catch (InterruptedException | RuntimeException | AssertionError e) {
            throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private void runUnderFaults() throws InterruptedException {
        // Cleanup is incremental only in a repository that has more than a few backups.
        SimulatedManager first = startManager();
        if (variant == Variant.POINTS) {
            environment.logPolicy = new LogPolicy(Duration.ofSeconds(2), List.of(), Duration.ofSeconds(10));
        }
        for (int count = random.nextInt(3) == 0 ? 7 : 0; count > 0; count--) {
            environment.cluster.writeRow();
            first.runBackup(TableSelection.ALL, null);
        }
        if (isContinuous()) {
            first.runBackup(TableSelection.ALL, null);
            first.publishLogPolicy(true);
        }
        environment.setFaultRate(environment.selectAny(FAULT_RATES).orElseThrow());
        for (int step = 0; step < (variant == Variant.POINTS ? POINT_STEP_COUNT : STEP_COUNT); step++) {
            environment.scheduler.sleep(random.nextInt(200));
            changeCluster();
            if (variant == Variant.DATA_GAPS) {
                changeReplicas();
            } else if (isContinuous()) {
                changeLogs();
            }
            if (variant == Variant.POINTS) {
                startOperation(random.nextInt(30) == 0 ? SimulatedManager::pinPoint : SimulatedManager::takeDuePoint);
            }
            startRandomOperation();
        }
    }

    private boolean isContinuous() {
        return variant == Variant.CONTINUOUS || variant == Variant.POINTS;
    }

    private void changeCluster() {
        SimulatedCluster cluster = environment.cluster;
        SimulatedNode node = environment.selectAny(cluster.getNodes()).orElseThrow();
        switch (random.nextInt(100)) {
            case 0 -> injectOutage("node outage", isHealthy -> node.running = isHealthy);
            case 1 -> injectOutage("partition", isHealthy -> node.reachable = isHealthy);
            case 2 -> injectOutage("CMS outage", cluster::setCmsAvailable);
            case 3, 4 ->
                injectOutage(
                        "slow upload", isHealthy -> node.packUploadMillis = isHealthy ? 100 : random.nextInt(6_000));
            case 5, 6, 7 ->
                injectOutage(
                        "slow snapshot", isHealthy -> node.snapshotMillis = isHealthy ? 50 : random.nextInt(2_000));
            case 8, 9 -> {
                environment.incrementCount("agent restart");
                node.agent.restart();
            }
            case 10, 11, 12, 13, 14 -> cluster.moveRange();
            case 15, 16, 17, 18, 19, 20, 21, 22, 23, 24 -> cluster.changeSchema();
            default -> cluster.writeRow();
        }
    }

    private void changeReplicas() {
        SimulatedCluster cluster = environment.cluster;
        SimulatedNode node = environment.selectAny(cluster.getNodes()).orElseThrow();
        switch (random.nextInt(100)) {
            case 0, 1, 2 -> cluster.changeReplication();
            case 3, 4, 5 -> cluster.rollBackDisk(node);
            case 6, 7, 8, 9 -> cluster.repairRanges();
            case 10, 11, 12 -> injectOutage("partition", isHealthy -> node.reachable = isHealthy);
            default -> {}
        }
    }

    private void changeLogs() {
        SimulatedNode node =
                environment.selectAny(environment.cluster.getNodes()).orElseThrow();
        switch (random.nextInt(50)) {
            case 0 -> startOperation(manager -> manager.publishLogPolicy(false));
            case 1, 2, 3, 4, 5 -> startOperation(manager -> manager.publishLogPolicy(true));
            case 6 -> {
                environment.incrementCount("log gap");
                node.commitLog.invalidateBases();
            }
            case 7, 8, 9, 10 ->
                injectOutage("failing session writes", isHealthy -> node.sessionWritesFail = !isHealthy);
            default -> startOperation(SimulatedManager::controlLogs);
        }
    }

    private void startRandomOperation() {
        ScheduleSlot slot =
                new ScheduleSlot("periodic", Instant.ofEpochSecond(environment.scheduler.getTimeMillis() / 5_000));
        switch (random.nextInt(100)) {
            case 0, 1, 2, 3 -> startOperation(manager -> manager.runBackup(TableSelection.ALL, null));
            case 4, 5, 6 -> startOperation(manager -> manager.runBackup(TableSelection.ALL, slot));
            case 7 -> startOperation(manager -> manager.runBackup(ONE_TABLE, null));
            case 8, 9, 10 -> startOperation(SimulatedManager::takeOverBackup);
            case 11 -> startOperation(SimulatedManager::cancelBackup);
            case 12, 13, 14 -> startOperation(SimulatedManager::expireBackup);
            case 15 -> startOperation(SimulatedManager::applyRetention);
            case 16 -> startOperation(SimulatedManager::changeHold);
            case 17, 18 -> startOperation(SimulatedManager::pinBackup);
            case 19, 20, 21, 22 -> startOperation(manager -> manager.runCleanup(false));
            case 23 ->
                startOperation(manager -> {
                    environment.incrementCount("manager pause");
                    manager.process.pause(random.nextInt(8_000));
                });
            default -> {}
        }
    }

    private void injectOutage(String name, Consumer<Boolean> healthSetter) {
        environment.incrementCount(name);
        healthSetter.accept(false);
        environment.scheduler.schedule(random.nextInt(6_000), () -> healthSetter.accept(true));
    }

    private void startOperation(Operation operation) {
        int index = random.nextInt(managers.length);
        if (managers[index] == null || !managers[index].process.isAlive()) {
            managers[index] = startManager();
        }
        SimulatedManager manager = managers[index];
        runningOperationCount++;
        environment.scheduler.startTask(() -> {
            try {
                operation.run(manager);
            } catch (StoreException | CatalogRefusalException | ClusterUnavailableException e) {
                environment.incrementCount("refused or failed operation");
            } catch (InterruptedException e) {
                throw new AssertionError("Nothing interrupts a simulated task", e);
            } finally {
                runningOperationCount--;
            }
        });
    }

    /** Cancels the restores of points that crashed managers have left. With continuous backup off, all points then expire. */
    private static void releasePoints(SimulatedManager manager) throws InterruptedException {
        for (RestoreEntry restore : manager.catalog.read().restores().values()) {
            if (restore.isRunning() && restore.backupId().isPoint()) {
                manager.catalog.append(
                        "operator",
                        new RestoreEvents.RestoreEnded(
                                restore.id(),
                                null,
                                new Reason(ReasonCode.CANCELLED, "Cancelled"),
                                restore.progress(),
                                true));
            }
        }
        manager.takeDuePoint();
    }

    private SimulatedManager startManager() {
        return new SimulatedManager(
                environment, SETTINGS, Duration.ofMinutes(random.nextBoolean() ? 0 : random.nextInt(-3_000, 3_000)));
    }

    /** Once the faults and the log lag stop, every operation ends, a new backup is restorable, and cleanup leaves no garbage. */
    private void checkRecovery() throws InterruptedException {
        environment.setFaultRate(0);
        environment.cluster.getNodes().forEach(node -> node.epoch = environment.cluster.getEpoch());
        do {
            environment.scheduler.sleep(FaultyStore.MAX_DELAY_MILLIS);
        } while (runningOperationCount > 0);
        environment.scheduler.sleep(FaultyStore.MAX_DELAY_MILLIS);
        SimulatedManager manager = startManager();
        while (manager.catalog.read().listBackups().stream().anyMatch(BackupEntry::isRunning)) {
            manager.takeOverBackup();
        }
        if (isContinuous()) {
            new LogRecoveryCheck(environment, manager).checkSessions();
        }
        if (variant == Variant.POINTS) {
            releasePoints(manager);
        }
        BackupId id = manager.runBackup(TableSelection.ALL, null);
        manager.runCleanup(true);
        CatalogState state = manager.catalog.read();
        verify(state.getBackup(id).isRestorable(), "the backup after the faults is %s", state.getBackup(id));
        verify(state.equals(environment.checker.openCatalog().read()), "a checkpoint differs from the records");
        environment.checker.checkNoGarbage();
    }
}
