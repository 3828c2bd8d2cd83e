package io.schemafence.repository.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.retention.Retention;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryRulesTest {
    private static final TableSelection SHOP = new TableSelection(List.of("shop.*"), List.of());
    private static final TableSelection BILLING = new TableSelection(List.of("billing.*"), List.of());

    private final HistoryFixture history = new HistoryFixture();

    @Test
    void recoveryLastsUntilEachSelectionIsRestored() {
        BackupId shop = history.addScheduled("shop", SHOP);
        BackupId billing = history.addScheduled("billing", BILLING);
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, shop, billing));
        assertThat(resolveName("latest", BILLING).source().id()).isEqualTo(billing);

        history.addRestore(billing);
        history.addRestore(history.addScheduled("shop", SHOP));
        assertThat(history.getState().recovery().findUnrestoredBackup()).contains(shop);
        assertThatThrownBy(() -> resolveName("latest", SHOP)).hasMessageContaining(shop.value());
        assertThat(CatalogFixture.openCatalog(history.getStore()).read()).isEqualTo(history.getState());

        history.addRestore(shop);
        BackupId recovered = history.addScheduled("shop", SHOP);
        assertThat(resolveName("latest", SHOP).source().id()).isEqualTo(recovered);
    }

    @Test
    void backupFromBeforeTheRestoreIsRefusedAfterTheFormerOneHasExpired() {
        BackupId former = history.addHourly(Map.of());
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, former));
        BackupId empty = history.addHourly(Map.of());
        history.addRestore(former);
        history.appendEvent(new RetentionEvents.HoldChanged(former, false));
        history.appendEvent(new RetentionEvents.BackupsExpired(List.of(former)));

        assertThatThrownBy(() -> resolveName("latest", SHOP))
                .hasMessageContainingAll(empty.value(), "without restoring");
    }

    @Test
    void refusalsAndWarningsNameTheFormerOwnersPoint() {
        BackupId former = history.addHourly(Map.of());
        BackupId point = history.addPoint(former);
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, List.of(former), point));
        assertThat(resolveName("latest-point", SHOP).source().id()).isEqualTo(point);
        history.addPoint(history.addHourly(Map.of()));

        assertThatThrownBy(() -> resolveName("latest", SHOP)).hasMessageContaining(point.value());
        assertThatThrownBy(() -> resolveName("latest-point", SHOP)).hasMessageContaining(point.value());
        assertThat(resolveName(former.value(), SHOP).warnings())
                .singleElement()
                .asString()
                .contains(point.value());

        history.addRestore(point);
        assertThat(history.getState().recovery().listPendingAdoptions()).isEmpty();
    }

    @Test
    void latestPointNamesANewerBackupOfTheRequestedTables() {
        history.addPoint(history.addHourly(Map.of()));
        BackupId newer = history.addHourly(Map.of("billing.*", ReasonCode.INSUFFICIENT_COVERAGE));

        assertThat(resolveName("latest-point", SHOP).warnings())
                .singleElement()
                .asString()
                .contains(newer.value());
        assertThat(resolveName("latest-point", BILLING).warnings()).isEmpty();
    }

    @Test
    void lossOfRolesHoldsTheLastBackupThatHasAllOfThem() {
        BackupId last = history.addHourly(Map.of());
        history.setRolesIncomplete(true);
        history.addHourly(Map.of());
        history.setRolesIncomplete(false);
        history.setLosses(new DataLosses(Map.of("loss", List.of("system_auth")), false));
        history.addHourly(Map.of());

        assertThat(history.getState().holds()).containsExactly(last);
    }

    @Test
    void restoreOfAnOlderSourceDoesNotEndTheRecovery() {
        BackupId older = history.addHourly(Map.of());
        BackupId olderPoint = history.addPoint(older);
        BackupId last = history.addHourly(Map.of());
        history.appendEvent(new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, last));
        history.addRestore(older);
        history.addRestore(olderPoint);
        assertThat(history.getState().recovery().findUnrestoredBackup()).contains(last);
    }

    @Test
    void restoreOfTheBackupBeforeTheLastPointDoesNotEndTheRecovery() {
        BackupId last = history.addHourly(Map.of());
        history.appendEvent(
                new OwnershipEvents.RepositoryAdopted(CatalogFixture.CLUSTER, List.of(last), history.addPoint(last)));
        history.addRestore(last);
        assertThat(history.getState().recovery().findUnrestoredBackup()).contains(last);
    }

    @Test
    void releasedLossThatASafetyBackupRecordedDoesNotReturn() {
        BackupId last = history.addHourly(Map.of());
        history.setLosses(new DataLosses(Map.of("loss", List.of("shop")), false));
        history.addManual(RestoreId.generate().value(), SHOP);
        assertThat(history.getState().holds()).contains(last);
        history.appendEvent(new RetentionEvents.HoldChanged(last, false));

        BackupId next = history.addHourly(Map.of());

        assertThat(history.getState().holds()).doesNotContain(last);
        assertThat(resolveName("latest", SHOP).source().id()).isEqualTo(next);
    }

    @Test
    void lossOfRolesRefusesLatestOnlyForARestoreOfRoles() {
        BackupId last = history.addHourly(Map.of());
        history.setLosses(new DataLosses(Map.of("loss", List.of("system_auth")), false));
        BackupId withoutRoles = history.addHourly(Map.of());

        assertThat(resolveName("latest", TableSelection.ALL).source().id()).isEqualTo(withoutRoles);
        assertThatThrownBy(() -> new SourceResolver(history.getStore(), history.getState())
                        .resolveTables("latest", SHOP, true, source -> false))
                .hasMessageContaining(last.value());
    }

    @Test
    void uncheckedPointIsRefusedAsLatestPoint() {
        BackupId last = history.addHourly(Map.of());
        BackupId checkedPoint = history.addPoint(last);
        history.setLosses(new DataLosses(Map.of(), true));
        BackupId uncheckedPoint = history.addPoint(last);
        assertThatThrownBy(() -> resolveName("latest-point", SHOP)).hasMessageContaining(checkedPoint.value());
        assertThat(resolveName(uncheckedPoint.value(), SHOP).source().id()).isEqualTo(uncheckedPoint);

        history.setLosses(DataLosses.NONE);
        BackupId nextPoint = history.addPoint(last);
        assertThat(resolveName("latest-point", SHOP).source().id()).isEqualTo(nextPoint);
    }

    @Test
    void uncheckedBackupIsRefusedAsLatestWithoutALaterPoint() {
        BackupId checked = history.addHourly(Map.of());
        history.setLosses(new DataLosses(Map.of(), true));
        BackupId unchecked = history.addHourly(Map.of());

        assertThatThrownBy(() -> resolveName("latest", SHOP)).hasMessageContaining("checked backup is " + checked);
        assertThat(resolveName(unchecked.value(), SHOP).source().id()).isEqualTo(unchecked);
    }

    @Test
    void uncheckedSourceIsRefusedOnlyForItsUncheckedKeyspaces() {
        history.setLosses(new DataLosses(Map.of(), List.of(), true, List.of("billing", "system_auth"), Map.of()));
        BackupId backup = history.addHourly(Map.of());
        BackupId point = history.addPoint(backup);

        assertThat(CatalogFixture.openCatalog(history.getStore()).read()).isEqualTo(history.getState());
        Map.of("latest", backup, "latest-point", point).forEach((name, expectedId) -> {
            assertThat(resolveName(name, SHOP).source().id()).isEqualTo(expectedId);
            assertThatThrownBy(() -> resolveName(name, BILLING)).hasMessageContaining("had been checked");
            assertThatThrownBy(() -> new SourceResolver(history.getStore(), history.getState())
                            .resolveTables(name, SHOP, true, source -> false))
                    .hasMessageContaining("had been checked");
        });
    }

    @Test
    void backupsBeforeAnUnfinishedRestoreStayUntilItsTablesAreSaved() {
        BackupId source = history.addHourly(Map.of());
        BackupId withoutTable = history.addHourly(Map.of());
        RestoreId restoreId = history.startRestore(source);
        assertThat(selectExpired()).isEmpty();
        history.endRestore(restoreId, new Reason(ReasonCode.CANCELLED, "injected"));
        for (int index = 0; index < 3; index++) {
            assertThat(selectExpired()).doesNotContain(source, withoutTable);
            history.addHourly(Map.of("shop.orders", ReasonCode.RESTORE_UNFINISHED));
        }
        assertThat(selectExpired()).hasSize(2).doesNotContain(source, withoutTable);

        history.addHourly(Map.of());
        assertThat(selectExpired()).contains(source, withoutTable);
    }

    @Test
    void ownersFingerprintsOutlastTheDetectionOfAClone() {
        history.addHourly(Map.of());
        CatalogState detected = history.getState().previewEvent(new OwnershipEvents.CloneDetected());
        assertThat(detected.listOwnerFingerprints()).containsExactly("disk-1", "disk-2");

        ClusterIdentity other = ClusterIdentity.ofFingerprints("other", List.of("disk-3"));
        assertThat(detected.previewEvent(new OwnershipEvents.RepositoryAdopted(other))
                        .listOwnerFingerprints())
                .containsExactly("disk-3");
    }

    @Test
    void lossOfFormat4OutlastsItsNodeAndKeepsPointsThatDoNotPinItsBackup() {
        BackupId full = history.addHourly(Map.of());
        BackupId last = history.addManual("tester", SHOP);
        history.addPoint(history.addManual("tester", BILLING), full);
        history.setLosses(new DataLosses(Map.of("loss", List.of("shop")), false));
        history.addHourly(Map.of());
        assertThat(history.getState().listExpirableSeries()).isEmpty();

        history.setLosses(DataLosses.NONE);
        history.addPoint(history.addHourly(Map.of()));
        assertThat(history.getState().listExpirableSeries()).hasSize(1);
        for (String name : List.of("latest", "latest-point")) {
            assertThatThrownBy(() -> resolveName(name, SHOP)).hasMessageContaining(last.value());
        }
        assertThat(CatalogFixture.openCatalog(history.getStore()).read()).isEqualTo(history.getState());
    }

    private List<BackupId> selectExpired() {
        return Retention.selectExpired(history.getState(), new RetentionPolicy(1, 0, 0, 0, 0, ZoneOffset.UTC));
    }

    private ResolvedSource resolveName(String name, TableSelection selection) {
        return new SourceResolver(history.getStore(), history.getState()).resolveTables(name, selection);
    }
}
