package io.schemafence.manager.simulation;

import static com.google.common.base.Verify.verify;

import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.cluster.ClusterUnavailableException;
import io.schemafence.manager.schedule.BackupSchedule;
import io.schemafence.manager.schedule.BackupScheduler;
import io.schemafence.manager.schedule.RetentionService;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.Heartbeats;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One seed: three managers with different policies run the real scheduler and retention under faults, while single tables
 * break and recover and the schedule's selection changes.
 */
final class ScheduleScenario {
    /** Bugs that the scenario must catch, planted at the boundaries of the product code. */
    enum Bug {
        NONE,
        /** A scheduled backup is started without its slot. */
        SLOT_NOT_RECORDED,
        /** A broken table is committed as restorable. */
        TABLE_PROBLEM_NOT_RECORDED,
        /** Every manager publishes its policy under the same name. */
        POLICIES_OVERWRITE_EACH_OTHER
    }

    private static final int SLOT_MILLIS = 10_000;
    private static final int STEP_COUNT = 80;
    private static final int QUIET_SLOT_COUNT = 7;
    private static final TableSelection NARROWED = new TableSelection(List.of(), List.of("shop.table_7"));

    private final Environment environment;
    private final Bug bug;
    private final SimulatedManager[] managers = new SimulatedManager[3];
    private final int[] keptCounts;
    private final ScheduleChecker checker;
    private final Set<String> brokenTables = new HashSet<>();
    private TableSelection selection = TableSelection.ALL;

    private ScheduleScenario(Environment environment, Bug bug) {
        this.environment = environment;
        this.bug = bug;
        keptCounts = environment.random.ints(managers.length, 1, 6).toArray();
        checker =
                new ScheduleChecker(environment, IntStream.of(keptCounts).max().orElseThrow());
    }

    /** Returns how often each fault and outcome occurred, or throws an error that names the seed and the violation. */
    static Map<String, Long> runSeed(long seed, Bug bug) {
        try (Environment environment = new Environment(seed, PlantedBug.NONE)) {
            ScheduleScenario scenario = new ScheduleScenario(environment, bug);
            scenario.runUnderFaults();
            scenario.checkRecovery();
            return environment.getCounts();
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private void runUnderFaults() {
        IntStream.range(0, managers.length).forEach(this::restartManager);
        environment.setFaultRate(
                environment.selectAny(List.of(0.0, 0.002, 0.01)).orElseThrow());
        for (int step = 0; step < STEP_COUNT; step++) {
            environment.scheduler.sleep(environment.random.nextInt(4_000));
            injectChange();
            checker.checkNewRecords();
        }
    }

    private void injectChange() {
        int index = environment.random.nextInt(managers.length);
        switch (environment.random.nextInt(30)) {
            case 0, 1 -> brokenTables.add("table_" + index);
            case 2 -> brokenTables.remove("table_" + index);
            case 3 -> selection = NARROWED;
            case 4, 5 -> managers[index].process.crash();
            case 6, 7, 8, 9, 10 -> restartManager(index);
            case 11, 12, 13 -> {
                SimulatedNode node =
                        environment.selectAny(environment.cluster.getNodes()).orElseThrow();
                node.reachable = false;
                environment.scheduler.schedule(
                        environment.random.nextInt(3 * SLOT_MILLIS), () -> node.reachable = true);
            }
            default -> environment.cluster.writeRow();
        }
    }

    /** The broken tables stay broken. Every slot must get a backup, and retention must leave only what it has to keep. */
    private void checkRecovery() {
        environment.setFaultRate(0);
        IntStream.range(0, managers.length).forEach(this::restartManager);
        environment.scheduler.sleep(5 * SLOT_MILLIS - environment.scheduler.getTimeMillis() % SLOT_MILLIS - 100);
        checker.checkNewRecords();
        int slotCount = checker.getFilledSlotCount();
        environment.scheduler.sleep(QUIET_SLOT_COUNT * SLOT_MILLIS);
        checker.checkNewRecords();
        verify(checker.getFilledSlotCount() == slotCount + QUIET_SLOT_COUNT, "a slot without faults got no backup");
        checker.checkNothingIsOverdue(selection);
    }

    private void restartManager(int index) {
        if (managers[index] != null) {
            managers[index].process.crash();
        }
        SimulatedManager manager = new SimulatedManager(environment, RandomScenario.SETTINGS, Duration.ZERO);
        managers[index] = manager;
        String managerId = "manager" + (bug == Bug.POLICIES_OVERWRITE_EACH_OTHER ? 0 : index) + "-0";
        new Heartbeats(environment.store).sendHeartbeat(managerId);
        RetentionService retention = new RetentionService(
                manager.catalog,
                new Heartbeats(new FaultyStore(environment, manager.process)),
                state -> true,
                managerId,
                new ManagerPolicy(
                        true, new RetentionPolicy(keptCounts[index], 0, 0, 0, 0, ZoneOffset.UTC), List.of("periodic")));
        InstantSource time =
                () -> Instant.parse("2027-01-01T00:00:00Z").plusMillis(environment.scheduler.getTimeMillis());
        BackupScheduler scheduler = new BackupScheduler(
                List.of(new BackupSchedule("periodic", "*/10 * * * * *", ZoneOffset.UTC, selection)),
                manager.catalog,
                request -> runBackup(manager, request, time.instant()),
                time.withZone(ZoneOffset.UTC));
        repeatTask(manager, 1_000, scheduler::startDueBackups);
        repeatTask(manager, 2_000, () -> retention.applyPolicies(managerId, false));
        repeatTask(manager, 17_000, () -> {
            manager.takeOverBackup();
            return null;
        });
    }

    private BackupId runBackup(SimulatedManager manager, BackupRequest request, Instant now)
            throws InterruptedException {
        BackupId id = BackupId.generate(now, environment.random);
        Map<Boolean, List<TableDefinition>> tablesByBroken =
                environment.cluster.getSchema(environment.cluster.getEpoch()).getTablesList().stream()
                        .filter(table -> request.selection().matches(table.getKeyspace(), table.getName()))
                        .collect(Collectors.partitioningBy(table -> brokenTables.contains(table.getName())));
        if (bug != Bug.TABLE_PROBLEM_NOT_RECORDED) {
            environment.cluster.headerMismatches.put(
                    id.value(),
                    tablesByBroken.get(true).stream()
                            .map(table -> TableFinding.newBuilder()
                                    .setTableId(table.getId())
                                    .build())
                            .toList());
        }
        checker.recordRequest(
                id,
                request,
                tablesByBroken.get(false).stream().map(TableDefinition::getName).toList(),
                tablesByBroken.get(true).isEmpty());
        return manager.runBackup(id, request.selection(), bug == Bug.SLOT_NOT_RECORDED ? null : request.slot());
    }

    private void repeatTask(SimulatedManager manager, int intervalMillis, Callable<?> task) {
        environment.scheduler.startTask(() -> {
            while (manager.process.isAlive()) {
                manager.process.sleep(intervalMillis);
                try {
                    task.call();
                } catch (StoreException | CatalogRefusalException | ClusterUnavailableException e) {
                    environment.incrementCount("refused or failed operation");
                } catch (Exception e) {
                    throw new AssertionError(e);
                }
            }
        });
    }
}
