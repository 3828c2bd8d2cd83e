package io.schemafence.plugin.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.plugin.replica.TableInventory.Compaction;
import io.schemafence.plugin.replica.TableInventory.LiveSstable;
import io.schemafence.protocol.plugin.InventoryChange;
import io.schemafence.protocol.plugin.SstableSummary;
import java.util.List;
import java.util.stream.Stream;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.commitlog.IntervalSet;
import org.junit.jupiter.api.Test;

class TableInventoryTest {
    private static final long RECORD_MILLIS = 1_000;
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

        assertThat(inventory.hasLostData(List.of(), RECORD_MILLIS - 1, DELETION_SECONDS, List::of))
                .isTrue();
        assertThat(inventory.hasLostData(List.of(), RECORD_MILLIS + 1, DELETION_SECONDS, List::of))
                .isFalse();
        assertThat(inventory.hasLostData(List.of(), RECORD_MILLIS - 1, DELETION_SECONDS + 1, List::of))
                .isFalse();
    }

    @Test
    void compactionHistoryExplainsOnlyFilesThatLeaveNoRecognizableSuccessor() {
        LiveSstable streamed = new LiveSstable(
                FIRST.summary().toBuilder().clearCommitLogSegment().build(), IntervalSet.empty());
        List<Compaction> withOutput = List.of(new Compaction(RECORD_MILLIS + 1, 10, 10));
        List<Compaction> withoutOutput = List.of(new Compaction(RECORD_MILLIS + 1, 10, 0));

        assertThat(createInventory(false, streamed).hasLostData(List.of(), 0, 0, List::of))
                .isTrue();
        assertThat(createInventory(false, streamed).hasLostData(List.of(), 0, 0, () -> withOutput))
                .isFalse();
        assertThat(createInventory(false, FIRST).hasLostData(List.of(), 0, 0, () -> withOutput))
                .isTrue();
        assertThat(createInventory(false, FIRST).hasLostData(List.of(), 0, 0, () -> withoutOutput))
                .isFalse();
    }

    private static boolean hasLostData(TableInventory inventory, LiveSstable... live) {
        return inventory.hasLostData(List.of(live), 0, 0, List::of);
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
                        .setSize(10)
                        .setFirstToken(firstToken)
                        .setLastToken(lastToken)
                        .setCommitLogSegment(1)
                        .setCommitLogOffset(endOffset - 1)
                        .setMaxLocalDeletionSeconds(DELETION_SECONDS)
                        .build(),
                new IntervalSet<>(new CommitLogPosition(1, startOffset), new CommitLogPosition(1, endOffset)));
    }
}
