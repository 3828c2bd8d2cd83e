package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.store.ObjectKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RunMergerTest {
    private final Random random = new Random(1);
    private final LogFixture fixture;

    RunMergerTest(@TempDir Path directory) throws Exception {
        fixture = new LogFixture(directory);
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
    }

    @Test
    void copiesSmallEntriesOnceAndLargeOnesNever() throws Exception {
        storeRuns(2 * RunList.MERGED_RUN_COUNT + 3);
        List<LogMark> expectedMarks = fixture.readMarks(fixture.listRuns());
        long shippedBytes = fixture.shipper.getStatus().getUploadedLogBytes();
        Map<TableId, LogPosition> positions = Map.of(FakeLogPlugin.getTableId(0), new LogPosition(0));
        Map<TableId, Long> expectedUsage = fixture.shipper.getTableUsage(positions);

        assertThat(fixture.shipper.mergeRuns()).isZero();
        assertThat(fixture.shipper.mergeRuns()).isZero();
        assertThat(fixture.shipper.mergeRuns()).isPositive();

        assertThat(fixture.listRuns()).hasSize(2 + 3);
        assertThat(fixture.readMarks(fixture.listRuns())).hasSize(67).isEqualTo(expectedMarks);
        assertThat(fixture.shipper.getTableUsage(positions)).isEqualTo(expectedUsage);
        assertThat(fixture.shipper.getStatus().getUploadedLogBytes() - shippedBytes)
                .isBetween(64 * 1000L, 64 * 1200L);
        fixture.assertCutIsComplete();
    }

    @Test
    void joinsNineThousandTablesFromSeveralBlocksIntoSeveralPacks() throws Exception {
        for (int runIndex = 0; runIndex < RunList.MERGED_RUN_COUNT; runIndex++) {
            for (int tableIndex = runIndex % 4; tableIndex < 9000; tableIndex += 4) {
                fixture.plugin.addRecord(tableIndex, LogFixture.createUpdate(random, runIndex < 4 ? 1000 : 20));
            }
            fixture.takeCut();
        }

        fixture.shipper.mergeRuns();

        StoredLog.StoredRun merged = Iterables.getOnlyElement(fixture.listRuns());
        assertThat(SegmentReader.open(fixture.objects, merged.run().getIndex()).getEntryCount())
                .isEqualTo(9000);
        assertThat(merged.objectLengths())
                .as("the segment, and two packs for 10 MB")
                .hasSize(3);
        fixture.assertCutIsComplete();
        fixture.shipper.writeCheckpoint();
        assertThat(Files.size(fixture.stateDirectory.resolve("runs"))).isLessThan(6000);
    }

    @Test
    void delaysNoCutAndDiscardsItsResultIfASourceWasDropped() throws Exception {
        storeRuns(RunList.MERGED_RUN_COUNT);
        CountDownLatch release = new CountDownLatch(1);
        CountDownLatch writing = new CountDownLatch(1);
        fixture.writeInterceptor = key -> {
            writing.countDown();
            Uninterruptibles.awaitUninterruptibly(release);
        };
        Future<Duration> merge = fixture.executor.submit(fixture.shipper::mergeRuns);
        writing.await();
        assertThat(fixture.shipper.listWritingSessions()).containsOnly(fixture.getSessionId());
        fixture.writeInterceptor = key -> {};

        storeRuns(1);
        fixture.shipper.dropRunsBefore(
                "log-1", new LogPosition(fixture.listRuns().get(0).run().getEnd()));
        List<StoredLog.StoredRun> expectedRuns = fixture.listRuns();
        release.countDown();
        merge.get();

        assertThat(fixture.listRuns()).hasSize(RunList.MERGED_RUN_COUNT).isEqualTo(expectedRuns);
    }

    @Test
    void keepsTheRunsIfTheStoreFails() throws Exception {
        storeRuns(RunList.MERGED_RUN_COUNT);
        fixture.writeInterceptor = LogFixture::failWrite;

        assertThatThrownBy(fixture.shipper::mergeRuns).hasMessage("injected outage");

        assertThat(fixture.listRuns()).hasSize(RunList.MERGED_RUN_COUNT);
    }

    @Test
    void dropsTheRunsIfOneIsDamaged() throws Exception {
        storeRuns(RunList.MERGED_RUN_COUNT + 1);
        String packKey = fixture.listRuns().get(5).objectLengths().keySet().stream()
                .filter(key -> ObjectKeys.hasKind(key, PackIndexes.PACK_KIND))
                .findAny()
                .orElseThrow();
        fixture.objects.delete(List.of(packKey));

        assertThatThrownBy(fixture.shipper::mergeRuns).hasMessageContaining(packKey);

        assertThat(fixture.listRuns()).hasSize(1);
        fixture.assertCutIsComplete();
    }

    /** Each run has a large entry of table 0, a small one of table 1, and a mark. */
    private void storeRuns(int runCount) throws Exception {
        for (int i = 0; i < runCount; i++) {
            fixture.plugin.addRecord(0, LogFixture.createUpdate(random, RunCursor.MIN_LARGE_ENTRY_BYTES));
            fixture.plugin.addRecord(1, LogFixture.createUpdate(random, 1000));
            fixture.plugin.addMark();
            fixture.takeCut();
        }
    }
}
