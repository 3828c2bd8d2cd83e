package io.schemafence.repository.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.CatalogFixture;
import io.schemafence.repository.catalog.HistoryFixture;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.RetentionEvents;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SourceResolverTest {
    private static final TableSelection ORDERS = new TableSelection(List.of("shop.orders"), List.of());
    private static final TableSelection WITHOUT_ORDERS = new TableSelection(List.of(), List.of("shop.orders"));

    private final HistoryFixture history = new HistoryFixture();
    private final BackupId whole = history.addHourly(Map.of());

    @Test
    void eachTableResolvesToItsOwnNewestRestorableBackup() {
        BackupId partial = history.addHourly(Map.of("shop.orders", ReasonCode.HEADER_MISMATCH));

        assertThat(resolveLatest(WITHOUT_ORDERS))
                .isEqualTo(new ResolvedSource(history.getState().getBackup(partial), List.of()));
        assertPassesOver(resolveLatest(ORDERS), partial);
        assertThatThrownBy(() -> resolveLatest(TableSelection.ALL))
                .hasMessageContainingAll(whole.value(), partial.value(), "--exclude 'shop.orders'");
        assertPassesOver(
                new SourceResolver(history.getStore(), history.getState()).resolveRestorable("latest"), partial);
        assertThat(new SourceResolver(history.getStore(), history.getState())
                        .resolveNewest("latest")
                        .id())
                .isEqualTo(partial);
    }

    @Test
    void backupWithoutRestorableTablesIsPassedOverWithAWarning() {
        BackupId useless = history.addHourly(Map.of("*.*", ReasonCode.INSUFFICIENT_COVERAGE));
        assertPassesOver(resolveLatest(TableSelection.ALL), useless);
    }

    @Test
    void narrowedScheduleSupersedesItsEarlierBackupsButAnotherScheduleDoesNot() {
        BackupId other = history.addScheduled("orders", ORDERS);
        assertPassesOver(resolveLatest(TableSelection.ALL), other);

        BackupId narrowed = history.addScheduled("hourly", WITHOUT_ORDERS);
        assertThatThrownBy(() -> resolveLatest(TableSelection.ALL))
                .hasMessageContainingAll(whole.value(), narrowed.value());
        assertThat(new SourceResolver(history.getStore(), history.getState())
                        .resolveRestorable("latest")
                        .source()
                        .id())
                .isEqualTo(narrowed);
    }

    @Test
    void safetyBackupIsNeverLatest() {
        history.addManual(RestoreId.generate().value(), ORDERS);
        assertThat(resolveLatest(ORDERS).source().id()).isEqualTo(whole);
    }

    @Test
    void backupBetweenAnAdoptionAndTheRestoreIsRefusedUntilTheFormerOneIsReleased() {
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, whole));
        assertThat(resolveLatest(TableSelection.ALL).source().id()).isEqualTo(whole);

        BackupId empty = history.addHourly(Map.of());
        assertThatThrownBy(() -> resolveLatest(ORDERS)).hasMessageContainingAll(whole.value(), empty.value());
        assertThat(new SourceResolver(history.getStore(), history.getState())
                        .resolveRestorable("latest")
                        .warnings())
                .singleElement()
                .asString()
                .contains(whole.value());

        history.appendEvent(new RetentionEvents.HoldChanged(whole, false));
        assertThat(resolveLatest(TableSelection.ALL).source().id()).isEqualTo(empty);
    }

    @Test
    void releaseOfLatestIsRefusedWhileOnlyAnOlderBackupIsHeld() {
        history.appendEvent(new RetentionEvents.HoldChanged(whole, true));
        SourceResolver.checkReleaseOfLatest(history.getState(), whole);

        BackupId newer = history.addHourly(Map.of());

        assertThatThrownBy(() -> SourceResolver.checkReleaseOfLatest(history.getState(), newer))
                .hasMessageContainingAll(newer + ", which is not held", "Held: " + whole);
    }

    private void assertPassesOver(ResolvedSource resolved, BackupId newer) {
        assertThat(resolved.source().id()).isEqualTo(whole);
        assertThat(resolved.warnings()).singleElement().asString().contains(newer.value());
    }

    private ResolvedSource resolveLatest(TableSelection selection) {
        return new SourceResolver(history.getStore(), history.getState()).resolveTables("latest", selection);
    }
}
