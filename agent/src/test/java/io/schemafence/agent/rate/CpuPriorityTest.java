package io.schemafence.agent.rate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuPriorityTest {
    private static final String NORMAL = "0";
    private static final String IDLE = "1";

    private final Path idleFile;
    private final Path schedstatFile;
    private final CpuPriority priority;
    private long nowNanos = Long.MAX_VALUE - 1;

    CpuPriorityTest(@TempDir Path directory) {
        idleFile = directory.resolve("cpu.idle");
        schedstatFile = directory.resolve("schedstat");
        priority = new CpuPriority(Optional.of(directory), schedstatFile, new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
    }

    @BeforeEach
    void createFiles() throws IOException {
        Files.writeString(idleFile, NORMAL + "\n");
        setTotalRunDelay(Duration.ZERO);
    }

    @Test
    void isIdleUnlessUrgent() throws IOException {
        assertThat(updateAfter(CpuPriority.UPDATE_INTERVAL, false)).isEqualTo(IDLE);
        assertThat(updateAfter(CpuPriority.UPDATE_INTERVAL, true)).isEqualTo(NORMAL);
        assertThat(updateAfter(CpuPriority.UPDATE_INTERVAL, false)).isEqualTo(IDLE);
    }

    @Test
    void raisesAtOnceAndKeepsTheLongestHold() throws IOException {
        assertThat(updateAfter(Duration.ZERO, false)).isEqualTo(IDLE);
        priority.raisePriority(Duration.ofSeconds(10));
        assertThat(idleFile).hasContent(NORMAL);
        priority.raisePriority(Duration.ofSeconds(1));
        assertThat(updateAfter(Duration.ofSeconds(9), false)).isEqualTo(NORMAL);
        assertThat(updateAfter(Duration.ofSeconds(1), false)).isEqualTo(IDLE);
    }

    @Test
    void leavesIdlePriorityAfterOneLongRunDelay() throws IOException {
        for (int delayCount = 1; delayCount <= 3; delayCount++) {
            setTotalRunDelay(CpuPriority.MAX_RUN_DELAY.multipliedBy(delayCount));
            assertThat(updateAfter(Duration.ofSeconds(1), false)).isEqualTo(IDLE);
        }
        setTotalRunDelay(CpuPriority.MAX_RUN_DELAY.multipliedBy(4).plusNanos(1));
        assertThat(updateAfter(Duration.ofSeconds(1), false)).isEqualTo(NORMAL);
        assertThat(updateAfter(CpuPriority.STARVATION_HOLD.minusNanos(1), false))
                .isEqualTo(NORMAL);
        assertThat(updateAfter(Duration.ofNanos(1), false)).isEqualTo(IDLE);
    }

    @Test
    void aRestoreThatYieldsIsIdleUnlessStarvedOrUrgent() throws IOException {
        priority.raiseRestorePriority();
        assertThat(updateAfter(Duration.ofSeconds(10), false)).isEqualTo(NORMAL);
        priority.yieldRestore();
        priority.raiseRestorePriority();
        assertThat(idleFile).hasContent(IDLE);
        assertThat(updateAfter(Duration.ZERO, true)).isEqualTo(NORMAL);
        setTotalRunDelay(CpuPriority.MAX_RUN_DELAY.plusNanos(1));
        assertThat(updateAfter(Duration.ofSeconds(1), false)).isEqualTo(NORMAL);
        assertThat(updateAfter(CpuPriority.YIELDING_STARVATION_HOLD, false)).isEqualTo(IDLE);
        assertThat(updateAfter(CpuPriority.YIELD_HOLD, false)).isEqualTo(NORMAL);
    }

    @Test
    void keepsNormalPriorityWithoutSchedulerStatistics() throws IOException {
        Files.delete(schedstatFile);
        assertThat(updateAfter(Duration.ofHours(1), false)).isEqualTo(NORMAL);
    }

    @Test
    void setsIdlePriorityAgainAfterAReset() throws IOException {
        assertThat(updateAfter(Duration.ZERO, false)).isEqualTo(IDLE);
        Files.writeString(idleFile, NORMAL + "\n");
        assertThat(updateAfter(CpuPriority.UPDATE_INTERVAL, false)).isEqualTo(IDLE);
    }

    @Test
    void continuesWhileTheIdleFileIsMissing() throws IOException {
        Files.delete(idleFile);
        priority.raisePriority(Duration.ZERO);
        priority.updatePriority(false);
        assertThat(idleFile).doesNotExist();
        Files.writeString(idleFile, NORMAL + "\n");
        assertThat(updateAfter(CpuPriority.UPDATE_INTERVAL, false)).isEqualTo(IDLE);
    }

    private String updateAfter(Duration delay, boolean isUrgent) throws IOException {
        nowNanos += delay.toNanos();
        priority.updatePriority(isUrgent);
        return Files.readString(idleFile).strip();
    }

    private void setTotalRunDelay(Duration delay) throws IOException {
        Files.writeString(schedstatFile, "9000000000 " + delay.toNanos() + " 17\n");
    }
}
