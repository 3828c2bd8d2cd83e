package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogRecord;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.ClusterMatch;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * One seed: a cluster and its clone run every operation on one repository under faults, and adopt it in turn. The two
 * share the simulated nodes, and differ only in the machine IDs that their managers see.
 */
final class TwoOwnerScenario {
    private static final BackupSettings SETTINGS =
            new BackupSettings(Duration.ofSeconds(4), Duration.ofMillis(1_500), Duration.ofSeconds(1), false);
    private static final List<Double> FAULT_RATES = List.of(0.0, 0.004, 0.02);
    private static final int STEP_COUNT = 60;

    /** The clone's clocks are this far ahead, so that a record's time reveals its writer to the checker alone. */
    private static final Duration CLONE_CLOCK_SKEW = Duration.ofDays(365 * 200);

    private static final Instant CLONE_TIME_THRESHOLD = Instant.parse("2100-01-01T00:00:00Z");

    enum Bug {
        NONE,
        /** The identity consists only of values that a disk image copies. */
        IDENTITY_IS_COPIED,
        /** Only start records are checked, against the identity that they carry. */
        WRITER_IS_NOT_CHECKED
    }

    private enum Site {
        ORIGINAL,
        CLONE
    }

    private interface Operation {
        void run(SimulatedManager manager) throws InterruptedException;
    }

    private final Environment environment;
    private final Bug bug;
    private final SimulatedManager[] managers = new SimulatedManager[4];
    private int runningOperationCount;

    private TwoOwnerScenario(Environment environment, Bug bug) {
        this.environment = environment;
        this.bug = bug;
    }

    /** Returns how often each fault and outcome occurred, or throws an error that names the seed and the violation. */
    static Map<String, Long> runSeed(long seed, Bug bug) {
        try (Environment environment = new Environment(seed, PlantedBug.NONE)) {
            TwoOwnerScenario scenario = new TwoOwnerScenario(environment, bug);
            scenario.runUnderFaults();
            scenario.checkRecovery(scenario.checkWriters());
            return environment.getCounts();
        } catch (InterruptedException | RuntimeException | AssertionError e) {
            throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private void runUnderFaults() throws InterruptedException {
        startManager(Site.ORIGINAL).runBackup(TableSelection.ALL, null);
        environment.setFaultRate(environment.selectAny(FAULT_RATES).orElseThrow());
        for (int step = 0; step < STEP_COUNT; step++) {
            environment.scheduler.sleep(environment.random.nextInt(200));
            runRandomStep();
        }
        environment.setFaultRate(0);
        do {
            environment.scheduler.sleep(FaultyStore.MAX_DELAY_MILLIS);
        } while (runningOperationCount > 0);
        environment.scheduler.sleep(FaultyStore.MAX_DELAY_MILLIS);
    }

    private void runRandomStep() {
        ScheduleSlot slot =
                new ScheduleSlot("periodic", Instant.ofEpochSecond(environment.scheduler.getTimeMillis() / 2_000));
        switch (environment.random.nextInt(30)) {
            case 0, 1 -> startOperation(manager -> manager.runBackup(TableSelection.ALL, null));
            case 2, 3 -> startOperation(manager -> manager.runBackup(TableSelection.ALL, slot));
            case 4 -> startOperation(SimulatedManager::takeOverBackup);
            case 5 -> startOperation(SimulatedManager::cancelBackup);
            case 6 -> startOperation(SimulatedManager::expireBackup);
            case 7 -> startOperation(SimulatedManager::applyRetention);
            case 8 -> startOperation(SimulatedManager::changeHold);
            case 9 -> startOperation(SimulatedManager::pinBackup);
            case 10 -> startOperation(manager -> manager.runCleanup(false));
            case 11 -> startOperation(SimulatedManager::recordOwnerChanges);
            case 12 -> startOperation(SimulatedManager::adoptRepository);
            case 13 -> {
                SimulatedNode node =
                        environment.selectAny(environment.cluster.getNodes()).orElseThrow();
                node.reachable = false;
                environment.scheduler.schedule(environment.random.nextInt(6_000), () -> node.reachable = true);
            }
            default -> environment.cluster.writeRow();
        }
    }

    private void startOperation(Operation operation) {
        int index = environment.random.nextInt(managers.length);
        if (managers[index] == null || !managers[index].process.isAlive()) {
            managers[index] = startManager(index % 2 == 0 ? Site.ORIGINAL : Site.CLONE);
        }
        SimulatedManager manager = managers[index];
        runningOperationCount++;
        environment.scheduler.startTask(() -> {
            try {
                operation.run(manager);
            } catch (CatalogRefusalException e) {
                environment.incrementCount(e.getRefusal().getCode());
            } catch (StoreException | ClusterUnavailableException e) {
                environment.incrementCount("failed operation");
            } catch (InterruptedException e) {
                throw new AssertionError("Nothing interrupts a simulated task", e);
            } finally {
                runningOperationCount--;
            }
        });
    }

    private SimulatedManager startManager(Site site) {
        SimulatedManager manager =
                new SimulatedManager(environment, SETTINGS, site == Site.CLONE ? CLONE_CLOCK_SKEW : Duration.ZERO);
        manager.network.machineId = bug == Bug.IDENTITY_IS_COPIED ? Site.ORIGINAL.name() : site.name();
        if (bug == Bug.WRITER_IS_NOT_CHECKED) {
            manager.catalog.restrictWriter(recorded -> ClusterMatch.SAME);
        }
        return manager;
    }

    /** Checks that the last cluster to adopt wrote each record other than a restore's, and returns the final owner. */
    private Site checkWriters() {
        Catalog catalog = environment.checker.openCatalog();
        long lastPosition = catalog.read().position();
        Site owner = Site.ORIGINAL;
        for (long position = 1; position <= lastPosition; position++) {
            CatalogRecord record = catalog.readRecord(position);
            Site writer = record.header().time().isAfter(CLONE_TIME_THRESHOLD) ? Site.CLONE : Site.ORIGINAL;
            String type = record.event().getTypeName();
            if (type.equals("repository_adopted")) {
                owner = writer;
            }
            verify(
                    writer == owner || type.startsWith("restore_"),
                    "two owners: %s wrote %s while %s was the owner",
                    writer,
                    type,
                    owner);
            environment.incrementCount(type + " by " + (writer == owner ? writer : "a non-owner"));
        }
        return owner;
    }

    private void checkRecovery(Site owner) throws InterruptedException {
        SimulatedManager manager = startManager(owner);
        BackupId id = manager.runBackup(TableSelection.ALL, null);
        BackupEntry backup = manager.catalog.read().getBackup(id);
        verify(backup.isRestorable(), "the owner's backup after the faults is %s", backup);
    }
}
