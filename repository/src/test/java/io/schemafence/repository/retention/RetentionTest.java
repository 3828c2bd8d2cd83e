package io.schemafence.repository.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.catalog.HistoryFixture;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RecordedLoss;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.RetentionPolicy;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static final RetentionPolicy LAST_TWO = new RetentionPolicy(2, 0, 0, 0, 0, ZoneOffset.UTC);
    private static final Map<String, ReasonCode> CORRUPT = Map.of("shop.orders", ReasonCode.CORRUPT_SOURCE_FILE);
    private static final TableSelection LOGS = new TableSelection(List.of("logs.*"), List.of());
    private static final TableSelection WITHOUT_LOGS = new TableSelection(List.of(), List.of("logs.*"));

    private final HistoryFixture history = new HistoryFixture();

    @Test
    void permanentProblemKeepsOnlyTheTablesLastGoodBackup() {
        List<BackupId> good = addBackups(3, () -> history.addHourly(Map.of()));
        List<BackupId> later = addBackups(25, () -> history.addHourly(CORRUPT));
        assertThat(applyPolicy(LAST_TWO)).containsExactly(good.get(2), later.get(23), later.get(24));
    }

    @Test
    void transientProblemKeepsTheTablesCountsWhileOthersExpire() {
        List<BackupId> good = addBackups(3, () -> history.addHourly(Map.of()));
        List<BackupId> later =
                addBackups(25, () -> history.addHourly(Map.of("shop.*", ReasonCode.INSUFFICIENT_COVERAGE)));
        assertThat(applyPolicy(LAST_TWO)).containsExactly(good.get(1), good.get(2), later.get(23), later.get(24));
    }

    @Test
    void outageOfAllTablesExpiresNothing() {
        addBackups(2, () -> history.addHourly(Map.of()));
        addBackups(5, () -> history.addHourly(Map.of("*.*", ReasonCode.INSUFFICIENT_COVERAGE)));
        assertThat(applyPolicy(LAST_TWO)).hasSize(7);
    }

    @Test
    void eachKeptPeriodHoldsEachTable() {
        List<BackupId> firstDay = addBackups(23, () -> history.addHourly(Map.of()));
        BackupId lastOfFirstDay = history.addHourly(CORRUPT);
        BackupId secondDay = history.addHourly(Map.of());
        assertThat(applyPolicy(new RetentionPolicy(0, 0, 2, 0, 0, ZoneOffset.UTC)))
                .containsExactly(firstDay.get(22), lastOfFirstDay, secondDay);
    }

    @Property(seed = "7", tries = 60)
    void everyTableKeepsItsNewestRestorableBackup(@ForAll long seed) {
        Random random = new Random(seed);
        HistoryFixture fixture = new HistoryFixture();
        Map<String, BackupId> newestByTable = new HashMap<>();
        for (int index = 0; index < 25; index++) {
            Map<String, ReasonCode> reasons = Stream.of("a.x", "a.y", "b.x", "a.*")
                    .filter(glob -> random.nextInt(3) > 0)
                    .collect(Collectors.toMap(
                            glob -> glob,
                            glob -> random.nextBoolean()
                                    ? ReasonCode.HEADER_MISMATCH
                                    : ReasonCode.INSUFFICIENT_COVERAGE));
            BackupId id = fixture.addHourly(reasons);
            Stream.of("a.x", "a.y", "a.z", "b.x", "b.y")
                    .filter(table -> !reasons.containsKey(table) && !reasons.containsKey(table.charAt(0) + ".*"))
                    .forEach(table -> newestByTable.put(table, id));
            fixture.appendEvent(
                    new RetentionEvents.BackupsExpired(Retention.selectExpired(fixture.getState(), LAST_TWO)));
            assertThat(fixture.getState().backups().keySet()).containsAll(newestByTable.values());
        }
    }

    @Test
    void formerSelectionAgesOutExceptForATablesNewestBackup() {
        List<BackupId> former = addBackups(3, () -> history.addHourly(Map.of()));
        RetentionPolicy lastThree = new RetentionPolicy(3, 0, 0, 0, 0, ZoneOffset.UTC);
        BackupId first = history.addScheduled("hourly", WITHOUT_LOGS);
        assertThat(applyPolicy(lastThree)).containsExactly(former.get(1), former.get(2), first);

        addBackups(5, () -> history.addScheduled("hourly", WITHOUT_LOGS));
        assertThat(applyPolicy(lastThree)).hasSize(4).startsWith(former.get(2));

        history.addScheduled("logs", LOGS);
        assertThat(applyPolicy(lastThree)).doesNotContainAnyElementsOf(former);
    }

    @Test
    void frequentScheduleDisplacesAnotherOnlyAfterThatOneIsRemoved() {
        publishPolicy("first", LAST_TWO, "hourly", "monthly");
        List<BackupId> monthly = addBackups(2, () -> history.addScheduled("monthly", LOGS));
        addBackups(5, () -> history.addHourly(Map.of()));
        assertThat(applyPolicy(LAST_TWO)).containsAll(monthly);

        publishPolicy("first", LAST_TWO, "hourly", "renamed");
        assertThat(applyPolicy(LAST_TWO)).containsAll(monthly);

        publishPolicy("first", LAST_TWO, "hourly");
        assertThat(applyPolicy(LAST_TWO)).doesNotContainAnyElementsOf(monthly);
    }

    @Test
    void safetyBackupsNeitherExpireNorFillACount() {
        addBackups(2, () -> history.addManual("operator", LOGS));
        addBackups(4, () -> history.addManual(RestoreId.generate().value(), LOGS));
        assertThat(applyPolicy(LAST_TWO)).hasSize(6);
    }

    @Test
    void everyPublishedPolicyAppliesUntilItIsRemoved() {
        addBackups(6, () -> history.addHourly(Map.of()));
        publishPolicy("second", new RetentionPolicy(4, 0, 0, 0, 0, ZoneOffset.UTC), "hourly");
        publishPolicy("third", null);
        assertThat(applyPolicy(LAST_TWO)).hasSize(6);

        history.appendEvent(new RetentionEvents.ManagerPolicyRemoved("third"));
        assertThat(applyPolicy(LAST_TWO)).hasSize(4);
    }

    @Test
    void formerOwnersPolicyAndSchedulesOutlastAdoptionsByAManagerOfTheSameName() {
        publishPolicy("first", new RetentionPolicy(200, 0, 0, 0, 0, ZoneOffset.UTC), "hourly", "monthly");
        addBackups(3, () -> history.addScheduled("monthly", LOGS));
        addBackups(4, () -> history.addHourly(Map.of()));
        String inheritedName = "first@" + (history.getState().position() + 1);
        for (int index = 0; index < 2; index++) {
            history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER));
            publishPolicy("first", LAST_TWO, "hourly");
            history.addHourly(Map.of());
        }
        assertThat(applyPolicy(LAST_TWO)).hasSize(9);

        history.appendEvent(new RetentionEvents.ManagerPolicyRemoved(inheritedName));
        assertThat(applyPolicy(LAST_TWO)).hasSize(4);
    }

    @Test
    void lastBackupBeforeALossOutlastsUncheckedAndPartialBackupsUntilItIsReleased() {
        BackupId last = history.addHourly(Map.of());
        history.setLosses(new DataLosses(Map.of(), true));
        addBackups(3, () -> history.addHourly(Map.of()));
        assertThat(applyPolicy(LAST_TWO)).contains(last);

        history.setLosses(new DataLosses(Map.of("loss", List.of()), false));
        history.addManual("operator", LOGS);
        history.setLosses(new DataLosses(Map.of("loss", List.of("shop")), false));
        addBackups(3, () -> history.addHourly(Map.of()));
        assertThat(applyPolicy(LAST_TWO)).contains(last);
        assertThat(history.getState().recovery().losses())
                .contains(new RecordedLoss(last, null, null, List.of("shop")));

        history.getState().holds().forEach(id -> history.appendEvent(new RetentionEvents.HoldChanged(id, false)));
        history.setLosses(new DataLosses(Map.of("loss", List.of("shop", "created_later")), false));
        BackupId beforeSecondLoss = history.addHourly(Map.of());
        assertThat(applyPolicy(LAST_TWO)).doesNotContain(last);

        history.setLosses(new DataLosses(Map.of("second loss", List.of("shop")), false));
        history.addHourly(Map.of());
        assertThat(history.getState().recovery().losses())
                .map(RecordedLoss::heldId)
                .containsExactly(beforeSecondLoss);
    }

    @Test
    void formerOwnersBackupsDoNotExpireBeforeTheRestore() {
        List<BackupId> former = addBackups(2, () -> history.addHourly(Map.of()));
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, former.get(1)));
        addBackups(4, () -> history.addHourly(Map.of()));
        assertThat(applyPolicy(LAST_TWO)).hasSize(4).containsAll(former);
    }

    private void publishPolicy(String manager, RetentionPolicy retention, String... schedules) {
        history.appendEvent(new RetentionEvents.ManagerPolicyPublished(
                manager, new ManagerPolicy(true, retention, List.of(schedules))));
    }

    /** Returns the backups that remain, oldest first. */
    private List<BackupId> applyPolicy(RetentionPolicy policy) {
        history.appendEvent(new RetentionEvents.BackupsExpired(Retention.selectExpired(history.getState(), policy)));
        return List.copyOf(history.getState().backups().keySet());
    }

    private static List<BackupId> addBackups(int count, Supplier<BackupId> addBackup) {
        return Stream.generate(addBackup).limit(count).toList();
    }
}
