package io.schemafence.repository.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.HistoryFixture;
import io.schemafence.repository.catalog.RetentionEvents;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** journal/include-schedules-have-no-latest.md */
class MonitoredBackupsTest {
    private static final TableSelection SHOP = new TableSelection(List.of("shop.*"), List.of());
    private static final TableSelection BANK = new TableSelection(List.of("bank.*"), List.of());

    private final HistoryFixture history = new HistoryFixture();

    @Test
    void eachIncludeScheduleCountsUntilABackupOfAllTablesFollows() {
        history.addManual("operator", TableSelection.ALL);
        BackupId bank = history.addScheduled("bank", BANK);
        assertMonitored(bank, List.of(bank));

        history.addScheduled("shop", SHOP);
        BackupId shop = history.addScheduled("shop", SHOP);
        assertMonitored(bank, List.of(shop, bank));

        BackupId whole = history.addManual("operator", TableSelection.ALL);
        assertMonitored(whole, List.of(whole));
    }

    @Test
    void includeScheduleCountsBesideOneThatExcludesItsTables() {
        BackupId bank = history.addScheduled("bank", BANK);
        BackupId rest = history.addScheduled("rest", new TableSelection(List.of(), List.of("bank.*")));

        assertMonitored(bank, List.of(rest, bank));
    }

    /** journal/exclude-schedules-hide-each-other.md */
    @Test
    void eachOfTwoSchedulesWithDifferentExcludesCounts() {
        BackupId shop = history.addScheduled("shop", new TableSelection(List.of(), List.of("bank.*")));
        BackupId bank = history.addScheduled("bank", new TableSelection(List.of(), List.of("shop.*")));

        assertThat(new MonitoredBackups(history.getState()).listUsable())
                .map(BackupEntry::id)
                .as("backups of two exclude schedules")
                .containsExactly(bank, shop);
        assertMonitored(shop, List.of(bank, shop));
    }

    @Test
    void scheduleWithoutABackupIsNotHiddenByAnother() {
        BackupId bank = history.addScheduled("bank", BANK);
        BackupId shop = history.addScheduled("shop", SHOP);

        history.appendEvent(new RetentionEvents.BackupsExpired(List.of(bank)));

        assertMonitored(null, List.of(shop));
    }

    @Test
    void partialBackupsDoNotCountBesideAScheduleOfAllTablesOrWithoutASchedule() {
        history.addManual("operator", SHOP);
        assertMonitored(null, List.of());

        BackupId whole = history.addHourly(Map.of());
        history.addScheduled("shop", SHOP);
        assertMonitored(whole, List.of(whole));
    }

    private void assertMonitored(BackupId expectedOldest, List<BackupId> expectedUsable) {
        MonitoredBackups monitored = new MonitoredBackups(history.getState());
        assertThat(monitored.findOldest(BackupEntry::isRestorable).map(BackupEntry::id))
                .isEqualTo(Optional.ofNullable(expectedOldest));
        assertThat(monitored.listUsable()).map(BackupEntry::id).isEqualTo(expectedUsable);
    }
}
