package io.schemafence.manager.coverage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.SessionId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.PointSeries;
import io.schemafence.repository.catalog.RecordedLoss;
import io.schemafence.repository.catalog.RecoveryPoints;
import io.schemafence.repository.catalog.RetentionEvents;
import io.schemafence.repository.catalog.RetentionPolicy;
import io.schemafence.repository.retention.Retention;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoredObject;
import java.time.Clock;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which sources a loss of data keeps and names. */
class LossRecorderTest {
    private final LossHistory history = new LossHistory();

    @Test
    void lastPointBeforeALossIsKeptAndNamedUntilItsBackupIsReleased() {
        BackupId last = history.commitBackup();
        history.addPoint();
        BackupId intactPoint = history.addPoint();
        SessionId seriesId = history.getState().getSeriesOfPoint(intactPoint).id();
        history.root.getNodesBuilder(0).setDiskUnchecked(true);
        history.addPoint();
        history.addPoint();
        assertThat(listExpirableSeries()).hasSize(3).doesNotContain(seriesId);

        history.renewLossId(0).setDiskUnchecked(false);
        history.addPoint();
        history.commitBackup();

        assertThat(history.getState().holds()).containsExactly(last);
        assertThat(listSources()).containsExactly(intactPoint);
        assertThat(listExpirableSeries()).hasSize(4).doesNotContain(seriesId);
        assertThat(new Catalog(history.store, Clock.systemUTC(), Runnable::run).read())
                .isEqualTo(history.getState());
        releaseBackup(last);
        assertThat(listExpirableSeries()).hasSize(5);
    }

    @Test
    void latestIsRefusedFromALossUntilItsRelease() {
        BackupId last = history.commitBackup();
        BackupId intactPoint = history.addPoint();
        history.renewLossId(0);
        BackupId emptyPoint = history.addPointToOpenSeries();

        assertThatThrownBy(() -> history.resolveName("latest-point", "single"))
                .hasMessageContaining(intactPoint.value());
        assertThat(history.resolveName("latest-point", "shared")).isEqualTo(emptyPoint);
        assertThat(history.resolveName(emptyPoint.value(), "single")).isEqualTo(emptyPoint);
        assertThat(history.resolveName("latest", "single")).isEqualTo(last);

        BackupId empty = history.commitBackup();
        history.addPoint();
        assertBothNamesAreRefused(intactPoint);

        releaseBackup(last);
        assertThat(history.resolveName("latest", "single")).isEqualTo(empty);
    }

    @Test
    void backupThatFollowsTheLastPointIsNamedInItsStead() {
        history.commitBackup();
        history.addPoint();
        BackupId last = history.commitBackup();
        history.renewLossId(0);
        history.addPointToOpenSeries();

        assertThat(listSources()).containsExactly(last);
        assertThat(history.resolveName("latest", "single")).isEqualTo(last);
    }

    @Test
    void pointsAppendOneRecordForALossAndNoneOtherwise() {
        history.commitBackup();
        history.addPoint();
        long position = history.getState().position();
        history.addLoss(1);
        history.addPointToOpenSeries();
        history.repairNodes();
        Runnable start = history.stopNode(0);
        history.addPointToOpenSeries();
        start.run();
        history.addPointToOpenSeries();
        assertThat(history.getState().position()).isEqualTo(position);

        history.renewLossId(0);
        history.addPointToOpenSeries();
        history.addPointToOpenSeries();
        assertThat(history.getState().position()).isEqualTo(position + 1);
    }

    @Test
    void unchangedNodesNeedNoStoredObject() {
        history.addLoss(1);
        history.repairNodes();
        BackupId id = history.commitBackup();
        history.addPoint();
        CatalogState state = history.getState();
        ObjectStore unreadable = new ForwardingObjectStore(history.store) {
            @Override
            public Stream<StoredObject> list(String prefix) {
                throw new AssertionError("listed " + prefix);
            }
        };
        LossRecorder recorder = new LossRecorder(
                unreadable,
                reference -> {
                    throw new AssertionError("read " + reference.getKey());
                },
                new SchemaStore(unreadable));

        assertThat(recorder.checkSource(state, history.root.build(), Long.MAX_VALUE))
                .isEqualTo(new LossRecorder.Report(
                        state.getBackup(id).requireResult().losses(), List.of()));
    }

    @Test
    void slowBackupFromBeforeALossIsNotComparedWithThePointsAfterIt() {
        history.renewLossId(0);
        BackupId last = history.commitBackup();
        BackupId slow = history.startBackup("manager", TableSelection.ALL);
        Runnable commit = history.prepareCommit(slow);
        BackupId intactPoint = history.addPoint();
        history.renewLossId(0);
        history.addPoint();
        commit.run();
        history.addPoint();

        assertThat(listSources()).containsExactly(intactPoint);
        assertThat(history.getState().holds()).containsExactly(last);
        assertThat(history.resolveName("latest", "single")).isEqualTo(slow);
    }

    @Test
    void slowBackupFromAfterALossIsRefusedAlthoughItStartedBeforeTheLastPoint() {
        BackupId last = history.commitBackup();
        BackupId slow = history.startBackup("manager", TableSelection.ALL);
        history.addPoint();
        history.renewLossId(0);
        history.addPoint();
        history.prepareCommit(slow).run();

        assertThatThrownBy(() -> history.resolveName("latest", "single")).hasMessageContaining(last.value());
    }

