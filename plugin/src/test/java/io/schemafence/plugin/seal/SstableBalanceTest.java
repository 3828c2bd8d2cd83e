package io.schemafence.plugin.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Each test surrounds one event with seeded random compactions. */
class SstableBalanceTest {
    private static final int SEED_COUNT = 50;
    private static final int SEALED_COUNT = 6;
    private static final int EMPTY_CHUNK_BYTES = 9;
    private static final long MIN_FLUSH_SEGMENT = 10;
    private static final long PROCESS_START_MILLIS = 1000;

    private final List<SealedSstable> live = new ArrayList<>();
    private final List<CompactionHistory.Compaction> history = new ArrayList<>();
    private SealedTable sealed;
    private Random random;

    @BeforeEach
    void sealSstables(RepetitionInfo repetition) {
        random = new Random(repetition.getCurrentRepetition());
        IntStream.rangeClosed(1, SEALED_COUNT).forEach(segment -> live.add(createSstable(segment, 0)));
        sealed = SealedTable.newBuilder()
                .addAllSstables(live)
                .setMinFlushSegment(MIN_FLUSH_SEGMENT)
                .build();
    }

    @RepeatedTest(SEED_COUNT)
    void explainsCompactionsAndFindsTheFlush() {
        compactRandomly();
        SealedSstable flushed = createSstable(MIN_FLUSH_SEGMENT, PROCESS_START_MILLIS);
        live.add(flushed);

        assertThat(isExplained()).isTrue();
        assertThat(SstableBalance.compareSstables(sealed, live).flushed()).containsExactly(flushed);
    }

    @RepeatedTest(SEED_COUNT)
    void detectsAnImport() {
        assertDetected(() -> live.add(createSstable(0, PROCESS_START_MILLIS)));
    }

    @RepeatedTest(SEED_COUNT)
    void detectsAnImportOfAFlushFromBeforeTheSeal() {
        assertDetected(() -> live.add(createSstable(MIN_FLUSH_SEGMENT - 1, PROCESS_START_MILLIS)));
    }

    @RepeatedTest(SEED_COUNT)
    void detectsAnImportNoLargerThanTheEmptyChunks() {
        int byteCount = 1 + random.nextInt(SEALED_COUNT * EMPTY_CHUNK_BYTES);

        assertDetected(() -> live.add(createSstable(0, PROCESS_START_MILLIS).toBuilder()
                .setFileBytes(byteCount)
                .setContentBytes(byteCount)
                .build()));
    }

    @RepeatedTest(SEED_COUNT)
    void detectsADeletion() {
        assertDetected(() -> live.remove(0));
    }

    @RepeatedTest(SEED_COUNT)
    void detectsAnOfflineRewriteOfTheSameSize() {
        SealedSstable original = live.remove(0);
        compactRandomly();
        live.add(
                original.toBuilder().setModifiedMillis(PROCESS_START_MILLIS - 1).build());

        assertThat(isExplained()).isFalse();
    }

    private void assertDetected(Runnable event) {
        compactRandomly();
        event.run();
        compactRandomly();
        assertThat(isExplained()).isFalse();
    }

    private boolean isExplained() {
        return SstableBalance.compareSstables(sealed, live).isExplainedBy(history, PROCESS_START_MILLIS);
    }

    private void compactRandomly() {
        for (int count = random.nextInt(4); count > 0 && !live.isEmpty(); count--) {
            Collections.shuffle(live, random);
            List<SealedSstable> inputs = live.subList(0, 1 + random.nextInt(live.size()));
            SealedSstable output = createSstable(
                    inputs.stream()
                            .mapToLong(SealedSstable::getCommitLogSegment)
                            .max()
                            .orElseThrow(),
                    PROCESS_START_MILLIS);
            history.add(new CompactionHistory.Compaction(
                    new UUID(0, history.size()),
                    PROCESS_START_MILLIS,
                    inputs.stream().mapToLong(SealedSstable::getContentBytes).sum(),
                    output.getContentBytes()));
            inputs.clear();
            live.add(output);
        }
    }

    private SealedSstable createSstable(long commitLogSegment, long modifiedMillis) {
        int byteCount = 1 + random.nextInt(1 << 20);
        return SealedSstable.newBuilder()
                .setName("pa-" + random.nextLong())
                .setFileBytes(byteCount + EMPTY_CHUNK_BYTES)
                .setContentBytes(byteCount)
                .setModifiedMillis(modifiedMillis)
                .setCommitLogSegment(commitLogSegment)
                .build();
    }
}
