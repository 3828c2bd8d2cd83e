package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.manager.backup.BackupRequest;
import io.schemafence.manager.restore.PreparedRestore;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.RestoreEntry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One restore under random faults, range movements and racing clients. Then the faults end, and the outcome is checked. */
final class RestoreScenario {
    private final List<TargetManager> managers = new ArrayList<>();
    private final Set<BackupId> safetyBackupIds = new HashSet<>();
    private final Environment environment;
    private final SimulationScheduler scheduler;
    private final SplittableRandom random;
    private final TablePlan.Action action;
    private final boolean readOnly;
    private final boolean shuffled;
    private final SimulatedTarget target;
    private final SimulatedManager sourceManager;
    private final RestoreId id;

    private RestoreScenario(Environment environment, PlantedRestoreBug bug, boolean shuffled) {
        this.environment = environment;
        this.shuffled = shuffled;
        scheduler = environment.scheduler;
        random = environment.random;
        action = environment
                .selectAny(List.of(TablePlan.Action.CREATE, TablePlan.Action.FILL, TablePlan.Action.REPLACE))
                .orElseThrow();
        readOnly = action != TablePlan.Action.REPLACE && random.nextInt(4) == 0;
        target = new SimulatedTarget(environment, bug, action != TablePlan.Action.CREATE);
        sourceManager = new SimulatedManager(environment, RandomScenario.SETTINGS, Duration.ZERO);

        id = RestoreId.generate(Instant.parse("2027-01-01T00:00:00Z"), random);
    }

    /** Returns how often each kind of event occurred, or throws an {@link AssertionError} that names the seed. */
    static Map<String, Long> runSeed(long seed, PlantedRestoreBug bug) {
        return runSeed(seed, bug, target -> {});
    }

    static Map<String, Long> runSeed(long seed, PlantedRestoreBug bug, Consumer<SimulatedTarget> setup) {
        try (Environment environment = new Environment(seed, PlantedBug.NONE)) {
            RestoreScenario scenario = new RestoreScenario(environment, bug, seed % 2 == 0);
            setup.accept(scenario.target);
            scenario.runScenario();
            return environment.getCounts();
        } catch (AssertionError | RuntimeException | InterruptedException e) {
            throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
        }
    }

    private void runScenario() throws InterruptedException {
        BackupId backupId = sourceManager.runBackup(TableSelection.ALL, null);
        long startPosition = environment.checker.openCatalog().read().position();
        managers.add(startManager());
        managers.add(startManager());
        managers.get(0).startRestore(prepareRestore(backupId));
        environment.setFaultRate(0.01 * random.nextInt(3));
        for (int remainingCount = random.nextInt(30); remainingCount > 0; remainingCount--) {
            scheduler.sleep(random.nextInt(random.nextBoolean() ? 200 : 3_000));
            injectEvent();
        }
        for (int second = 0; second < 90; second += 10) {
            scheduler.sleep(10_000);
            target.deleteRow();
            resumeIfAbandoned();
        }
        environment.setFaultRate(0);
        do {
            assertThat(scheduler.getTimeMillis())
                    .withFailMessage(() ->
                            "The restore does not finish: " + readEntry().progress() + ", fill records "
                                    + target.getMembers().stream()
                                            .map(node -> node + " "
                                                    + Optional.ofNullable(node.fillRecord)
                                                            .map(record -> record.getSummary()
                                                                    .getVersion()))
                                            .toList())
                    .isLessThan(Duration.ofMinutes(30).toMillis());
            resumeIfAbandoned();
            scheduler.sleep(30_000);
        } while (!readEntry().isReleased()
                || target.table.isBlocked()
                || target.getMembers().stream().anyMatch(node -> node.fillRecord != null));
        checkOutcome(readEntry());
        if (readOnly) {
            assertThat(environment.checker.openCatalog().read().position())
                    .as("position after a read-only restore")
                    .isEqualTo(startPosition);
        }
    }

    private void injectEvent() {
        TargetNode node = environment.selectAny(target.getMembers()).orElseThrow();
        int managerIndex = random.nextInt(managers.size());
        switch (random.nextInt(20)) {
            case 0, 1 -> {
                node.running = false;
                scheduler.schedule(random.nextInt(60_000), node::resumeNode);
            }
            case 2 -> {
                node.agentPaused = true;
                scheduler.schedule(random.nextInt(90_000), () -> node.agentPaused = false);
            }
            case 3 -> node.endJob();
            case 4 -> target.addNode();
            case 5 -> target.removeNode(node);
            case 6 -> target.replaceDisk(node);
            case 7 -> target.raiseReplication();
            case 8 -> restartManager(readOnly ? 1 : managerIndex);
            case 9 -> managers.get(managerIndex).process.pause(random.nextInt(30_000));
            case 10, 11 -> managers.get(managerIndex).takeOverRestore(id);
            case 12 -> injectConflict(managers.get(managerIndex));
            case 13, 14 -> target.deleteRow();
            case 15 -> {
                // One closed port lasts, so the restore ends only if the node's sources get other readers.
                node.peerPortClosed |= target.allNodes.stream().noneMatch(other -> other.peerPortClosed);
                target.writeRow();
            }
            default -> target.writeRow();
        }
    }

