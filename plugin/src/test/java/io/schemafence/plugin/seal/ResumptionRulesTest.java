package io.schemafence.plugin.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.SegmentOffset;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ResumptionRulesTest {
    private static final SealedSstable SSTABLE =
            SealedSstable.newBuilder().setName("first").setFileBytes(10).build();
    private static final SealedTable RECORDED = SealedTable.newBuilder()
            .addSstables(SSTABLE)
            .setHasOneMemtable(true)
            .setRemovedEnd(createPosition(5, 100))
            .build();

    @Test
    void recordedSstableMustExistUnchanged() {
        SealedSstable other = SSTABLE.toBuilder().setModifiedMillis(1).build();

        assertThat(ResumptionRules.checkRestart(RECORDED, createTable(600, SSTABLE, other)))
                .isEmpty();
        assertThat(ResumptionRules.checkRestart(RECORDED, createTable(600, other)))
                .isPresent();
    }

    @Test
    void crashNeedsTheLogOfEachRemovedSstableAndTenMinutesOfGcGrace() {
        assertThat(checkCrash(600, createPosition(5, 100))).isEmpty();
        assertThat(checkCrash(600, createPosition(6, 0))).isEmpty();
        assertThat(checkCrash(600, createPosition(5, 99))).isPresent();
        assertThat(checkCrash(599, createPosition(5, 100))).isPresent();
    }

    @Test
    void replacementAllowsNoFlushThatMayHaveEndedAfterTheSeal() {
        ResumptionRules.LiveTable live = createTable(600, SSTABLE);
        SealedTable flushing = RECORDED.toBuilder().setHasOneMemtable(false).build();

        assertThat(ResumptionRules.checkReplacement(RECORDED, live, createPosition(5, 201)))
                .isEmpty();
        assertThat(ResumptionRules.checkReplacement(RECORDED, live, createPosition(5, 200)))
                .isPresent();
        assertThat(ResumptionRules.checkReplacement(flushing, live, createPosition(5, 201)))
                .isPresent();
    }

    private static Optional<String> checkCrash(int gcGraceSeconds, SegmentOffset storedEnd) {
        return ResumptionRules.checkCrash(RECORDED, createTable(gcGraceSeconds, SSTABLE), storedEnd);
    }

    private static ResumptionRules.LiveTable createTable(int gcGraceSeconds, SealedSstable... sstables) {
        return new ResumptionRules.LiveTable(Set.of(sstables), 0, 0, gcGraceSeconds, createPosition(5, 200), false);
    }

    private static SegmentOffset createPosition(long segmentId, int offset) {
        return SegmentOffset.newBuilder()
                .setSegmentId(segmentId)
                .setOffset(offset)
                .build();
    }
}
