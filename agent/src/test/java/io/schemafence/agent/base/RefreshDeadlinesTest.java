package io.schemafence.agent.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.schemafence.protocol.id.TableId;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefreshDeadlinesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(15);
    private static final List<TableId> TABLE_IDS = IntStream.rangeClosed(1, 9000)
            .mapToObj(rank -> new TableId(new UUID(0, rank)))
            .toList();

    private final RefreshDeadlines deadlines = new RefreshDeadlines();

    /** The tables have Zipf sizes, or none before their first bases. */
    @ParameterizedTest
    @ValueSource(longs = {0, 300_000_000_000L})
    void batchesThatUseTheirWholeTimeEndAtOneDeadline(long largestTableBytes) {
        ToLongFunction<TableId> savedBytes =
                id -> largestTableBytes / id.value().getLeastSignificantBits();
        long nowNanos = 0;
        int storedCount = 0;

        for (List<TableId> batch : Lists.partition(TABLE_IDS, 1000)) {
            deadlines.setDueTables(TABLE_IDS.subList(storedCount, TABLE_IDS.size()), nowNanos, TIMEOUT);
            Duration timeout = deadlines.computeBatchTimeout(batch, savedBytes, nowNanos);
            assertThat(timeout).isGreaterThan(TIMEOUT.dividedBy(30));
            nowNanos += timeout.toNanos();
            deadlines.recordStoredTables(batch);
            storedCount += batch.size();
        }

        assertThat(Duration.ofNanos(nowNanos)).isCloseTo(TIMEOUT, Duration.ofMillis(1));
    }

    @Test
    void batchWithMostOfTheBytesGetsMostOfTheTime() {
        deadlines.setDueTables(TABLE_IDS, 0, TIMEOUT);

        assertThat(deadlines.computeBatchTimeout(
                        TABLE_IDS.subList(0, 1000), id -> id.equals(TABLE_IDS.get(0)) ? 1L << 40 : 1, 0))
                .isGreaterThan(TIMEOUT.dividedBy(2));
    }

    @Test
    void lateTableHurriesOnlyItsOwnBatchAndIsLateUntilItIsStored() {
        List<TableId> first = TABLE_IDS.subList(0, 1);
        long lateNanos = TIMEOUT.plus(RefreshDeadlines.LATE_AFTER).toNanos() + 1;
        deadlines.setDueTables(first, 0, TIMEOUT);
        assertThat(deadlines.listLateTables(lateNanos - 1)).isEmpty();

        deadlines.setDueTables(TABLE_IDS.subList(0, 2), lateNanos, TIMEOUT);

        assertThat(deadlines.listLateTables(lateNanos)).isEqualTo(first);
        assertThat(deadlines.computeBatchTimeout(first, id -> 1, lateNanos)).isZero();
        assertThat(deadlines.computeBatchTimeout(TABLE_IDS.subList(1, 2), id -> 1, lateNanos))
                .isEqualTo(TIMEOUT.dividedBy(2));
        deadlines.recordStoredTables(first);
        assertThat(deadlines.listLateTables(lateNanos)).isEmpty();
    }
}
