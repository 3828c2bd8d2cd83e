package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.plugin.CrashLedgerFile;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CrashMonitorTest {
    private static final CrashLedgerFile RUNNING = CrashLedgerFile.newBuilder()
            .setBaseSegmentId(100)
            .setMaxSegmentId(200)
            .setRunning(true)
            .build();
    private static final CrashLedgerFile DRAINED = CrashLedgerFile.newBuilder()
            .setBaseSegmentId(100)
            .setMaxSegmentId(105)
            .build();

    @Test
    void restartIsObservedOnlyIfThePluginIsLoadedAtItsStart() {
        assertThat(CrashMonitor.hasUnobservedPeriod(DRAINED, 300, true, LongStream.of(1, 101, 105, 301)))
                .isFalse();
        assertThat(CrashMonitor.hasUnobservedPeriod(RUNNING, 300, true, LongStream.of(150, 301)))
                .isFalse();
        assertThat(CrashMonitor.hasUnobservedPeriod(DRAINED, 300, false, LongStream.of(105, 301)))
                .isTrue();
    }

    @Test
    void processBetweenTheCrashAndThisStartIsUnobserved() {
        assertThat(CrashMonitor.hasUnobservedPeriod(RUNNING, 300, true, LongStream.of(150, 250, 301)))
                .isTrue();
    }

    @Test
    void unsyncedWritesOutlastACrashOnlyInTheSamePageCache() {
        CrashLedgerFile buffered = RUNNING.toBuilder().setPeriodicSync(true).build();
        CrashLedgerFile mapped =
                buffered.toBuilder().setPageCacheBootId("first").build();

        assertThat(CrashMonitor.mayHaveLostUnsyncedWrites(mapped, "first")).isFalse();
        assertThat(CrashMonitor.mayHaveLostUnsyncedWrites(mapped, "second")).isTrue();
        assertThat(CrashMonitor.mayHaveLostUnsyncedWrites(buffered, "first")).isTrue();
        assertThat(CrashMonitor.mayHaveLostUnsyncedWrites(buffered, "")).isTrue();
        assertThat(CrashMonitor.mayHaveLostUnsyncedWrites(RUNNING, "second")).isFalse();
        assertThat(CrashMonitor.mayHaveLostUnsyncedWrites(
                        mapped.toBuilder().setRunning(false).build(), "second"))
                .isFalse();
    }

    @Test
    void replacedPluginIsNoStop() {
        assertThat(CrashMonitor.hasUnobservedPeriod(RUNNING, 100, false, LongStream.of(1, 101)))
                .isFalse();
    }

    @Test
    void processBetweenTheDrainAndThisStartIsUnobserved() {
        assertThat(CrashMonitor.hasUnobservedPeriod(DRAINED, 300, true, LongStream.of(105, 201, 301)))
                .isTrue();
    }

    @Test
    void segmentIdsThatWentBackwardsCannotExcludeAnotherProcess() {
        assertThat(CrashMonitor.hasUnobservedPeriod(DRAINED, 50, true, LongStream.of(51, 105)))
                .isTrue();
    }

    @Test
    void nodeWithoutARecordCountsOnlyInItsFirstProcess() {
        CrashLedgerFile absent = CrashLedgerFile.getDefaultInstance();

        assertThat(CrashMonitor.hasUnobservedPeriod(absent, 300, false, LongStream.of(301)))
                .isFalse();
        assertThat(CrashMonitor.hasUnobservedPeriod(absent, 300, false, LongStream.of(101, 301)))
                .isTrue();
    }
}
