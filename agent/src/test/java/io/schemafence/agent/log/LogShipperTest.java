package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LogShipperTest {
    private final Random random = new Random(1);
    private final LogFixture fixture;

    LogShipperTest(@TempDir Path directory) throws Exception {
        fixture = new LogFixture(directory);
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
        assertThat(List.copyOf(fixture.writtenKeys)).doesNotHaveDuplicates();
    }

    @Test
    void storesARunAtItsMaximumAgeAndAtItsMaximumSize() throws Exception {
        addRecord(0, 100);
        fixture.advanceTime(RunPolicy.MAX_RECORD_AGE.minusSeconds(1));
        fixture.readLog();
        assertThat(fixture.shipper.getStatus().getLagMillis()).isEqualTo(29_000);
        addRecord(1, 100);
        long firstEnd = fixture.plugin.cutLog().getPosition();
        fixture.advanceTime(Duration.ofSeconds(1));
        fixture.readLog();
        for (int i = 0; i < 8; i++) {
            addRecord(0, 1 << 20);
        }
        fixture.readLog();

        LogFixture.waitUntil(() -> fixture.listRuns().size() == 2);
        assertThat(fixture.listRuns())
                .extracting(stored -> stored.run().getEnd())
                .containsExactly(firstEnd, fixture.plugin.cutLog().getPosition());
        assertThat(fixture.shipper.getStatus().getLagMillis()).isZero();
        assertThat(fixture.shipper.getStatus().getUploadedLogBytes())
                .isEqualTo(
                        fixture.objects.list("").mapToLong(StoredObject::size).sum());
        fixture.assertCutIsComplete();
    }

    @Test
    void storesALargerTailWithinSecondsAsOneObject() throws Exception {
        for (int i = 0; i < 300; i++) {
            addRecord(i % 2 == 0 ? 0 : i, 1000);
        }
        fixture.advanceTime(RunPolicy.MIN_EARLY_RUN_AGE.minusMillis(1));
        fixture.readLog();
        fixture.awaitUploads();
        assertThat(fixture.listRuns()).isEmpty();

        fixture.advanceTime(RunPolicy.MIN_EARLY_RUN_AGE);
        fixture.readLog();
        fixture.awaitUploads();
        fixture.assertCutIsComplete();

        assertThat(fixture.store.getRequestCount()).isEqualTo(1);
    }

    @Test
    void limitsTheTailByCompressionAndByTheCap() {
        assertThat(RunPolicy.computeMaxBytes(0.25, 0)).isEqualTo(16 << 20);
        assertThat(RunPolicy.computeMaxBytes(1, 0)).isEqualTo(6 << 20);
        assertThat(RunPolicy.computeMaxBytes(0.25, 1_000_000)).isEqualTo(1_200_000);
    }

    @Test
    void releasesAnIdleLogWithoutAnyRequest() throws Exception {
        fixture.plugin.addMark();
        fixture.takeCut();
        long initialRequestCount = fixture.store.getRequestCount();

        runIdleNode(Duration.ofHours(1), fixture.plugin::addMark);

        assertThat(fixture.plugin.getStoredPosition())
                .isEqualTo(fixture.plugin.cutLog().getPosition());
        assertThat(fixture.takeCut()).hasSize(2);
        assertThat(fixture.store.getRequestCount()).isEqualTo(initialRequestCount);
        assertThat(fixture.shipper.getStatus().getLagMillis()).isZero();
    }

    @Test
    void storesTheEpochsOfAnIdleNodeWithTwoRequestsAMinute() throws Exception {
        runIdleNode(Duration.ofMinutes(70), fixture.plugin::advanceEpoch);

        assertThat(fixture.store.getRequestCount()).isLessThanOrEqualTo(2 * 70);
        assertThat(fixture.readMarks(fixture.takeCut())).hasSize(2 * 70 * 6);
    }

    @Test
    void keepsTheFirstMarkAfterTheLastRecord() throws Exception {
        addRecord(0, 100);
        long recordPosition = fixture.plugin.cutLog().getPosition();
        fixture.readLog();
        for (int i = 0; i < 3; i++) {
            fixture.plugin.addMark();
            fixture.readLog();
        }

        assertThat(fixture.readMarks(fixture.takeCut()))
                .extracting(LogMark::getPosition)
                .containsExactly(recordPosition + 1);
    }

    @Test
    void retriesARunWithItsOriginalEndPosition() throws Exception {
        fixture.writeInterceptor = LogFixture::failWrite;
        addRecord(0, 100);
        long firstEnd = fixture.plugin.cutLog().getPosition();
        assertThatThrownBy(fixture::takeCut).isInstanceOf(StoreException.class).hasMessageContaining("injected outage");
        addRecord(0, 100);
        assertThatThrownBy(fixture.shipper::shipLog).hasMessageContaining("injected outage");

        endOutage();

        assertThat(fixture.takeCut().get(0).run().getEnd()).isEqualTo(firstEnd);
        fixture.assertCutIsComplete();
    }

    @Test
    void failsACutWithinTheStoredRunsIfThePluginDoesNotContinueThem() throws Exception {
        addRecord(0, 100);
        fixture.assertCutIsComplete();
        LogCut repeatedPosition = fixture.plugin.cutLog();
        fixture.plugin.endLog();

        try (StoredLog.RunLease lease = fixture.shipper.leaseRuns().orElseThrow()) {
            assertThatThrownBy(() -> lease.awaitRuns(repeatedPosition)).hasMessageContaining("has ended");
        }
    }

    @Test
    void failsOnlyTheCutWhoseRecordsACrashHasTaken() throws Exception {
        addRecord(0, 100);
        LogCut earlierCut = fixture.plugin.cutLog();
        fixture.plugin.crashNode();
        addRecord(0, 100);

        try (StoredLog.RunLease lease = fixture.shipper.leaseRuns().orElseThrow()) {
            assertThatThrownBy(() -> lease.awaitRuns(earlierCut)).hasMessageContaining("crashed");
        }
        fixture.assertCutIsComplete();
        assertThat(fixture.shipper.getStatus().getGapCount()).isZero();
    }

    @Test
    void readsABoundedPartOfTheLogAndReleasesNothingInAnOutageWithoutSpaceForASpool() throws Exception {
        fixture.shipper.writeCheckpoint();
        fixture.minFreeBytes = Long.MAX_VALUE;
        fixture.restartAgent();
        long start = fixture.plugin.getStoredPosition();
        CountDownLatch outageEnd = blockWrites(key -> true);
        ByteString update = LogFixture.createUpdate(random, 1 << 20);
        for (int i = 0; i < 64; i++) {
            fixture.plugin.addRecord(i, update);
        }
        for (int i = 0; i < 20; i++) {
            fixture.readLog();
            fixture.shipper.writeCheckpoint();
            fixture.advanceTime(Duration.ofMinutes(1));
        }

        assertThat(fixture.plugin.getReadPosition()).isLessThan(25 << 20);
        assertThat(fixture.plugin.getStoredPosition()).isEqualTo(start);
        assertThat(fixture.shipper.isBehind()).isTrue();
        assertThat(fixture.shipper.getStatus().getLagMillis()).isEqualTo(20 * 60_000);
        outageEnd.countDown();
        fixture.assertCutIsComplete();
        assertThat(fixture.shipper.isBehind()).isFalse();
    }

    @Test
    void sendsTheTailOfACutAsOneObjectWhileEarlierRunsAreInFlight() throws Exception {
        CountDownLatch release = blockWrites(key -> true);
        for (int i = 0; i < LogFollower.MAX_PENDING_RUN_COUNT; i++) {
            startSmallRun();
        }
        LogFixture.waitUntil(() -> fixture.writtenKeys.size() == LogFollower.MAX_PENDING_RUN_COUNT);
        // Enough for several threads to compress, with tables that share extents between those that do not.
        for (int i = 0; i < 600; i++) {
            addRecord(i, i % 100 == 0 ? 600 << 10 : 500);
        }

        Future<List<StoredLog.StoredRun>> cut = fixture.executor.submit(fixture::takeCut);

        LogFixture.waitUntil(() -> fixture.writtenKeys.size() == LogFollower.MAX_PENDING_RUN_COUNT + 1);
        assertThat(cut).isNotDone();
        release.countDown();
        assertThat(cut.get()).hasSize(LogFollower.MAX_PENDING_RUN_COUNT + 1);
        assertThat(fixture.writtenKeys).hasSameSizeAs(cut.get());
        fixture.assertCutIsComplete();
    }

    @Test
    void packThatIsStoredUnderAnotherKeyReferencesThatKey() throws Exception {
        fixture.writeInterceptor = key -> {
            if (key.matches(".*/pack-.*-0")) {
                LogFixture.failWrite(key);
            }
        };
        addRecord(0, 100);

        assertThat(RunObjects.decodeLengths(fixture.takeCut().get(0).objects()).keySet())
                .hasSize(1)
                .allMatch(key -> key.endsWith("-1"));
        fixture.assertCutIsComplete();
    }

    @Test
    void reportsTheSessionOfARunUntilALeaseListsTheRun() throws Exception {
        String firstSession = fixture.getSessionId();
        CountDownLatch release = blockWrites(key -> key.contains(firstSession));
        startSmallRun();
        LogFixture.waitUntil(() -> fixture.writtenKeys.size() == 1);
        fixture.openSession();
        startSmallRun();
        LogFixture.waitUntil(() -> fixture.objects.list("").count() == 1);

        assertThat(fixture.listRuns()).isEmpty();
        assertThat(fixture.shipper.listWritingSessions()).containsOnly(firstSession, fixture.getSessionId());
        release.countDown();
        fixture.assertCutIsComplete();
        assertThat(fixture.writtenKeys).hasSize(2);
        LogFixture.waitUntil(() -> fixture.shipper.listWritingSessions().isEmpty());
    }

    @Test
    void writesARunAgainIfItsSessionEndsDuringTheWrite() throws Exception {
        CountDownLatch release = blockWrites(key -> key.contains("/pack-"));
        startSmallRun();
        LogFixture.waitUntil(() -> fixture.writtenKeys.size() == 1);

        fixture.replaceSessions();
        release.countDown();

        LogFixture.waitUntil(() -> !fixture.listRuns().isEmpty());
        assertThat(RunObjects.decodeLengths(fixture.listRuns().get(0).objects()).keySet())
                .allMatch(key -> key.contains(fixture.getSessionId()));
        fixture.assertCutIsComplete();
    }

    @Test
    void doesNotRetryUnderASessionThatHasEnded() throws Exception {
        CountDownLatch release = new CountDownLatch(1);
        fixture.writeInterceptor = key -> {
            Uninterruptibles.awaitUninterruptibly(release);
            LogFixture.failWrite(key);
        };
        startSmallRun();
        LogFixture.waitUntil(() -> fixture.writtenKeys.size() == 1);

        fixture.replaceSessions();
        release.countDown();
        endOutage();

        assertThat(List.copyOf(fixture.writtenKeys).stream().skip(1))
                .allMatch(key -> key.contains(fixture.getSessionId()));
        fixture.assertCutIsComplete();
    }

    @Test
    void failsACutWhoseLogEndsAndFollowsTheNextLog() throws Exception {
        addRecord(0, 100);
        try (StoredLog.RunLease lease = fixture.shipper.leaseRuns().orElseThrow()) {
            LogCut cut = fixture.plugin.cutLog();
            fixture.plugin.endLog();

            assertThatThrownBy(() -> lease.awaitRuns(cut))
                    .isInstanceOf(IOException.class)
                    .hasMessage("Log log-1 has ended: the log was not continued");
        }
        assertThat(fixture.shipper.getStatus())
                .returns("log-2", LogStatus::getLogId)
                .returns(1L, LogStatus::getGapCount)
                .returns("the log was not continued", LogStatus::getLastGapCause);
        addRecord(0, 100);
        fixture.assertCutIsComplete();
    }

    @Test
    void stopsTheLogAndDeletesItsCheckpointWithoutASession() throws Exception {
        fixture.shipper.writeCheckpoint();

        fixture.shipper.configureLog(ConfigureLogRequest.getDefaultInstance());
        fixture.readLog();
        fixture.shipper.writeCheckpoint();

        assertThat(fixture.shipper.leaseRuns()).isEmpty();
        assertThat(fixture.plugin.cutLog().getLogId()).isEmpty();
        assertThat(fixture.stateDirectory).isEmptyDirectory();
    }

    @Test
    void keepsTheLogWhileThePluginIsUnreachable() throws Exception {
        fixture.plugin.close();
        fixture.advanceTime(Duration.ofMinutes(1));

        fixture.readLog();

        assertThat(fixture.shipper.getStatus())
                .returns("log-1", LogStatus::getLogId)
                .returns(60_000L, LogStatus::getLagMillis);
        assertThat(fixture.shipper.isBehind()).isTrue();
    }

    @Test
    void stopsWithoutAFailureIfThePluginIsOlder() {
        fixture.plugin.lacksStopLog = true;

        fixture.shipper.configureLog(ConfigureLogRequest.getDefaultInstance());

        assertThatCode(fixture::readLog).doesNotThrowAnyException();
    }

    @Test
    void keepsTheLogUntilAPluginOfAnotherVersionIsReplaced() throws Exception {
        addRecord(0, 100);
        fixture.plugin.hasOtherVersion = true;

        assertThatThrownBy(fixture::readLog).hasMessageContaining("version differs");
        assertThatThrownBy(fixture::takeCut).hasMessageContaining("version differs");
        fixture.plugin.hasOtherVersion = false;

        fixture.assertCutIsComplete();
        assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-1");
    }

    @Test
    void hasNoLogWhileThePluginRefusesOne() throws Exception {
        fixture.plugin.lacksFreeSpace = true;

        assertThatThrownBy(fixture::readLog).hasMessage("too little free space");

        assertThat(fixture.shipper.leaseRuns()).isEmpty();

        fixture.plugin.lacksFreeSpace = false;
        fixture.readLog();

        assertThat(fixture.shipper.getStatus())
                .returns("log-2", LogStatus::getLogId)
                .returns("too little free space", LogStatus::getLastGapCause);
    }

    @Test
    void dropsRunsOnlyForLaterLeasesAndCountsTheBytesOfEachTable() throws Exception {
        addRecord(0, 1000);
        addRecord(1, 1000);
        fixture.takeCut();
        LogPosition middle = new LogPosition(fixture.plugin.cutLog().getPosition());
        addRecord(0, 1000);
        fixture.takeCut();
        // Each record has two bytes for its position, and two for its length.
        assertThat(fixture.shipper.getTableUsage(
                        Map.of(FakeLogPlugin.getTableId(0), new LogPosition(0), FakeLogPlugin.getTableId(1), middle)))
                .isEqualTo(Map.of(FakeLogPlugin.getTableId(0), 2008L));

        try (StoredLog.RunLease lease = fixture.shipper.leaseRuns().orElseThrow()) {
            fixture.shipper.dropRunsBefore("another-log", new LogPosition(Long.MAX_VALUE));
            fixture.shipper.dropRunsBefore(lease.getLogId(), middle);

            assertThat(lease.awaitRuns(fixture.plugin.cutLog())).hasSize(2);
            assertThat(fixture.listRuns())
                    .extracting(stored -> stored.run().getStart())
                    .containsExactly(middle.value());
        }
    }

    private void addRecord(int tableIndex, int length) {
        fixture.plugin.addRecord(tableIndex, LogFixture.createUpdate(random, length));
    }

    private void startSmallRun() throws InterruptedException {
        addRecord(0, 100);
        fixture.advanceTime(RunPolicy.MAX_RECORD_AGE);
        fixture.readLog();
    }

    private CountDownLatch blockWrites(Predicate<String> keys) {
        CountDownLatch release = new CountDownLatch(1);
        fixture.writeInterceptor = key -> {
            if (keys.test(key)) {
                Uninterruptibles.awaitUninterruptibly(release);
            }
        };
        return release;
    }

    private void endOutage() throws Exception {
        fixture.writeInterceptor = key -> {};
        LogFixture.waitUntil(() -> !fixture.listRuns().isEmpty());
    }

    /** Runs {@code event} and every task each ten seconds. */
    private void runIdleNode(Duration duration, Runnable event) throws Exception {
        for (int i = 0; i < duration.toSeconds() / 10; i++) {
            event.run();
            fixture.advanceTime(Duration.ofSeconds(10));
            fixture.readLog();
            fixture.awaitUploads();
            fixture.shipper.writeCheckpoint();
            fixture.shipper.mergeRuns();
        }
        fixture.readLog();
    }
}
