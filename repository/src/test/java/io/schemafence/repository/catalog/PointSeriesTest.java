package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.store.ObjectKeys;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PointSeriesTest {
    private static final TableSelection SHOP = new TableSelection(List.of("shop.*"), List.of());
    private static final TableSelection BANK = new TableSelection(List.of("bank.*"), List.of());

    private final CatalogFixture fixture = new CatalogFixture();
    private final Random random = new Random(1);
    private final SessionId seriesId = SessionId.generate(Instant.EPOCH, random);
    private final BackupId pointId = BackupId.generatePoint(seriesId, Instant.EPOCH, random);

    /** journal/failed-restore-loses-source-point.md */
    @Test
    void sourceOfAFailedRestoreStaysUntilABackupHasNoUnfinishedTable() {
        failRestoreOfPoint();
        assertThat(fixture.getCatalog().read().listExpirableSeries()).isEmpty();

        fixture.takeBackup(BANK);
        BackupId id = fixture.startBackup(TableSelection.ALL);
        BackupResult result = new BackupResult(
                BlobReference.newBuilder()
                        .setKey(ObjectKeys.createBackupKey(id, "root"))
                        .build(),
                BackupStatus.INCOMPLETE,
                new Epoch(7),
                Coverage.QUORUM,
                List.of(),
                100,
                10,
                0,
                new UnrestorableTables(Map.of("shop.orders", ReasonCode.RESTORE_UNFINISHED)),
                false,
                DataLosses.NONE);
        fixture.append(new BackupEvents.BackupCommitted(
                id,
                CatalogFixture.MANAGER,
                result,
                new Reason(ReasonCode.RESTORE_UNFINISHED, "shop.orders"),
                CatalogFixture.HOSTS,
                List.of()));
        assertThat(fixture.getCatalog().read().listExpirableSeries()).isEmpty();

        fixture.takeBackup(TableSelection.ALL);
        assertThat(fixture.getCatalog().read().listExpirableSeries()).hasSize(1);
    }

    /** journal/failed-restore-loses-source-point.md */
    @Test
    void sourceOfAFailedRestoreStaysWhileNoScheduleSelectsItsTarget() {
        failRestoreOfPoint("scratch.orders");
        BackupEvents.BackupStarted start = fixture.createStart(
                new TableSelection(List.of(), List.of("scratch.*")),
                CatalogFixture.CLUSTER,
                new ScheduleSlot("hourly", Instant.EPOCH));
        fixture.append(start);
        CatalogState state =
                fixture.append(CatalogFixture.createCommit(start.id(), BackupStatus.RESTORABLE, List.of()));

        assertThat(state.listExpirableSeries())
                .as("expirable series although no backup has examined the target")
                .isEmpty();

        RestoreId repeatedId = fixture.startRestore(pointId, "scratch.orders");
        fixture.append(new RestoreEvents.RestoreEnded(
                repeatedId, null, null, RestoreProgress.createInitial(List.of(), List.of()), true));
        assertThat(fixture.getCatalog().read().listExpirableSeries()).hasSize(1);
    }

    @Test
    void recordThatExpiredTheSourceOfAFailedRestoreStaysValid() {
        failRestoreOfPoint();

        fixture.append(new PointEvents.SeriesExpired(List.of(seriesId)));

        assertThat(CatalogFixture.openCatalog(fixture.getStore()).read().pointSeries())
                .isEmpty();
    }

    /** journal/two-schedules-omit-tables-from-points.md */
    @Test
    void pointReusesTheNewestBackupOfEachSchedule() {
        BackupId shopId = fixture.takeBackup(SHOP);
        BackupId bankId = fixture.takeBackup(BANK);
        TableSelection union = new TableSelection(List.of("bank.*", "shop.*"), List.of());
        CatalogState state = fixture.append(
                new PointEvents.SeriesOpened(seriesId, union, new Pins(List.of(bankId, shopId), List.of(), List.of())));

        CatalogState preview = state.previewPoint(
                pointId,
                new BackupParameters(union, false, Duration.ofHours(1), null, new Epoch(5)),
                new RecordHeader(state.position(), Instant.EPOCH, CatalogFixture.MANAGER));

        assertThat(preview.getReuseSources(pointId, CatalogFixture.HOSTS.get(0)).baseBackups())
                .extracting(BackupEntry::id)
                .containsExactly(bankId, shopId);
    }

    private void failRestoreOfPoint(String... renamedTargets) {
        BackupId backupId = fixture.takeBackup(TableSelection.ALL);
        fixture.append(new PointEvents.SeriesOpened(
                seriesId, TableSelection.ALL, new Pins(List.of(backupId), List.of(), List.of())));
        RestoreId restoreId = fixture.startRestore(pointId, renamedTargets);
        fixture.append(new RestoreEvents.RestoreEnded(
                restoreId, null, CatalogFixture.REASON, RestoreProgress.createInitial(List.of(), List.of()), true));
    }
}
