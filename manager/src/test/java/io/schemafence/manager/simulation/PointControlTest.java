package io.schemafence.manager.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.schemafence.manager.history.AuditLog;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.RecoveryWindow;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.ControlEvents;
import io.schemafence.repository.catalog.LogPolicy;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RestoreEvents;
import io.schemafence.repository.catalog.RestoreProgress;
import io.schemafence.repository.catalog.RestoreScope;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.SeriesUsage;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When simulated managers take recovery points, and when those expire. All times are simulated. */
class PointControlTest {
    private static final Duration WINDOW = Duration.ofMinutes(5);

    private final Environment environment = new Environment(1, PlantedBug.NONE);
    private final SimulatedManager manager = startManager("original", Duration.ZERO);

    @BeforeEach
    void takeFirstPoints() throws InterruptedException {
        environment.logPolicy = new LogPolicy(Duration.ofMinutes(1), List.of(), WINDOW);
        manager.startLogs();
        runManagers(Duration.ofSeconds(100), manager);
    }

    @AfterEach
    void closeEnvironment() {
        environment.close();
    }

    @Test
    void windowAdvancesAndPointsStayOutOfTheCatalog() throws InterruptedException {
        runManagers(WINDOW.multipliedBy(2), manager);
        manager.runCleanup(false);

        RecoveryWindow window = readWindow();
        assertThat(Duration.between(window.earliest(), window.latest()))
                .isBetween(WINDOW.minusSeconds(30), WINDOW.plusSeconds(120));
        assertThat(window.gaps()).isEmpty();
        assertThat(environment.store.list(ObjectKeys.POINTS_PREFIX)).hasSize(window.pointCount());
        assertThat(manager.catalog.read().listBackups()).hasSize(1);
        assertThat(AuditLog.readEntries(environment.checker.openCatalog(), 1_000, Long.MAX_VALUE))
                .noneMatch(entry -> entry.toString().contains("point-"));
    }

    @Test
    void oneOfTwoManagersTakesPointsAndTheOtherContinuesWithinAMinute() throws InterruptedException {
        SimulatedManager other = startManager("original", Duration.ZERO);
        runManagers(Duration.ofSeconds(90), manager, other);
        long pointCount = environment.getCounts().get("point");

        runManagers(Duration.ofSeconds(150), manager, other);
        assertThat(environment.getCounts().get("point") - pointCount).isBetween(4L, 5L);

        for (SimulatedManager survivor : List.of(other, manager)) {
            String latestId = readWindow().latestId();
            runManagers(Duration.ofSeconds(50), survivor);
            assertThat(readWindow().latestId()).isNotEqualTo(latestId);
            runManagers(Duration.ofSeconds(60), manager, other);
        }
        assertThat(readWindow().gaps()).isEmpty();
    }

    @Test
    void oneOfTwoManagersThatTookPointsAtOnceKeepsTheInterval() throws InterruptedException {
        SimulatedManager first = startManager("original", Duration.ZERO);
        SimulatedManager second = startManager("original", Duration.ZERO);
        environment.checker.stopChecks();
        first.controlLogs(Duration.ofSeconds(1));
        second.controlLogs(Duration.ofSeconds(1));
        var unused = List.of(first.catalog.read(), second.catalog.read());
        long pointCount = readWindow().pointCount();
        first.takeDuePoint();
        BackupId firstId = BackupId.parse(readWindow().latestId());
        String key = RecoveryPoints.getEntryKey(
                first.catalog.read().getSeriesOfPoint(firstId).id(), firstId);
        byte[] entry = environment.store.find(key).orElseThrow();
        // The second manager polls before the first one has published its point.
        environment.store.delete(List.of(key));
        second.takeDuePoint();
        assertThat(environment.store.createIfAbsent(key, entry)).isTrue();
        assertThat(readWindow().pointCount() - pointCount).isEqualTo(2);

        runManagers(Duration.ofSeconds(32), first, second);

        assertThat(readWindow().pointCount() - pointCount).isEqualTo(3);
    }

    @Test
    void outageLongerThanTheWindowExpiresNoPointAndIsListedAsAGap() throws InterruptedException {
        RecoveryWindow before = readWindow();
        int seriesCount = manager.catalog.read().pointSeries().size();
        environment.cluster.setCmsAvailable(false);

        runManagers(WINDOW.plusMinutes(1), manager);
        assertThat(readWindow()).isEqualTo(before);
        assertThat(manager.catalog.read().pointSeries()).hasSize(seriesCount + 1);

        environment.cluster.setCmsAvailable(true);
        runManagers(Duration.ofSeconds(10), manager);
        assertThat(readWindow().gaps())
                .containsExactly(
                        new RecoveryWindow.Gap(before.latest(), readWindow().latest()));
    }

