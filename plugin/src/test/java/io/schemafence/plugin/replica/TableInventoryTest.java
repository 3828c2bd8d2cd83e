package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.plugin.replica.TableInventory.Compaction;
import io.schemafence.plugin.replica.TableInventory.LiveSstable;
import io.schemafence.plugin.replica.TableInventory.LiveTable;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.commitlog.IntervalSet;
import org.junit.jupiter.api.Test;

class TableInventoryTest {
    private static final long RECORD_MILLIS = 1_000;
    private static final long SIZE = 1_000;
    private static final long DELETION_SECONDS = 500;
    private static final LiveSstable FIRST = createSstable(1, 0, 100, 0, 50);
    private static final LiveSstable SECOND = createSstable(2, 100, 200, 0, 50);

    @Test
    void compactionOutputExplainsItsInputs() {
        assertThat(hasLostData(createInventory(false, FIRST, SECOND), createSstable(3, 0, 200, 0, 50)))
                .isFalse();
    }

    @Test
    void nextFlushDoesNotExplainALostFile() {
        assertThat(hasLostData(createInventory(false, FIRST), SECOND)).isTrue();
    }

    @Test
    void outputOfAnotherShardDoesNotExplainALostFile() {
        assertThat(hasLostData(createInventory(false, FIRST), createSstable(3, 0, 200, 51, 99)))
                .isTrue();
    }

    @Test
    void unflushedWritesNeedANewFile() {
        assertThat(hasLostData(createInventory(true, FIRST), FIRST)).isTrue();
        assertThat(hasLostData(createInventory(true, FIRST), FIRST, SECOND)).isFalse();
    }

    @Test
    void onlyALaterTruncationOrAnExpiryExplainsAnEmptyTable() {
        TableInventory inventory = createInventory(false, FIRST);

        assertThat(hasLostAllFiles(inventory, RECORD_MILLIS - 1, DELETION_SECONDS))
                .isTrue();
        assertThat(hasLostAllFiles(inventory, RECORD_MILLIS + 1, DELETION_SECONDS))
                .isFalse();
        assertThat(hasLostAllFiles(inventory, RECORD_MILLIS - 1, DELETION_SECONDS + 1))
                .isFalse();
    }

    @Test
    void compactionHistoryExplainsOnlyFilesThatLeaveNoRecognizableSuccessor() {
        LiveSstable streamed = createWithoutIntervals(1, 0, 50);

        assertThat(hasLostData(createInventory(false, streamed))).isTrue();
        assertThat(hasLostDataAfterCompaction(createInventory(false, streamed), SIZE, SIZE))
                .isFalse();
        assertThat(hasLostDataAfterCompaction(createInventory(false, FIRST), SIZE, SIZE))
                .isTrue();
        assertThat(hasLostDataAfterCompaction(createInventory(false, FIRST), SIZE, 0))
                .isFalse();
    }

    @Test
    void compactionOfOtherFilesDoesNotExplainALostStreamedFile() {
        TableInventory inventory = createInventory(false, FIRST, SECOND, createWithoutIntervals(3, 0, 50));
        LiveSstable output = createSstable(4, 0, 200, 0, 50);

        assertThat(hasLostDataAfterCompaction(inventory, 2 * SIZE, SIZE, output))
                .isTrue();
        assertThat(hasLostDataAfterCompaction(inventory, 3 * SIZE, SIZE, output))
                .isFalse();
    }

    @Test
    void anticompactionExplainsStreamedFilesOfAboutItsSize() {
        LiveSstable streamed = createWithoutIntervals(1, 0, 50);
        LiveSstable output = new LiveSstable(
                createWithoutIntervals(3, 0, 20).summary().toBuilder()
                        .setRepaired(true)
                        .setSize(SIZE - 50)
                        .build(),
                true,
                IntervalSet.empty(),
                0);

        assertThat(hasLostData(createInventory(false, streamed), output)).isFalse();
        assertThat(hasLostData(createInventory(false, streamed, createWithoutIntervals(2, 0, 50)), output))
                .isTrue();
    }

    @Test
    void purgedTombstonesExplainAnInputOutsideTheOutputsTokens() {
        LiveSstable tombstones = new LiveSstable(
                SECOND.summary().toBuilder().setMaxLocalDeletionSeconds(-1).build(),
                true,
                SECOND.commitLogIntervals(),
                0);

        assertThat(hasLostDataAfterCompaction(
                        createInventory(false, FIRST, tombstones), 3 * SIZE, SIZE, createSstable(3, 0, 300, 51, 99)))
                .isFalse();
    }

