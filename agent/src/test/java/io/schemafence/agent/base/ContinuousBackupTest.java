package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.schemafence.agent.log.RunObjects;
import io.schemafence.agent.log.StoredLog;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.PackCopy;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a base of both eligible tables, and one stored run. The fixture restores every backup. */
class ContinuousBackupTest {
    private static final Duration SHORT_INTERVAL = Duration.ofMinutes(1);

    private BaseFixture fixture;
    private ModelNode node;

    @BeforeEach
    void storeBases() throws Exception {
        fixture = new BaseFixture();
        node = fixture.node;
        node.tables.forEach(ModelNode.Table::writeRow);
        fixture.refreshAfter(SHORT_INTERVAL);
        node.first.writeRow();
        fixture.log.storeRun();
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void cutUploadsOnlyTheLogAlsoAfterCompactionAndRestart() throws Exception {
        node.first.compactRows();
        node.first.writeRow();
        node.counters.writeRow();
        fixture.refreshAfter(SHORT_INTERVAL.multipliedBy(10));
        fixture.restartAgent();

        BaseFixture.Backup backup = fixture.backUp();

        assertThat(fixture.listLogTables(backup)).containsExactly(node.first, node.second);
        assertThat(backup.manifest().getUploadedBytes()).isZero();
    }

    @Test
    void eachListingOfACutHasOnePage() throws Exception {
        for (int index = 0; index < 700; index++) {
            node.first.writeRow();
            fixture.log.storeRun();
        }

        assertThat(fixture.backUp().manifest().getLogRunsCount()).isEqualTo(701);
        assertThat(fixture.listedPrefixes)
                .allMatch(prefix -> fixture.listKeys(prefix).size() < 1000);
    }

    @Test
    void oversizedUpdateThatIsReadAfterTheCutDiscardsOnlyItsBase() throws Exception {
        node.first.writeRow();
        fixture.log.skipLastRecord();

        BaseFixture.Backup backup = fixture.backUp();

        assertThat(backup.attemptCount()).isEqualTo(2);
        assertThat(fixture.listLogTables(backup)).containsExactly(node.second);
    }

    @Test
    void fallbackYieldsABase() throws Exception {
        node.first.importRow();

        assertThat(fixture.listLogTables(fixture.backUp())).containsExactly(node.second);
        assertNextBackupUsesBothBases();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pack", "segment", "copy", "archived"})
    void unusableRunCausesASnapshot(String kind) throws Exception {
        fixture.backUp();
        String key = findRunKey(kind.equals("pack") ? "pack" : "segment");
        if (kind.equals("archived")) {
            fixture.archivedKeys.add(key);
        } else {
            fixture.store.delete(List.of(kind.equals("copy") ? MetadataCopies.getCopyKey(key) : key));
        }

        BaseFixture.Backup backup = fixture.backUp();

        assertThat(backup.attemptCount()).isEqualTo(2);
        assertThat(backup.manifest().hasCut()).isFalse();
        assertThat(backup.manifest().getUnusableObjects().getSeriesList())
                .isEqualTo(ReferencedObjects.ofKeys(kind.equals("copy") ? List.of() : List.of(key))
                        .toSeries());
        assertNextBackupUsesBothBases();
    }

    @Test
    void lostPackDiscardsOnlyItsBase() throws Exception {
        node.second.truncateRows();
        node.second.writeRow();
        fixture.refreshAfter(SHORT_INTERVAL);
        fixture.store.delete(fixture.listEntries(fixture.backUp().manifest(), node.second).stream()
                .flatMap(entry -> DataEntries.listExtents(entry).stream())
                .map(extent -> extent.getBlob().getKey())
                .toList());

        assertThat(fixture.listLogTables(fixture.backUp())).containsExactly(node.first);
    }

    @Test
    void recordedDamageIsReplacedInTheBackground() throws Exception {
        String key = findRunKey("pack");
        fixture.configuration.addDamagedKeys(key);

        assertThat(fixture.configureAgent().getStatus().getBaseCount()).isZero();
        fixture.refreshAfter(SHORT_INTERVAL);
        fixture.store.delete(List.of(key));
        assertNextBackupUsesBothBases();
    }

    @Test
    void objectsOfAnUnpinnedSessionAreNotUsedAlthoughTheyExist() throws Exception {
        fixture.openSession();
        fixture.closeSessions(List.of());

        BaseFixture.Backup backup = fixture.backUp();

        assertThat(backup.attemptCount()).isOne();
        assertThat(backup.manifest().hasCut()).isFalse();
    }

    @Test
    void sessionIsNeededUntilABackupReferencesItsObjects() throws Exception {
        String firstSession = fixture.configuration.getSessionId();
        fixture.openSession();
        assertThat(fixture.configureAgent().getNeededSessionIdsList()).contains(firstSession);

        fixture.backUp();

        assertThat(fixture.configureAgent().getNeededSessionIdsList()).doesNotContain(firstSession);
        fixture.closeSessions(List.of());
        assertNextBackupUsesBothBases();
    }

    @Test
    void logThatEndsAfterTheCutCausesASnapshot() throws Exception {
        node.first.writeRow();
        node.afterSnapshot.set(fixture.log::startNewLog);

        BaseFixture.Backup backup = fixture.backUp();

        assertThat(backup.attemptCount()).isEqualTo(2);
        assertThat(backup.manifest().hasCut()).isFalse();
        assertNextBackupUsesBothBases();
    }

    @Test
    void runsAreRetainedForABaseThatIsBeingStored() throws Exception {
        fixture.log.startNewLog();
        node.afterSnapshot.set(() -> {
            node.first.writeRow();
            fixture.log.storeRun();
            fixture.configureAgent();
        });

        fixture.refreshAfter(SHORT_INTERVAL);

        assertNextBackupUsesBothBases();
    }

    @Test
    void refreshAfterAGapSurvivesAnAbandonedCut() throws Exception {
        fixture.log.startNewLog();
        node.afterSnapshot.set(() -> assertThatCode(fixture::abandonCut).doesNotThrowAnyException());

        fixture.refreshAfter(SHORT_INTERVAL);

        assertNextBackupUsesBothBases();
    }

    @Test
    void baseOfAnEndedLogIsNotSaved() throws Exception {
        node.afterSnapshot.set(() -> {
            node.first.writeRow();
            fixture.log.startNewLog();
            fixture.configureAgent();
        });

        fixture.refreshAfter(BaseFixture.MAX_AGE);

        assertThat(fixture.configureAgent().getStatus().getBaseCount()).isZero();
    }

    @Test
    void manifestHasNoBaseOfAnUnselectedOrOmittedTable() throws Exception {
        assertThat(fixture.listLogTables(fixture.backUp(List.of(node.second), true)))
                .containsExactly(node.second);

        fixture.omittedIds.add(node.first.id);
        NodeManifest manifest = fixture.backUp(List.of(node.first), true).manifest();

        assertThat(manifest.hasCut()).isFalse();
        assertThat(manifest.getObjectsList()).isEmpty();
    }

    @Test
    void corruptSstableYieldsNoBase() throws Exception {
        node.first.importRow();
        node.first.compactRows();
        node.first.corruptSstable();

        fixture.refreshAfter(SHORT_INTERVAL);

        assertThat(fixture.configureAgent().getStatus().getBaseCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void failingTableDoesNotBlockTheBaseOfAnother(int failingIndex) throws Exception {
        fixture.log.startNewLog();
        node.failingTables.add(node.tables.get(failingIndex));
        BackgroundTasks.Iteration task = fixture.agent.createRefreshTask(RefreshKind.MISSING_BASES);

        List<Throwable> failures = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            failures.add(catchThrowable(task::runOnce));
        }

        assertThat(failures.get(3)).hasMessageContaining("cannot snapshot table");
        assertThat(fixture.configureAgent().getStatus().getBaseCount()).isOne();
        node.failingTables.clear();
        assertThatCode(task::runOnce).doesNotThrowAnyException();
        assertNextBackupUsesBothBases();
    }

    @Test
    void cutsAndSurveysSendOnlyChangedBasesUnlessThePluginHasForgottenThem() throws Exception {
        fixture.configureAgent();
        node.listedBaseCount.set(0);
        fixture.refreshAfter(SHORT_INTERVAL);
        assertNextBackupUsesBothBases();
        assertThat(node.listedBaseCount).hasValue(0);

        node.second.truncateRows();
        fixture.refreshAfter(SHORT_INTERVAL);
        assertNextBackupUsesBothBases();
        assertThat(node.listedBaseCount).hasValue(1);

        node.versions.clear();
        assertThat(fixture.backUp().attemptCount()).isOne();
        assertThat(node.listedBaseCount).hasValue(3);
    }

    @Test
    void baseThatIsStoredAfterTheCutIsNotInItsManifest() throws Exception {
        long replayFrom = findReplayPosition(fixture.backUp());
        node.afterSnapshot.set(() -> assertThatCode(() -> {
                    node.first.endGeneration();
                    fixture.takePoint();
                })
                .doesNotThrowAnyException());
        assertThat(findReplayPosition(fixture.backUp())).isEqualTo(replayFrom);
        assertThat(findReplayPosition(fixture.backUp())).isGreaterThan(replayFrom);
    }

    private long findReplayPosition(BaseFixture.Backup backup) {
        return Iterables.find(fixture.listEntries(backup.manifest(), node.first), DataEntry::hasBase)
                .getBase()
                .getReplayFrom();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sessionThatOpensBeforeTheStartRecordCostsNoBase(boolean opensBeforeCut) throws Exception {
        String pinnedSession = fixture.configuration.getSessionId();
        node.first.writeRow();
        if (opensBeforeCut) {
            fixture.openSession();
        } else {
            node.afterSnapshot.set(fixture::openSession);
        }
        assertThatThrownBy(() -> fixture.cutUnconfirmed(pinnedSession)).hasMessageContaining("has not pinned");
        BaseFixture.Backup backup = fixture.backUp();
        assertThat(fixture.listLogTables(backup)).containsExactly(node.first, node.second);
        assertThat(backup.attemptCount()).isOne();
    }

    @Test
    void oldBasesAreRenewedUnlessPausedAndThenRetainNoRun() throws Exception {
        fixture.configuration.setPaused(true);
        fixture.configureAgent();
        fixture.refreshAfter(BaseFixture.MAX_AGE);
        assertThat(listRuns()).isNotEmpty();

        fixture.configuration.setPaused(false);
        fixture.configureAgent();
        fixture.refreshAfter(Duration.ZERO);

        assertThat(listRuns()).isEmpty();
        assertNextBackupUsesBothBases();
    }

    @Test
    void basesAreLateFromAMinuteAfterTheirDeadlineUntilTheyAreStored() {
        Duration timeout = RefreshPolicy.computeUploadTimeout(RefreshKind.BASE_RENEWAL, BaseFixture.MAX_AGE);
        List<Integer> lateCounts = new CopyOnWriteArrayList<>();
        fixture.advanceTime(BaseFixture.MAX_AGE);
        node.afterSnapshot.set(() -> {
            for (Duration delay : List.of(timeout.plus(RefreshDeadlines.LATE_AFTER), Duration.ofSeconds(1))) {
                fixture.advanceTime(delay);
                lateCounts.add(fixture.configureAgent().getStatus().getLateBaseCount());
            }
        });

        fixture.runRefreshTask(RefreshKind.BASE_RENEWAL);

        assertThat(lateCounts).containsExactly(0, 2);
        assertThat(fixture.configureAgent().getStatus().getLateBaseCount()).isZero();
    }

    @Test
    void expiringBaseIsRenewedBeforeTheMaximumAge() {
        node.expiringTables.addAll(node.tables);

        fixture.refreshAfter(SHORT_INTERVAL);

        assertThat(listRuns()).isEmpty();
        assertThat(fixture.configureAgent().getStatus().getBaseCount()).isEqualTo(2);
    }

    @Test
    void pauseRetainsDailyBasesForTwoDays() {
        fixture.configuration
                .setPaused(true)
                .setMaxBaseAgeMillis(Duration.ofDays(1).toMillis());
        fixture.configureAgent();
        fixture.refreshAfter(Duration.ofHours(47));
        assertThat(listRuns()).isNotEmpty();

        fixture.refreshAfter(Duration.ofHours(1));

        assertThat(listRuns()).isEmpty();
    }

    @Test
    void longPauseDiscardsBasesAndRuns() throws Exception {
        fixture.configuration.setPaused(true);
        fixture.configureAgent();

        fixture.refreshAfter(Duration.ofDays(1));

        assertThat(listRuns()).isEmpty();
        assertThat(fixture.listLogTables(fixture.backUp())).isEmpty();
    }

    @Test
    void largeLogCountsInTheTotalUntilItsBaseIsRenewed() throws Exception {
        fixture.log.bytesPerRecord = RefreshPolicy.MIN_LARGE_LOG_BYTES + 1;
        assertThat(fixture.backUp().manifest().getTotalBytes()).isGreaterThan(RefreshPolicy.MIN_LARGE_LOG_BYTES);

        fixture.refreshAfter(SHORT_INTERVAL);

        assertThat(fixture.backUp().manifest().getTotalBytes()).isLessThan(1000);
    }

    @Test
    void refreshesMergeSegments() throws Exception {
        for (int round = 0; round < 30; round++) {
            node.second.importRow();
            fixture.refreshAfter(Duration.ofMinutes(5));
        }

        NodeManifest manifest = fixture.backUp().manifest();

        assertThat(manifest.getSegmentsCount()).isLessThan(9);
        assertThat(manifest.getUploadedBytes()).isZero();
    }

    @Test
    void otherRefreshesRunDuringARenewalAndAllResultsAreKept() throws Exception {
        fixture.refreshAfter(SHORT_INTERVAL);
        node.afterSnapshot.set(() -> {
            node.second.importRow();
            fixture.runRefreshTask(RefreshKind.MISSING_BASES);
            // These also move the old base of the first table to a merged segment.
            for (int round = 0; round < 10; round++) {
                node.counters.writeRow();
                fixture.runRefreshTask(RefreshKind.INELIGIBLE_TABLES);
            }
        });
        fixture.log.bytesPerRecord = RefreshPolicy.MIN_LARGE_LOG_BYTES + 1;

        fixture.runRefreshTask(RefreshKind.BASE_RENEWAL);

        BaseFixture.Backup backup = fixture.backUp();
        assertThat(fixture.listLogTables(backup)).containsExactly(node.first, node.second);
        assertThat(backup.manifest().getUploadedBytes()).isZero();
        assertThat(backup.manifest().getTotalBytes()).isLessThan(1000);
    }

    @Test
    void reusedBaseMovesToThePackCopy() throws Exception {
        IntStream.range(0, 300_000)
                .forEach(index -> node.second.rows.add(
                        Hashing.murmur3_32_fixed().hashInt(index).padToLong()));
        node.second.compactRows();
        node.first.compactRows();
        fixture.refreshAfter(BaseFixture.MAX_AGE);
        assertThat(fixture.backUp().manifest().getPackCopiesList()).isEmpty();
        node.second.truncateRows();
        PackCopy copy = Iterables.getOnlyElement(fixture.backUp().manifest().getPackCopiesList());

        BaseFixture.Backup backup = fixture.backUp();

        assertThat(fixture.listLogTables(backup)).contains(node.first);
        assertThat(ReferencedObjects.of(backup.manifest()).streamKeys())
                .contains(copy.getKey())
                .noneMatch(ReferencedObjects.ofSources(copy)::contains);
        assertNextBackupUsesBothBases();
    }

    @Test
    void earlierConfigurationIsIgnoredUntilTheLaterOneStopsArriving() throws Exception {
        fixture.configureAgent();
        ConfigureLogRequest stop = fixture.configuration
                .clone()
                .setCatalogPosition(0)
                .clearSessionId()
                .build();
        assertThat(fixture.agent.configureLog(stop).getStatus().getBaseCount()).isEqualTo(2);

        fixture.refreshAfter(SHORT_INTERVAL);

        assertThat(fixture.agent.configureLog(stop).getStatus().getBaseCount()).isZero();
    }

    @Test
    void configurationForAnotherNodeIsRefused() {
        fixture.configuration.setHostId(new HostId(new UUID(2, 2)).toBytes());

        assertThatThrownBy(fixture::configureAgent).hasMessageStartingWith("FAILED_PRECONDITION");
    }

    private void assertNextBackupUsesBothBases() throws Exception {
        node.first.writeRow();
        assertThat(fixture.listLogTables(fixture.backUp())).containsExactly(node.first, node.second);
    }

    private List<StoredLog.StoredRun> listRuns() {
        return fixture.log.leaseRuns().orElseThrow().listRuns();
    }

    private String findRunKey(String kind) {
        return Iterables.find(
                RunObjects.decodeLengths(listRuns().get(0).objects()).keySet(), key -> ObjectKeys.hasKind(key, kind));
    }
}
