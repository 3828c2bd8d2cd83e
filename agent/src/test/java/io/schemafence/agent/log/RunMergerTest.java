package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackIndexes;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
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
    private static final int SOURCE_COUNT = MergeLevel.UNMERGED.getSourceCount();
    private static final int LARGE_FILE_BYTES = 64 << 10;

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
        storeRuns(2 * SOURCE_COUNT + 3);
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
        for (int runIndex = 0; runIndex < SOURCE_COUNT; runIndex++) {
            for (int tableIndex = runIndex % 4; tableIndex < 9000; tableIndex += 4) {
                fixture.plugin.addRecord(tableIndex, LogFixture.createUpdate(random, runIndex < 4 ? 1000 : 20));
            }
            fixture.takeCut();
        }

        fixture.shipper.mergeRuns();

        StoredLog.StoredRun merged = Iterables.getOnlyElement(fixture.listRuns());
        assertThat(SegmentReader.open(fixture.objects, merged.run().getIndex()).getEntryCount())
                .isEqualTo(9000);
        assertThat(RunObjects.decodeLengths(merged.objects()))
                .as("the segment, and two packs for 10 MB")
                .hasSize(3);
        fixture.assertCutIsComplete();
        fixture.shipper.writeCheckpoint();
        assertThat(Files.size(fixture.stateDirectory.resolve("runs"))).isLessThan(6000);
    }

    @Test
    void mergedRunRetainsNoPackOfTheEntriesThatItCopied() throws Exception {
        for (int i = 0; i < SOURCE_COUNT; i++) {
            fixture.plugin.addRecord(2, LogFixture.createUpdate(random, 60_000));
            storeRuns(1);
        }

        fixture.shipper.mergeRuns();

        long recordBytes = SOURCE_COUNT * (LARGE_FILE_BYTES + 61_000L);
        assertThat(RunObjects.decodeLengths(
                                Iterables.getOnlyElement(fixture.listRuns()).objects())
                        .values()
                        .stream()
                        .mapToLong(length -> length)
                        .sum())
                .isBetween(recordBytes, recordBytes * 101 / 100);
    }

    @Test
    void mergesMergedRunsOfALongLog() throws Exception {
        for (int runIndex = 0; runIndex < 64 * SOURCE_COUNT; runIndex++) {
            // Table 0 has large files between small ones, table 1 is copied once, and table 2 twice.
            fixture.plugin.addRecord(0, LogFixture.createUpdate(random, runIndex % 50 == 7 ? LARGE_FILE_BYTES : 10));
            fixture.plugin.addRecord(1, LogFixture.createUpdate(random, 1000));
            fixture.plugin.addRecord(2, LogFixture.createUpdate(random, 10));
            fixture.plugin.addMark();
            fixture.takeCut();
            fixture.shipper.mergeRuns();
        }
        assertThat(fixture.listRuns()).hasSize(64);
        List<LogMark> expectedMarks = fixture.readMarks(fixture.listRuns());
        long initialBytes = fixture.shipper.getStatus().getUploadedLogBytes();

        for (int i = 0; i < 4; i++) {
            assertThat(fixture.shipper.mergeRuns()).isZero();
        }

        assertThat(fixture.shipper.mergeRuns()).isPositive();
        assertThat(fixture.listRuns()).hasSize(4);
        assertThat(fixture.shipper.getStatus().getUploadedLogBytes() - initialBytes)
                .isLessThan(initialBytes / 50);
        assertThat(fixture.readMarks(fixture.listRuns())).isEqualTo(expectedMarks);
        fixture.assertCutIsComplete();
    }

    @Test
    void dayOfOneRunASecondIsFewRuns() {
        RunList runs = new RunList("log", 0, List.of());
        int maxRunCount = 0;

        for (long second = 0; second < Duration.ofDays(1).toSeconds(); second++) {
            runs = runs.appendRun(createRun(second, second + 1));
            for (var sources = runs.findMergeSources(); sources.isPresent(); sources = runs.findMergeSources()) {
                runs = runs.replaceRuns(
                        sources.get(),
                        createRun(
                                sources.get().get(0).getRun().getStart(),
                                Iterables.getLast(sources.get()).getRun().getEnd()));
            }
            maxRunCount = Math.max(maxRunCount, runs.runs().size());
        }

        assertThat(maxRunCount).isLessThan(220);
    }

    @Test
    void smallFilesShareExtentsThatAreReadOnce() throws Exception {
        for (int tableIndex = 0; tableIndex < 9000; tableIndex++) {
            fixture.plugin.addRecord(tableIndex, LogFixture.createUpdate(random, 90));
        }

        LogRun run = Iterables.getOnlyElement(fixture.takeCut()).run();

        List<Extent> extents = NodeManifestReader.forRun(fixture.objects, run).listEntries(tableId -> true).stream()
                .flatMap(entry -> DataEntries.listExtents(entry).stream())
                .toList();
        assertThat(extents).hasSize(9000);
        assertThat(extents.stream().map(Extent::getBlob).distinct()).hasSizeLessThan(60);
        PackReader reader = new PackReader(fixture.store);
        long initialRequestCount = fixture.store.getRequestCount();
        Map<Extent, byte[]> contents = new HashMap<>();
        reader.readExtents(extents, contents::put);
        reader.verifyExtents(extents);
        assertThat(fixture.store.getRequestCount() - initialRequestCount).isEqualTo(2);
        Extent extent = extents.get(1234);
        Path copy = fixture.stateDirectory.resolveSibling("copy");
        reader.copyExtent(extent, MoreFiles.asByteSink(copy));
        assertThat(contents.get(extent)).isEqualTo(reader.readExtent(extent)).isEqualTo(Files.readAllBytes(copy));
        fixture.assertCutIsComplete();
    }

    @Test
    void delaysNoCutAndDiscardsItsResultIfASourceWasDropped() throws Exception {
        storeRuns(SOURCE_COUNT);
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

        assertThat(fixture.listRuns()).hasSize(SOURCE_COUNT).isEqualTo(expectedRuns);
    }

    @Test
    void keepsTheRunsIfTheStoreFails() throws Exception {
        storeRuns(SOURCE_COUNT);
        fixture.writeInterceptor = LogFixture::failWrite;

        assertThatThrownBy(fixture.shipper::mergeRuns).hasMessage("injected outage");

        assertThat(fixture.listRuns()).hasSize(SOURCE_COUNT);
    }

    @Test
    void dropsTheRunsIfOneIsDamaged() throws Exception {
        storeRuns(SOURCE_COUNT + 1);
        String packKey = RunObjects.decodeLengths(fixture.listRuns().get(5).objects()).entrySet().stream()
                .filter(object -> object.getValue() < LARGE_FILE_BYTES)
                .map(Map.Entry::getKey)
                .filter(key -> ObjectKeys.hasKind(key, PackIndexes.PACK_KIND))
                .findAny()
                .orElseThrow();
        fixture.objects.delete(List.of(packKey));

        assertThatThrownBy(fixture.shipper::mergeRuns).hasMessageContaining(packKey);

        assertThat(fixture.listRuns()).hasSize(1);
        fixture.assertCutIsComplete();
    }

    private static RetainedRun createRun(long start, long end) {
        return RetainedRun.newBuilder()
                .setRun(LogRun.newBuilder().setStart(start).setEnd(end).setIndex(BlobReference.getDefaultInstance()))
                .build();
    }

    /** Each run has a large entry of table 0, a small one of table 1, and a mark. */
    private void storeRuns(int runCount) throws Exception {
        for (int i = 0; i < runCount; i++) {
            fixture.plugin.addRecord(0, LogFixture.createUpdate(random, LARGE_FILE_BYTES));
            fixture.plugin.addRecord(1, LogFixture.createUpdate(random, 1000));
            fixture.plugin.addMark();
            fixture.takeCut();
        }
    }
}