    @Test
    void neitherACompactionNorAStreamedFilePassesForTheReplay() {
        assertThat(hasLostDataAfterCompaction(
                        createInventory(true, FIRST, SECOND), 2 * SIZE, SIZE, createSstable(3, 0, 200, 0, 50)))
                .isTrue();
        assertThat(hasLostData(createInventory(true, FIRST), FIRST, createWithoutIntervals(2, 0, 50)))
                .isTrue();
    }

    @Test
    void flushOfLaterWritesDoesNotPassForTheReplay() {
        TableInventory inventory = new TableInventory();
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .setUnflushed(true)
                .setUnflushedMinTimestamp(FIRST.headerMinTimestamp())
                .build());

        assertThat(hasLostData(inventory, SECOND)).isTrue();
        assertThat(hasLostData(inventory, FIRST, SECOND)).isFalse();
    }

    @Test
    void rewriteMayDropOnlyTokensThatTheNodeDoesNotOwn() {
        TableInventory inventory = createInventory(false, FIRST);
        LiveSstable part = createWithoutIntervals(2, 0, 20);

        assertThat(hasLostData(inventory, createWithoutIntervals(2, 0, 50))).isFalse();
        assertThat(hasLostData(inventory, part)).isTrue();
        assertThat(inventory
                        .findLoss(createTable(List.of(part), ImmutableRangeSet.of(Range.atMost(30L)), 0, 0), List::of)
                        .isPresent())
                .isFalse();
        assertThat(inventory
                        .findLoss(createTable(List.of(), ImmutableRangeSet.of(Range.atLeast(51L)), 0, 0), List::of)
                        .isPresent())
                .isFalse();
    }

    @Test
    void recordOfThePreviousReleaseMatchesItsFileUnderAnotherFingerprint() {
        SstableSummary recorded = createWithoutIntervals(9, 0, 50).summary().toBuilder()
                .clearMinTimestamp()
                .setSize(SIZE - 9)
                .build();
        TableInventory inventory = createInventory(false, new LiveSstable(recorded, true, IntervalSet.empty(), 0));

        assertThat(hasLostData(inventory, createWithoutIntervals(1, 0, 50))).isFalse();
        assertThat(hasLostData(inventory, createWithoutIntervals(1, 0, 49))).isTrue();
    }

    @Test
    void recordOfAnotherProcessIsRecognizedAfterTheClockWasSetBack() {
        TableInventory inventory = new TableInventory();
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .setProcessStartMillis(900)
                .build());

        assertThat(inventory.isRecordedByProcess(900)).isTrue();
        assertThat(inventory.isRecordedByProcess(800)).isFalse();
    }

    @Test
    void fileWithTheReplaysHeaderPassesForItOnlyAfterAFlushWasRewritten() {
        TableInventory inventory = new TableInventory();
        InventoryChange.Builder change = InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .setUnflushed(true)
                .setUnflushedMinTimestamp(0);
        inventory.applyChange(change.build());
        LiveSstable scrubbed = createWithoutIntervals(2, 0, 50);
        LiveTable rewritten = new LiveTable(List.of(scrubbed), TokenRanges.WHOLE_RING, 0, 0, 0, SIZE, id -> 0);

        assertThat(inventory.findLoss(rewritten, List::of).isPresent()).isFalse();
        assertThat(hasLostData(inventory, scrubbed)).isTrue();
        inventory.applyChange(change.addAdded(FIRST.summary()).build());
        assertThat(inventory.findLoss(rewritten, List::of).isPresent()).isTrue();
    }

    @Test
    void laterDeletionExplainsAFileOnlyIfItsIdCannotHaveBeenUsedAgain() {
        assertThat(hasLostDeletedFile("3gw7_0ndy_3wlq829wcsddgwha1n", RECORD_MILLIS + 1))
                .isFalse();
        assertThat(hasLostDeletedFile("4", RECORD_MILLIS + 1)).isFalse();
        assertThat(hasLostDeletedFile("4", RECORD_MILLIS - 1)).isTrue();
        assertThat(hasLostDeletedFile("6", RECORD_MILLIS + 1)).isTrue();
    }

    @Test
    void rewrittenFileProvesThatOnlyLowerIdsWereNotUsedAgain() {
        for (LiveSstable output : List.of(createSstable(3, 0, 100, 0, 50), createWithoutIntervals(3, 0, 50))) {
            assertThat(findLossAfterRewrite(output, "4", RECORD_MILLIS + 1)).isEmpty();
            assertThat(findLossAfterRewrite(output, "4", 0))
                    .contains("one or more of the SSTables with the IDs 4 (1000 bytes)");
            assertThat(findLossAfterRewrite(output, "6", RECORD_MILLIS + 1)).isPresent();
        }
    }

    @Test
    void compactionOfLaterWritesDoesNotPassForTheReplay() {
        TableInventory inventory = new TableInventory();
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .setUnflushed(true)
                .setUnflushedMinTimestamp(0)
                .build());
        LiveTable startedLater =
                new LiveTable(List.of(SECOND), TokenRanges.WHOLE_RING, RECORD_MILLIS, 0, 0, 0, id -> 0);

        assertThat(hasLostDataAfterCompaction(inventory, SIZE, SIZE, SECOND)).isTrue();
        assertThat(inventory.findLoss(startedLater, () -> List.of(new Compaction(RECORD_MILLIS, SIZE, SIZE))))
                .isEmpty();
    }

    @Test
    void compactionWithARecordedFilePassesForTheReplayOnlyWithoutLaterWrites() {
        TableInventory inventory = createInventory(true, FIRST);
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .setUnflushed(true)
                .setUnflushedMinTimestamp(100)
                .build());
        long startMicros = RECORD_MILLIS * 1_000;
        LiveSstable merged = createSstable(3, 0, 200, 0, 25);
        for (long maxTimestamp : List.of(startMicros - 1, startMicros)) {
            List<LiveSstable> outputs = List.of(
                    new LiveSstable(
                            merged.summary().toBuilder()
                                    .setMaxTimestamp(maxTimestamp)
                                    .build(),
                            true,
                            merged.commitLogIntervals(),
                            0),
                    createSstable(4, 0, 200, 26, 50));
            LiveTable table = new LiveTable(outputs, TokenRanges.WHOLE_RING, RECORD_MILLIS, 0, 0, SIZE, id -> 0);

            assertThat(inventory
                            .findLoss(table, () -> List.of(new Compaction(RECORD_MILLIS, 2 * SIZE, 2 * SIZE)))
                            .isPresent())
                    .isEqualTo(maxTimestamp == startMicros);
        }
    }

    @Test
    void futureTimestampOfARecordedFileDoesNotHideTheReplay() {
        long futureMicros = RECORD_MILLIS * 1_000 + 1;
        TableInventory inventory = createInventory(true, setMaxTimestamp(FIRST, futureMicros));
        LiveSstable merged = setMaxTimestamp(createSstable(3, 0, 200, 0, 50), futureMicros);
        LiveTable table = new LiveTable(List.of(merged), TokenRanges.WHOLE_RING, RECORD_MILLIS, 0, 0, SIZE, id -> 0);

        assertThat(inventory.findLoss(table, () -> List.of(new Compaction(RECORD_MILLIS, 2 * SIZE, SIZE))))
                .isEmpty();
    }

    private static LiveSstable setMaxTimestamp(LiveSstable sstable, long micros) {
        return new LiveSstable(
                sstable.summary().toBuilder().setMaxTimestamp(micros).build(), true, sstable.commitLogIntervals(), 0);
    }

    @Test
    void oneCopyExplainsOneFile() {
        TableInventory inventory = createInventory(false, FIRST, SECOND);

        assertThat(hasLostData(inventory, createWithoutIntervals(3, 0, 50))).isTrue();
        assertThat(hasLostData(inventory, createWithoutIntervals(3, 0, 50), createWithoutIntervals(4, 0, 50)))
                .isFalse();
    }

    @Test
    void copyWithFewerOwnedPartitionsIsALoss() {
        TableInventory inventory = createInventory(false, copyWithCount(FIRST, "a_b", 10));
        for (int partitionCount : List.of(9, 10)) {
            LiveSstable copy = copyWithCount(createWithoutIntervals(2, 0, 50), "a_c", partitionCount);
            LiveTable table = new LiveTable(List.of(copy), TokenRanges.WHOLE_RING, 0, 0, 0, 0, id -> RECORD_MILLIS);

            assertThat(inventory.findLoss(table, List::of).isPresent()).isEqualTo(partitionCount == 9);
        }
    }

    @Test
    void compactionOfASiblingDoesNotExplainAFileWithTheSameInterval() {
        TableInventory inventory = createInventory(
                false, copyWithCount(FIRST, "1", 1), copyWithCount(createSstable(2, 0, 100, 10, 20), "2", 1));
        LiveSstable output = createSstable(3, 0, 100, 0, 50);

        assertThat(hasLostDataAfterCompaction(inventory, SIZE, SIZE, output)).isTrue();
        assertThat(hasLostDataAfterCompaction(inventory, 2 * SIZE, SIZE, output))
                .isFalse();
    }

    @Test
    void compactedFlushDoesNotExplainALostStreamedFile() {
        TableInventory inventory = createInventory(false, createWithoutIntervals(1, 0, 50));
        LiveTable table = new LiveTable(List.of(SECOND), TokenRanges.WHOLE_RING, 0, 0, 0, SIZE, id -> 0);

        assertThat(inventory.findLoss(table, () -> List.of(new Compaction(RECORD_MILLIS, SIZE, SIZE))))
                .isPresent();
        assertThat(inventory.findLoss(table, () -> List.of(new Compaction(RECORD_MILLIS, 2 * SIZE, SIZE))))
                .isEmpty();
    }

    @Test
    void anticompactionDoesNotExplainASmallFileThatCassandraHasNotDeleted() {
        TableInventory inventory =
                createInventory(false, createStreamed(1, SIZE, false), createStreamed(2, SIZE / 20, false));
        LiveTable table = new LiveTable(
                List.of(createStreamed(3, SIZE, true)),
                TokenRanges.WHOLE_RING,
                0,
                0,
                0,
                0,
                id -> id.equals("1") ? RECORD_MILLIS : 0);
        assertThat(inventory.findLoss(table, List::of)).isPresent();
    }

    @Test
    @ExpectedFailure("loss after an incremental repair")
    void anticompactionThatMergesOverlappingFilesIsNoLoss() {
        TableInventory inventory =
                createInventory(false, createStreamed(1, SIZE, false), createStreamed(2, SIZE, false));
        LiveTable table = new LiveTable(
                List.of(createStreamed(3, SIZE, true)), TokenRanges.WHOLE_RING, 0, 0, 0, 0, id -> RECORD_MILLIS);
        assertThat(inventory.findLoss(table, List::of))
                .as("loss after an incremental repair")
                .isEmpty();
    }

    @Test
    void scrubWithASnapshotDoesNotPassForACleanup() {
        TableInventory inventory = createInventory(false, copyWithCount(FIRST, "a_b", 10));
        assertThat(inventory.findScrubLoss(createScrubbedTable(9), RECORD_MILLIS + 1))
                .isPresent();
        assertThat(inventory.findScrubLoss(createScrubbedTable(9), RECORD_MILLIS - 1))
                .isEmpty();
        assertThat(inventory.findScrubLoss(createScrubbedTable(10), RECORD_MILLIS + 1))
                .isEmpty();
    }

    @Test
    @ExpectedFailure("loss through a scrub")
    void scrubWithoutASnapshotDoesNotPassForACleanup() {
        TableInventory inventory = createInventory(false, copyWithCount(FIRST, "a_b", 10));
        assertThat(inventory.findLoss(createScrubbedTable(9), List::of))
                .as("loss through a scrub")
                .isPresent();
    }

    /** The node does not own all tokens of the one file. */
    private static LiveTable createScrubbedTable(int partitionCount) {
        return new LiveTable(
                List.of(copyWithCount(createWithoutIntervals(2, 0, 50), "a_c", partitionCount)),
                TokenRanges.toRangeSet(List.of(TokenRanges.createRange(30, 20))),
                0,
                0,
                0,
                0,
                id -> RECORD_MILLIS);
    }

    /** Files with different numbers have different first tokens, so none is a copy of another. */
    private static LiveSstable createStreamed(int number, long size, boolean repaired) {
        return new LiveSstable(
                createWithoutIntervals(number, number, 50).summary().toBuilder()
                        .setId(Integer.toString(number))
                        .setSize(size)
                        .setRepaired(repaired)
                        .build(),
                true,
                IntervalSet.empty(),
                0);
    }

    private static LiveSstable copyWithCount(LiveSstable sstable, String id, long partitionCount) {
        return new LiveSstable(
                sstable.summary().toBuilder()
                        .setId(id)
                        .setPartitionCount(partitionCount)
                        .build(),
                true,
                sstable.commitLogIntervals(),
                sstable.headerMinTimestamp());
    }

    /** {@code output} has replaced the file with ID 5, and a streamed file is gone without a successor. */
    private static Optional<String> findLossAfterRewrite(LiveSstable output, String streamedId, long deletionMillis) {
        TableInventory inventory = new TableInventory();
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .addAdded(FIRST.summary().toBuilder().setId("5"))
                .addAdded(createWithoutIntervals(2, 0, 99).summary().toBuilder().setId(streamedId))
                .build());
        return inventory.findLoss(
                new LiveTable(List.of(output), TokenRanges.WHOLE_RING, 0, 0, 0, 0, id -> deletionMillis), List::of);
    }

    /** The file with ID 5 remains. */
    private static boolean hasLostDeletedFile(String deletedId, long deletionMillis) {
        TableInventory inventory = new TableInventory();
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .addAdded(FIRST.summary().toBuilder().setId("5"))
                .addAdded(SECOND.summary().toBuilder().setId(deletedId))
                .build());
        return inventory
                .findLoss(
                        new LiveTable(List.of(FIRST), TokenRanges.WHOLE_RING, 0, 0, 0, 0, id -> deletionMillis),
                        List::of)
                .isPresent();
    }

    private static LiveTable createTable(
            List<LiveSstable> sstables, RangeSet<Long> ownedRanges, long truncatedAtMillis, long purgeableSeconds) {
        return new LiveTable(sstables, ownedRanges, 0, truncatedAtMillis, purgeableSeconds, 0, id -> 0);
    }

    private static boolean hasLostData(TableInventory inventory, LiveSstable... live) {
        return inventory
                .findLoss(createTable(List.of(live), TokenRanges.WHOLE_RING, 0, 0), List::of)
                .isPresent();
    }

    private static boolean hasLostAllFiles(TableInventory inventory, long truncatedAtMillis, long purgeableSeconds) {
        return inventory
                .findLoss(createTable(List.of(), TokenRanges.WHOLE_RING, truncatedAtMillis, purgeableSeconds), List::of)
                .isPresent();
    }

    private static boolean hasLostDataAfterCompaction(
            TableInventory inventory, long inputBytes, long outputBytes, LiveSstable... live) {
        return inventory
                .findLoss(
                        createTable(List.of(live), TokenRanges.WHOLE_RING, 0, 0),
                        () -> List.of(new Compaction(RECORD_MILLIS + 1, inputBytes, outputBytes)))
                .isPresent();
    }

    private static LiveSstable createWithoutIntervals(long fingerprint, long firstToken, long lastToken) {
        SstableSummary summary =
                createSstable(fingerprint, 0, 1, firstToken, lastToken).summary();
        return new LiveSstable(summary.toBuilder().clearCommitLogSegment().build(), true, IntervalSet.empty(), 0);
    }

    private static TableInventory createInventory(boolean unflushed, LiveSstable... sstables) {
        TableInventory inventory = new TableInventory();
        inventory.applyChange(InventoryChange.newBuilder()
                .setTimeMillis(RECORD_MILLIS)
                .setUnflushed(unflushed)
                .addAllAdded(Stream.of(sstables).map(LiveSstable::summary).toList())
                .build());
        return inventory;
    }

    private static LiveSstable createSstable(
            long fingerprint, int startOffset, int endOffset, long firstToken, long lastToken) {
        return new LiveSstable(
                SstableSummary.newBuilder()
                        .setFingerprint(fingerprint)
                        .setSize(SIZE)
                        .setMinTimestamp(0)
                        .setFirstToken(firstToken)
                        .setLastToken(lastToken)
                        .setCommitLogSegment(1)
                        .setCommitLogOffset(endOffset - 1)
                        .setMaxLocalDeletionSeconds(DELETION_SECONDS)
                        .build(),
                true,
                new IntervalSet<>(new CommitLogPosition(1, startOffset), new CommitLogPosition(1, endOffset)),
                startOffset);
    }
}