    @Test
    void pauseStopsPointsAndTheirExpiry() throws InterruptedException {
        RecoveryWindow before = readWindow();
        manager.catalog.append("operator", new ControlEvents.SchedulePauseChanged(true));

        runManagers(WINDOW.multipliedBy(2), manager);

        assertThat(readWindow()).isEqualTo(before);
    }

    @Test
    void windowOfZeroExpiresAllPointsExceptThoseOfARunningRestore() throws InterruptedException {
        BackupId restoredId = BackupId.parse(readWindow().earliestId());
        BackupId newestId = BackupId.parse(readWindow().latestId());
        RestoreId restoreId = startRestore(restoredId);
        environment.logPolicy = new LogPolicy(Duration.ofMinutes(1), List.of());
        manager.publishLogPolicy(true);

        runManagers(Duration.ofSeconds(2), manager);
        manager.runCleanup(true);
        assertThat(readWindow().earliestId()).isEqualTo(restoredId.value());
        assertThatThrownBy(() -> startRestore(newestId)).hasMessageContaining("has expired");

        manager.catalog.append(
                "operator",
                new RestoreEvents.RestoreEnded(
                        restoreId, "manager", null, RestoreProgress.createInitial(List.of(), List.of()), true));
        runManagers(Duration.ofSeconds(2), manager);
        manager.runCleanup(false);
        assertThat(readWindow()).isNull();
        assertThat(environment.store.list("")).noneMatch(object -> object.key().contains("/point"));
    }

    @Test
    void adoptionHoldsThePointsAndStopsTheFormerOwner() throws InterruptedException {
        RecoveryWindow before = readWindow();
        SimulatedManager adopter = startManager("clone", Duration.ZERO);
        adopter.adoptRepository();
        runManagers(Duration.ofSeconds(70), manager);
        assertThat(readWindow().latestId()).isEqualTo(before.latestId());

        adopter.startLogs();
        runManagers(WINDOW.multipliedBy(2), adopter);
        adopter.runCleanup(true);
        assertThat(readWindow().earliestId()).isEqualTo(before.earliestId());

        adopter.catalog.append("operator", new RetentionEvents.HoldChanged(BackupId.parse(before.latestId()), false));
        runManagers(Duration.ofSeconds(35), adopter);
        assertThat(readWindow().earliest()).isAfter(before.latest());
    }

    @Test
    void clockThatIsAYearAheadExpiresNoPoint() throws InterruptedException {
        environment.logPolicy = new LogPolicy(Duration.ofMinutes(1), List.of(), Duration.ofDays(1));
        manager.publishLogPolicy(true);
        String earliestId = readWindow().earliestId();

        runManagers(Duration.ofSeconds(100), startManager("original", Duration.ofDays(365)));
        assertThat(readWindow().latestId()).startsWith("point-2028");
        runManagers(Duration.ofSeconds(200), manager);

        assertThat(readWindow().earliestId()).isEqualTo(earliestId);
        assertThat(readWindow().latestId()).startsWith("point-2027");
    }

    @Test
    void pointAfterOneFromAFastClockIsTheLatest() throws InterruptedException {
        environment.logPolicy = new LogPolicy(Duration.ofHours(1), List.of(), Duration.ofDays(1));
        manager.publishLogPolicy(true);
        runManagers(Duration.ofSeconds(50), startManager("original", Duration.ofMinutes(20)));
        BackupId futureId = BackupId.parse(readWindow().latestId());

        runManagers(Duration.ofSeconds(50), manager);

        assertThat(BackupId.parse(readWindow().latestId()).parseTime()).isBefore(futureId.parseTime());
    }

    @Test
    void repairRemovesThePointsThatARollbackHasRevived() throws InterruptedException {
        ObjectStore store = environment.checker.getUncheckedStore();
        Map<String, byte[]> older = store.list(ObjectKeys.CATALOG_PREFIX)
                .collect(Collectors.toMap(StoredObject::key, object -> store.get(object.key())));
        manager.publishLogPolicy(false);
        runManagers(Duration.ofSeconds(2), manager);
        manager.runCleanup(false);
        environment.checker.stopChecks();
        store.delete(
                store.list(ObjectKeys.CATALOG_PREFIX).map(StoredObject::key).toList());
        older.forEach(store::put);
        assertThat(readWindow()).isNotNull();

        new RecoveryPoints(store)
                .deletePointsWithoutRoot(environment.checker.openCatalog().read(), Runnable::run);

        assertThat(readWindow()).isNull();
    }

