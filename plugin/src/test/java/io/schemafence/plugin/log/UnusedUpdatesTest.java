package io.schemafence.plugin.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.cassandra.schema.TableId;
import org.junit.jupiter.api.Test;

class UnusedUpdatesTest {
    private static final TableId TABLE_ID = TableId.fromLong(1);

    private long logEnd = 100;
    private long nanos;

    /** The table is ineligible in the periods with an odd index. */
    private int periodIndex = 1;

    private final UnusedUpdates updates = new UnusedUpdates(() -> logEnd, () -> nanos);

    @Test
    void updateThatAnEarlierCutMayNeedIsKept() {
        assertThat(isUnused(100)).isFalse();
        logEnd = 200;
        assertThat(isUnused(101)).isTrue();
    }

    @Test
    void updateIsKeptIfItsTableHasBecomeEligibleBeforeTheRead() {
        assertThat(isUnused(100)).isFalse();
        logEnd = 200;
        periodIndex = 2;
        assertThat(isUnused(101)).isFalse();
    }

    @Test
    void eligiblePeriodBetweenTwoReadsKeepsItsUpdates() {
        assertThat(isUnused(100)).isFalse();
        logEnd = 200;
        periodIndex = 3;
        assertThat(isUnused(200)).isFalse();
        logEnd = 300;
        assertThat(isUnused(201)).isTrue();
    }

    @Test
    void eligibleTableIsProbedAgain() {
        periodIndex = 0;
        assertThat(isUnused(100)).isFalse();
        periodIndex = 1;
        nanos += Duration.ofSeconds(5).toNanos();
        assertThat(isUnused(100)).isFalse();
        logEnd = 200;
        assertThat(isUnused(101)).isTrue();
    }

    private boolean isUnused(long position) {
        return updates.startRead(tableId -> observePeriod(periodIndex)).isUnused(TABLE_ID, position);
    }

    private Optional<BooleanSupplier> observePeriod(int observedIndex) {
        return observedIndex % 2 == 0 ? Optional.empty() : Optional.of(() -> periodIndex == observedIndex);
    }
}
