package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import io.schemafence.manager.backup.BackupSettings;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.WriterId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.CatalogFaultException;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogRepair;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.cleanup.Cleanup;
import io.schemafence.repository.cleanup.CleanupOptions;
import io.schemafence.repository.repair.RepairReport;
import io.schemafence.repository.repair.RepositoryRepair;
import io.schemafence.repository.retention.Expiry;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** One seed in which the repository is rolled back, or loses one metadata object, while three managers work on it. */
final class RepositoryDamageScenario {
    private static final BackupSettings SETTINGS =
            new BackupSettings(Duration.ofSeconds(4), Duration.ofMillis(1_500), Duration.ofSeconds(1), false);

    private interface Operation {
        void run(SimulatedManager manager) throws InterruptedException;
    }

    private final Environment environment;
    private final SplittableRandom random;
    private final ObjectStore store;
    private final SimulatedManager[] managers = new SimulatedManager[3];

    /** The backups that were requested after the last rollback, and reported as restorable. */
    private final Set<BackupId> acknowledgedBackups = new TreeSet<>();

    private int runningOperationCount;
    private boolean rolledBack;

    private RepositoryDamageScenario(Environment environment) {
        this.environment = environment;
        random = environment.random;
        store = environment.checker.getUncheckedStore();
    }

