package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestedSelectionsTest {
    private static final TableSelection SHOP = new TableSelection(List.of("shop.*"), List.of());
    private static final TableSelection BANK = new TableSelection(List.of("bank.*"), List.of());
    private static final TableSelection NO_CARDS = new TableSelection(List.of(), List.of("*.cards"));
    private static final TableSelection NO_USERS = new TableSelection(List.of(), List.of("*.users"));

    @Test
    void logHoldsTheTablesOfEachBackup() {
        assertThat(addSelections(SHOP, BANK, SHOP)).containsExactly(SHOP, BANK);
        assertThat(addSelections(NO_CARDS, NO_USERS, NO_CARDS)).containsExactly(NO_CARDS, NO_USERS);
    }

    @Test
    void occasionalBackupCausesNoGap() {
        assertThat(addSelections(SHOP, NO_CARDS, BANK)).containsExactly(NO_CARDS);
        assertThat(addSelections(NO_CARDS, new TableSelection(List.of(), List.of("*.cards", "*.users"))))
                .containsExactly(NO_CARDS);
    }

    @Test
    void backupOfAllTablesSupersedesEveryOther() {
        assertThat(addSelections(SHOP, NO_CARDS, TableSelection.ALL, NO_USERS, BANK))
                .containsExactly(TableSelection.ALL);
    }

    @Test
    void safetyBackupCountsOnlyAsTheFirst() {
        BackupEntry safety = new BackupEntry(
                BackupId.generate(),
                new BackupParameters(BANK, false, Duration.ofMinutes(1), null, new Epoch(1)),
                new RecordHeader(
                        1,
                        Instant.EPOCH,
                        RestoreId.generate(Instant.EPOCH, new Random(1)).value()),
                null,
                null,
                null,
                null);

        assertThat(RequestedSelections.NONE.addSelection(SHOP).addBackup(safety).selections())
                .containsExactly(SHOP);
        assertThat(RequestedSelections.NONE.addBackup(safety).selections()).containsExactly(BANK);
    }

    private static List<TableSelection> addSelections(TableSelection... selections) {
        RequestedSelections requested = RequestedSelections.NONE;
        for (TableSelection selection : selections) {
            requested = requested.addSelection(selection);
        }
        return requested.selections();
    }
}