    @Test
    void corruptEntryHidesNoEarlierPointBeforeALoss() {
        history.commitBackup();
        BackupId intactPoint = history.addPoint();
        BackupId corruptPoint = history.addPoint();
        SessionId seriesId = history.getState().getSeriesOfPoint(corruptPoint).id();
        history.store.put(RecoveryPoints.getEntryKey(seriesId, corruptPoint), new byte[] {'{'});
        history.renewLossId(0);
        history.addPoint();

        assertThat(listSources()).containsExactly(intactPoint);
    }

    @Test
    void lastPointBeforeALossOutlastsTheExpiryOfEveryBackup() {
        BackupId expired = history.commitBackup();
        BackupId intactPoint = history.addPoint();
        history.renewLossId(0);
        history.appendEvent(new RetentionEvents.BackupsExpired(List.of(expired)));
        history.commitBackup();
        history.addPoint();

        assertBothNamesAreRefused(intactPoint);
        assertThat(listExpirableSeries()).hasSize(1);
        releaseBackup(intactPoint);
        assertThat(listExpirableSeries()).hasSize(2);
    }

    @Test
    void releasedLossThatASafetyBackupRecordedDoesNotReturn() {
        BackupId last = history.commitBackup();
        history.addPoint();
        history.renewLossId(0);
        history.commitBackup(RestoreId.generate().value(), LossHistory.selectKeyspace("single"));
        assertThat(history.getState().holds()).containsExactly(last);

        releaseBackup(last);
        history.addPoint();
        BackupId next = history.commitBackup();

        assertThat(history.getState().holds()).isEmpty();
        assertThat(history.resolveName("latest", "single")).isEqualTo(next);
    }

    @Test
    void uncheckedBackupIsRefusedAsLatestOnceAPointReportsALoss() {
        history.commitBackup();
        BackupId intactPoint = history.addPoint();
        history.root.getNodesBuilder(0).setDiskUnchecked(true);
        BackupId unchecked = history.commitBackup();
        history.renewLossId(0).setDiskUnchecked(false);
        history.addPoint();

        assertBothNamesAreRefused(intactPoint);
        assertThat(history.resolveName("latest", "shared")).isEqualTo(unchecked);
    }

    @Test
    void uncheckedFirstBackupIsHeldAfterALoss() {
        history.root.getNodesBuilder(0).setDiskUnchecked(true);
        BackupId first = history.commitBackup();
        history.renewLossId(0).setDiskUnchecked(false);
        history.commitBackup();

        assertThat(history.getState().holds()).containsExactly(first);
    }

    @Test
    void lossOutlastsItsNodeAndPartialBackupsOfOtherKeyspaces() {
        history.commitBackup();
        BackupId last = history.commitBackup("tester", LossHistory.selectKeyspace("single"));
        BackupId point = history.addPoint();
        history.commitBackup("tester", LossHistory.selectKeyspace("shared"));
        history.renewLossId(0);
        history.commitBackup("tester", LossHistory.selectKeyspace("shared"));
        assertThat(history.getState().holds()).containsExactly(last);

        history.root.getNodesBuilder(0).clearLossId();
        history.commitBackup();
        history.addPoint();
        assertBothNamesAreRefused(point);
    }

    @Test
    void retentionKeepsTheLastBackupWithADroppedKeyspaceWhileItsNodeIsMissing() {
        BackupId last = history.commitBackup();
        Runnable start = history.stopNode(0);
        history.root.removeOwnership(1);
        BackupId second = history.commitBackup();
        BackupId third = history.commitBackup();
        assertThat(selectExpired()).containsExactly(second);

        start.run();
        history.commitBackup();
        assertThat(selectExpired()).containsExactly(last, second, third);
    }

    @Test
    void releasedLossDoesNotReturnWhileAnotherRangeIsUndecided() {
        history.root
                .getOwnershipBuilder(1)
                .addNodesBuilder()
                .setHostId(history.root.getNodes(1).getNode().getHostId())
                .addRanges(TokenRanges.createRange(100, 200));
        BackupId last = history.commitBackup();
        history.renewLossId(0);
        history.stopNode(1);
        history.addPoint();
        assertThat(history.getState().holds()).containsExactly(last);

        releaseBackup(last);
        history.addPoint();
        assertThat(listSources()).isEmpty();
    }

    private void assertBothNamesAreRefused(BackupId expectedSource) {
        for (String name : List.of("latest", "latest-point")) {
            assertThatThrownBy(() -> history.resolveName(name, "single"))
                    .hasMessageContaining(expectedSource + " for single");
        }
    }

    private void releaseBackup(BackupId id) {
        history.appendEvent(new RetentionEvents.HoldChanged(id, false));
    }

    private List<BackupId> listSources() {
        return history.getState().recovery().losses().stream()
                .map(RecordedLoss::getSourceId)
                .toList();
    }

    private List<SessionId> listExpirableSeries() {
        CatalogState state = history.getState();
        return new RecoveryPoints(history.store)
                .excludeBaselines(
                        state,
                        state.listExpirableSeries().stream()
                                .map(PointSeries::id)
                                .toList());
    }

    private List<BackupId> selectExpired() {
        return Retention.selectExpired(history.getState(), new RetentionPolicy(1, 0, 0, 0, 0, ZoneOffset.UTC));
    }
}