    /** Returns how often each fault and outcome occurred, or throws an error that names the seed and the violation. */
    static Map<String, Long> runSeed(long seed, PlantedBug bug) {
        try (Environment environment = new Environment(seed, bug)) {
            RepositoryDamageScenario scenario = new RepositoryDamageScenario(environment);
            scenario.takeBackup(scenario.startManager());
            environment.setFaultRate(environment.random.nextBoolean() ? 0 : 0.002);
            scenario.runSteps();
            if (seed % 2 == 0) {
                scenario.runRollback();
            } else {
                scenario.runCorruption();
            }
            scenario.checkRepair();
            return environment.getCounts();
        } catch (InterruptedException | RuntimeException | AssertionError e) {
            throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private void runCorruption() {
        // Until its mirror exists a record is not acknowledged, although another process may have read it.
        String key = environment
                .selectAny(environment.checker.listWrittenKeys().stream()
                        .filter(name -> store.findSize(name).isPresent())
                        .filter(name -> !ObjectKeys.hasKind(name, "pack"))
                        .filter(name -> environment.bug == PlantedBug.RECORD_STORED_ONCE
                                || store.findSize(name.replace("/records/", "/mirrors/"))
                                        .isPresent())
                        .toList())
                .orElseThrow();
        environment.incrementCount(
                "damaged " + key.replaceAll(".*(records|mirrors|checkpoints|root|schema|manifest).*", "$1"));
        if (random.nextBoolean()) {
            store.delete(List.of(key));
        } else {
            store.put(key, new byte[store.get(key).length]);
        }
        runSteps();
        awaitOperations();
        verify(findFault().isEmpty(), "one damaged object stopped the writers: %s", findFault());
        checkRestorableBackups();
    }

    private void runRollback() {
        String prefix = random.nextBoolean() ? "" : ObjectKeys.CATALOG_PREFIX;
        environment.incrementCount(prefix.isEmpty() ? "repository rollback" : "catalog rollback");
        Map<String, byte[]> older = copyObjects(prefix);
        // Otherwise a backup could lose packs without the log losing a record, which no catalog can notice.
        awaitOperations();
        runSteps();
        SimulatedManager observer = startManager();
        observer.catalog.append("operator", new ControlEvents.RateLimitChanged(0L));
        environment.setFaultRate(random.nextBoolean() ? 0 : 0.002);
        runSteps();
        environment.checker.stopChecks();
        store.delete(copyObjects(prefix).keySet());
        older.forEach(store::put);
        rolledBack = true;
        acknowledgedBackups.clear();
        managers[0] = null;
        runSteps();
        awaitOperations();
        if (!observer.process.isAlive()) {
            return;
        }
        try {
            observer.catalog.read();
        } catch (CatalogFaultException e) {
            environment.incrementCount("rollback noticed");
        }
        verify(findFault().isPresent(), "the rollback stopped no writer, although a manager had seen a lost record");
    }

    private void checkRepair() throws InterruptedException {
        RepairReport report =
                new RepositoryRepair(store, Clock.systemUTC(), Runnable::run).repairRepository("operator", false);
        verify(
                rolledBack || report.damagedBackups().isEmpty(),
                "one damaged object damaged %s",
                report.damagedBackups());
        report.damagedBackups().forEach(id -> environment.incrementCount("backup damaged by a rollback"));
        Set<WriterId> known = environment.checker.openCatalog().confirmState().getKnownWriters();
        CatalogState state = environment.checker.openCatalog().read();
        for (BackupId id : acknowledgedBackups) {
            verify(
                    known.contains(id)
                            && state.findBackup(id)
                                    .map(BackupEntry::isCommitted)
                                    .orElse(true),
                    "acknowledged backup %s has vanished",
                    id);
        }
        checkRestorableBackups();
        SimulatedManager manager = startManager();
        environment.cluster.getNodes().forEach(node -> node.epoch = environment.cluster.getEpoch());
        // The simulated agents, unlike the real ones, do not check that a pinned backup's packs exist.
        new Expiry(manager.catalog).expireBackups("operator", report.damagedBackups(), false);
        BackupId id = manager.runBackup(TableSelection.ALL, null);
        verify(
                manager.catalog.read().getBackup(id).isRestorable(),
                "the backup after the repair is %s",
                manager.catalog.read().getBackup(id));
        manager.runCleanup(false);
        checkRestorableBackups();
    }

    private void runSteps() {
        for (int count = 5 + random.nextInt(25); count > 0; count--) {
            environment.scheduler.sleep(random.nextInt(300));
            environment.cluster.writeRow();
            switch (random.nextInt(8)) {
                case 0, 1 -> startOperation(this::takeBackup);
                case 2, 3 -> startOperation(SimulatedManager::expireBackup);
                case 4, 5 -> startOperation(this::runCleanup);
                case 6 -> environment.cluster.changeSchema();
                default -> {}
            }
        }
    }

    private void takeBackup(SimulatedManager manager) throws InterruptedException {
        boolean wasRolledBack = rolledBack;
        BackupId id = manager.runBackup(TableSelection.ALL, null);
        if (wasRolledBack == rolledBack
                && manager.catalog
                        .getCachedState()
                        .findBackup(id)
                        .filter(BackupEntry::isRestorable)
                        .isPresent()) {
            acknowledgedBackups.add(id);
        }
    }

    /** Only the one batch that a cleanup had confirmed before the rollback may delete what a listed backup needs. */
    private void runCleanup(SimulatedManager manager) {
        AtomicInteger allowedBatchCount = new AtomicInteger(rolledBack ? 0 : 1);
        ObjectStore observed = new ForwardingObjectStore(new FaultyStore(environment, manager.process)) {
            @Override
            public void delete(Collection<String> keys) {
                if (rolledBack && isNeeded(keys)) {
                    environment.incrementCount("rollback during a deletion");
                    verify(
                            allowedBatchCount.getAndDecrement() > 0,
                            "cleanup deleted %s on a state that the store no longer holds",
                            keys);
                }
                super.delete(keys);
            }
        };
        new Cleanup(observed, manager.catalog, Runnable::run).run("operator", CleanupOptions.DEFAULT);
    }

    private boolean isNeeded(Collection<String> keys) {
        return environment.checker.openCatalog().read().backups().keySet().stream()
                .anyMatch(id -> !Collections.disjoint(environment.checker.getCommittedKeys(id), keys));
    }

    private void checkRestorableBackups() {
        environment.checker.openCatalog().read().listBackups().stream()
                .filter(BackupEntry::isRestorable)
                .forEach(environment.checker::checkBackup);
    }

    private Optional<String> findFault() {
        return new CatalogRepair(store, Clock.systemUTC()).findFault();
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

    /** Ends the random faults, and waits for every operation and late write. */
    private void awaitOperations() {
        environment.setFaultRate(0);
        do {
            environment.scheduler.sleep(FaultyStore.MAX_DELAY_MILLIS);
        } while (runningOperationCount > 0);
        environment.scheduler.sleep(FaultyStore.MAX_DELAY_MILLIS);
    }

    private SimulatedManager startManager() {
        return new SimulatedManager(environment, SETTINGS, Duration.ZERO);
    }

    private Map<String, byte[]> copyObjects(String prefix) {
        return store.list(prefix).map(StoredObject::key).collect(Collectors.toMap(key -> key, store::get));
    }
}