    @Test
    void pointThatVanishesWithoutACatalogRecordIsRecordedAsLost() throws InterruptedException {
        BackupId id = BackupId.parse(readWindow().latestId());
        String key = RecoveryPoints.getEntryKey(
                manager.catalog.read().getSeriesOfPoint(id).id(), id);
        environment.checker.stopChecks();
        environment.store.delete(List.of(key));

        runManagers(Duration.ofSeconds(40), manager);

        assertThat(manager.catalog.read().reuse().damagedKeys()).containsOnlyKeys(key);
        assertThat(readWindow().latest()).isAfter(id.parseTime());
    }

    @Test
    void seriesWhoseFirstEntryIsStillInFlightDoesNotExpireAsEmpty() throws InterruptedException {
        environment.logPolicy = new LogPolicy(Duration.ofHours(1), List.of(), Duration.ofDays(1));
        manager.publishLogPolicy(true);
        var unused = manager.runBackup(TableSelection.ALL, null);
        runManagers(Duration.ofSeconds(31), manager);
        PointSeries series = manager.catalog.read().findOpenSeries().orElseThrow();
        ObjectStore store = environment.checker.getUncheckedStore();
        Map<String, byte[]> delayedEntries = store.list(ObjectKeys.POINTS_PREFIX + series.id() + "/")
                .collect(Collectors.toMap(StoredObject::key, object -> store.get(object.key())));
        assertThat(delayedEntries).isNotEmpty();
        environment.checker.stopChecks();
        store.delete(delayedEntries.keySet());

        SimulatedManager other = startManager("original", Duration.ZERO);
        unused = other.runBackup(TableSelection.ALL, null);
        runManagers(Duration.ofSeconds(2), other);
        delayedEntries.forEach(store::put);

        CatalogState state = other.catalog.read();
        assertThat(state.findOpenSeries().orElseThrow().id()).isNotEqualTo(series.id());
        assertThat(new RecoveryPoints(store).listPoints(state)).anyMatch(id -> id.isPointOf(series.id()));
    }

    @Test
    void seriesThatWasJudgedEmptyGetsNoPoint() throws InterruptedException {
        RecoveryWindow before = readWindow();
        environment.logPolicy = new LogPolicy(Duration.ofHours(1), List.of(), WINDOW);
        manager.publishLogPolicy(true);
        var unused = manager.runBackup(TableSelection.ALL, null);
        environment.cluster.setCmsAvailable(false);
        runManagers(Duration.ofSeconds(31), manager);
        assertThat(SeriesUsage.EMPTY.claimSeries(
                        environment.store,
                        manager.catalog.read().findOpenSeries().orElseThrow().id()))
                .isTrue();

        environment.cluster.setCmsAvailable(true);
        assertThatThrownBy(() -> runManagers(Duration.ofSeconds(31), manager)).hasMessageContaining("was closed");

        assertThat(readWindow()).isEqualTo(before);
    }

    @CanIgnoreReturnValue
    private RestoreId startRestore(BackupId pointId) {
        RestoreId id = RestoreId.generate(Instant.EPOCH, environment.random);
        manager.catalog.append(
                "operator",
                new RestoreEvents.RestoreStarted(
                        id,
                        pointId,
                        manager.catalog.read().owner(),
                        "manager",
                        ByteString.copyFromUtf8("plan"),
                        new RestoreScope(1, 0, 0, List.of()),
                        RestoreProgress.createInitial(List.of(), List.of())));
        return id;
    }

    private void runManagers(Duration duration, SimulatedManager... managers) throws InterruptedException {
        long endMillis = environment.scheduler.getTimeMillis() + duration.toMillis();
        while (environment.scheduler.getTimeMillis() < endMillis) {
            environment.cluster.writeRow();
            for (SimulatedManager running : managers) {
                running.controlLogs(Duration.ofMillis(500));
                running.takeDuePoint();
            }
        }
    }

    private RecoveryWindow readWindow() {
        return RecoveryWindow.readListing(
                        environment.store, environment.checker.openCatalog().read())
                .recoveryWindow();
    }

    private SimulatedManager startManager(String machineId, Duration clockSkew) {
        SimulatedManager started = new SimulatedManager(environment, RandomScenario.SETTINGS, clockSkew);
        started.network.machineId = machineId;
        return started;
    }
}
