package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.SegmentIndex;
import io.schemafence.protocol.format.TableRun;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.protocol.log.SizedSeries;
import io.schemafence.repository.manifest.DataEntries;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.repository.manifest.SegmentReader;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectWrites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class RunMergerTest {
    private static final RunList EMPTY_LOG = new RunList("log-1", 0, List.of());
    private static final int SOURCE_COUNT = EMPTY_LOG.computeSourceCount(MergeLevel.UNMERGED);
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
    void copiesNoRecord() throws Exception {
        storeRuns(2 * SOURCE_COUNT + 3);
        List<LogMark> expectedMarks = fixture.readMarks(fixture.listRuns());
        long shippedBytes = fixture.shipper.getStatus().getUploadedLogBytes();
        Map<TableId, LogPosition> positions = Map.of(FakeLogPlugin.getTableId(0), new LogPosition(0));
        Map<TableId, Long> expectedUsage = fixture.shipper.getTableUsage(positions);

        assertThat(fixture.shipper.mergeRuns()).isZero();
        assertThat(fixture.shipper.mergeRuns()).isZero();
        assertThat(fixture.shipper.mergeRuns()).isPositive();

        assertThat(fixture.listRuns()).hasSize(2 + 3);
        assertThat(fixture.readMarks(fixture.listRuns()))
                .hasSize(2 * SOURCE_COUNT + 3)
                .isEqualTo(expectedMarks);
        assertThat(fixture.shipper.getTableUsage(positions)).isEqualTo(expectedUsage);
        assertThat(fixture.shipper.getStatus().getUploadedLogBytes() - shippedBytes)
                .as("less than the smallest record of each run")
                .isLessThan(2L * SOURCE_COUNT * 1000);
        assertThat(fixture.writtenKeys.stream().skip(2L * SOURCE_COUNT + 3))
                .hasSize(4)
                .allMatch(key -> ObjectKeys.hasKind(key, "segment"));
        fixture.assertCutIsComplete();
    }

    @Test
    void limitsTheEntriesOfAMergeAndKeepsThoseOfATableTogether() throws Exception {
        int tableCount = 9000;
        int sourceCount = RunList.MAX_MERGED_ENTRY_COUNT / tableCount;
        for (int runIndex = 0; runIndex <= sourceCount; runIndex++) {
            for (int tableIndex = 0; tableIndex < tableCount; tableIndex++) {
                fixture.plugin.addRecord(tableIndex, LogFixture.createUpdate(random, 20 + random.nextInt(200)));
            }
            fixture.takeCut();
        }

        assertThat(fixture.shipper.mergeRuns()).isZero();
        assertThat(fixture.shipper.mergeRuns()).isPositive();

        assertThat(fixture.listRuns()).hasSize(2);
        StoredLog.StoredRun merged = fixture.listRuns().get(0);
        SegmentIndex index =
                SegmentReader.open(fixture.objects, merged.run().getIndex()).getIndex();
        assertThat(index.getEntrySizesCount()).isEqualTo(sourceCount * tableCount);
        assertThat(index.getBlocksCount()).isGreaterThan(4);
        assertThat(RunObjects.decodeLengths(merged.objects())).hasSize(sourceCount + 1);
        for (int tableIndex = 0; tableIndex < tableCount; tableIndex += 500) {
            assertThat(countBlocks(index, FakeLogPlugin.getTableId(tableIndex))).isBetween(1L, 2L);
        }
        fixture.assertCutIsComplete();
        fixture.shipper.writeCheckpoint();
        assertThat(Files.size(fixture.stateDirectory.resolve("runs"))).isLessThan(2 * 6000);
    }

    @Test
    void mergesMergedRunsOfALongLog() throws Exception {
        for (int runIndex = 0; runIndex < 64 * SOURCE_COUNT; runIndex++) {
            fixture.plugin.addRecord(0, LogFixture.createUpdate(random, runIndex % 50 == 7 ? LARGE_FILE_BYTES : 10));
            fixture.plugin.addRecord(1, LogFixture.createUpdate(random, 1000));
            fixture.plugin.addMark();
            fixture.takeCut();
            fixture.shipper.mergeRuns();
        }
        assertThat(fixture.listRuns()).hasSize(64);
        List<LogMark> expectedMarks = fixture.readMarks(fixture.listRuns());

        assertThat(fixture.shipper.mergeRuns()).isZero();

        assertThat(fixture.listRuns()).hasSize(64 - EMPTY_LOG.computeSourceCount(MergeLevel.MERGED) + 1);
        assertThat(fixture.readMarks(fixture.listRuns())).isEqualTo(expectedMarks);
        fixture.assertCutIsComplete();
    }

    /** A run has up to 9,000 entries, and about 4,500 at the peak rate. */
    @ParameterizedTest
    @CsvSource({"3, 100, 24, 150", "3, 4000, 2, 170", "1, 4500, 2, 540"})
    void logIsFewRunsOfBoundedSize(int intervalSeconds, int entryCount, int hourCount, int maxRunCount) {
        RunList runs = EMPTY_LOG;
        for (long second = 0; second < Duration.ofHours(hourCount).toSeconds(); second += intervalSeconds) {
            runs = runs.appendRun(createRun(second, second + intervalSeconds, entryCount));
            for (var merge = runs.findMerge(); merge.isPresent(); merge = runs.findMerge()) {
                List<RetainedRun> sources = merge.get().sources();
                int mergedCount =
                        sources.stream().mapToInt(RetainedRun::getEntryCount).sum();
                assertThat(mergedCount).isLessThanOrEqualTo(RunList.MAX_MERGED_ENTRY_COUNT);
                runs = runs.replaceRuns(
                        merge.get(),
                        createRun(
                                sources.get(0).getRun().getStart(),
                                Iterables.getLast(sources).getRun().getEnd(),
                                mergedCount));
            }
            assertThat(runs.runs()).hasSizeLessThan(maxRunCount);
        }
    }

    @Test
    void nodesMergeAfterDifferentNumbersOfRuns() {
        assertThat(IntStream.range(0, 120)
                        .mapToObj(index -> new UUID(random.nextLong(), index).toString())
                        .map(id -> new RunList(id, 0, List.of()).computeSourceCount(MergeLevel.UNMERGED))
                        .distinct())
                .hasSize(9);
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
    void corruptIndexOfAMergedRunIsReadFromItsCopy() throws Exception {
        storeRuns(SOURCE_COUNT);
        fixture.shipper.mergeRuns();
        LogRun run = Iterables.getOnlyElement(fixture.listRuns()).run();
        List<DataEntry> expected =
                NodeManifestReader.forRun(fixture.objects, run).listEntries(tableId -> true);

        String key = run.getIndex().getKey();
        ObjectWrites.overwriteDamagedObject(fixture.objects, key, new byte[fixture.objects.get(key).length]);

        assertThat(NodeManifestReader.forRun(fixture.objects, run).listEntries(tableId -> true))
                .hasSize(2 * SOURCE_COUNT)
                .isEqualTo(expected);
    }

    @Test
    void mergedRunMayHaveTheTablesThatItsFirstSourceLacks() throws Exception {
        storeRuns(SOURCE_COUNT - 1);
        fixture.plugin.addRecord(2, LogFixture.createUpdate(random, 10));
        assertThat(fixture.takeCut())
                .filteredOn(stored -> LogRuns.mayHaveRecords(stored.run(), FakeLogPlugin.getTableId(2)))
                .hasSize(1);

        fixture.shipper.mergeRuns();

        assertThat(fixture.listRuns()).hasSize(1);
        fixture.assertCutIsComplete();
    }

    @Test
    void keepsTheRunsIfTheStoreFails() throws Exception {
        storeRuns(SOURCE_COUNT);
        fixture.writeInterceptor = LogFixture::failWrite;

        assertThatThrownBy(fixture.shipper::mergeRuns).hasMessage("injected outage");

        assertThat(fixture.listRuns()).hasSize(SOURCE_COUNT);
    }

    /** The audit finds the loss, because the merged run still references the pack. */
    @Test
    void readsNoIndexThatThisProcessHasWritten() throws Exception {
        storeRuns(SOURCE_COUNT);
        String packKey = fixture.listRuns().get(5).run().getIndex().getKey();
        fixture.objects.delete(List.of(packKey));

        fixture.shipper.mergeRuns();

        assertThat(ReferencedObjects.ofSeries(
                                Lists.transform(fixture.listRuns().get(0).objects(), SizedSeries::getKeys))
                        .contains(packKey))
                .isTrue();
        assertThat(fixture.listRuns().get(0).run().getIndex().getKey()).contains("/segment-");
    }

    @Test
    void dropsTheRunsIfOneIsDamaged() throws Exception {
        storeRuns(SOURCE_COUNT + 1);
        String packKey = fixture.listRuns().get(5).run().getIndex().getKey();
        fixture.objects.delete(List.of(packKey));
        // A restarted agent has no index in memory.
        fixture.shipper.writeCheckpoint();
        fixture.restartAgent();
        fixture.readLog();

        assertThatThrownBy(fixture.shipper::mergeRuns).hasMessageContaining(packKey);

        assertThat(fixture.listRuns()).hasSize(1);
        fixture.assertCutIsComplete();
    }

    private static long countBlocks(SegmentIndex index, TableId tableId) {
        Iterator<Integer> blockIndexes = IntStream.range(0, index.getBlocksCount())
                .boxed()
                .flatMap(block -> Collections.nCopies(index.getBlocks(block).getEntryCount(), block).stream())
                .iterator();
        Set<Integer> blocks = new HashSet<>();
        for (TableRun run : index.getTableRunsList()) {
            for (int i = 0; i < run.getEntryCount(); i++) {
                int block = blockIndexes.next();
                if (run.getTableId().equals(tableId.toBytes())) {
                    blocks.add(block);
                }
            }
        }
        return blocks.size();
    }

    private static RetainedRun createRun(long start, long end, int entryCount) {
        return RetainedRun.newBuilder()
                .setEntryCount(entryCount)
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