    /** Does something that may end the restore. */
    private void injectConflict(TargetManager manager) {
        int choice = random.nextInt(3);
        if (choice == 0) {
            manager.cancelRestore(id);
        } else if (choice == 1) {
            target.truncateTable();
        } else if (action == TablePlan.Action.FILL) {
            target.runOtherRestore();
        }
    }

    private void checkOutcome(RestoreEntry restore) {
        assertThat(target.table.granted || action == TablePlan.Action.CREATE)
                .as("the table has its grants")
                .isTrue();
        assertThat(target.table.isGuarded()).as("the grants still have a guard").isFalse();
        if (!restore.isCompleted()) {
            String reason = restore.failure().message();
            environment.incrementCount("failed restore");
            assertThat(reason)
                    .as("only a conflict ends a restore")
                    .containsAnyOf("Cancelled", "truncated", "changed since the plan");
            if (action == TablePlan.Action.REPLACE && !target.table.getId().equals(TargetTable.ORIGINAL.getId())) {
                assertThat(reason)
                        .contains("schemafence restore " + restore.progress().safetyBackupId() + " --replace");
            }
            return;
        }
        environment.incrementCount("completed " + (readOnly ? "read-only" : action));
        assertThat(target.table.isMarked()).as("the table is marked").isFalse();
        for (int key : target.keys) {
            boolean isExpected = target.expectedKeys.contains(key);
            target.getReplicas(key)
                    .forEach(node -> assertThat(node.keys.contains(key))
                            .as("%s %s %s", node, isExpected ? "lacks row" : "has deleted row", key)
                            .isEqualTo(isExpected));
        }
    }

    private RestoreEntry readEntry() {
        return Iterables.getOnlyElement(managers.get(0)
                .lifecycle
                .listRestores(environment.checker.openCatalog().read()));
    }

    private void resumeIfAbandoned() {
        IntStream.range(0, managers.size())
                .filter(index -> !managers.get(index).process.isAlive())
                .forEach(this::restartManager);
        if (managers.stream().noneMatch(TargetManager::runsRestore)) {
            managers.get(0).takeOverRestore(id);
        }
    }

    private void restartManager(int index) {
        managers.set(index, startManager()).process.crash();
    }

    private TargetManager startManager() {
        // A faulty store also crashes the process, which a read-only restore does not survive.
        TargetManager manager = new TargetManager(target, this::startSafetyBackup, !readOnly || !managers.isEmpty());
        manager.startFiller();
        return manager;
    }

    /** The source cluster supplies the catalog records. Random faults end, because no manager would resume that backup. */
    private void startSafetyBackup(BackupRequest request) {
        if (safetyBackupIds.add(request.id())) {
            environment.setFaultRate(0);
            target.takeSafetyBackup();
            if (safetyBackupIds.size() == 1 && random.nextInt(3) == 0) {
                scheduler.schedule(random.nextInt(2_000), () -> {
                    target.table.dropTriggers();
                    target.writeRow();
                });
            }
            scheduler.startTask(() -> {
                try {
                    sourceManager.runBackup(request.id(), TableSelection.ALL, null);
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            });
        }
        while (environment.checker.openCatalog().read().findBackup(request.id()).isEmpty()) {
            scheduler.sleep(100);
        }
    }

    private PreparedRestore prepareRestore(BackupId backupId) {
        RestorePlan.Builder plan = RestorePlan.newBuilder()
                .setEpoch(target.table.epoch)
                .setSafetyBackup(true)
                .addKeyspaces(TargetTable.KEYSPACE)
                .addTables(TablePlan.newBuilder()
                        .setAction(action)
                        .setSourceId(TargetTable.ORIGINAL.getId())
                        .setSourceKeyspace("shop")
                        .setTarget(action == TablePlan.Action.FILL ? TargetTable.ORIGINAL : TargetTable.RESTORED)
                        .setReplacedId(
                                action == TablePlan.Action.REPLACE ? TargetTable.ORIGINAL.getId() : ByteString.EMPTY));
        if (shuffled) {
            plan.setShuffle(TargetShuffle.createPlan(4, 7, 3));
        }
        return new PreparedRestore(
                id,
                backupId,
                plan.build(),
                new ClusterIdentity("target", List.of()),
                readOnly,
                true,
                0,
                target.getMembers().stream().map(TargetNode::describeState).toList(),
                List.of());
    }
}
