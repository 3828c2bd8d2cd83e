package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.TaskQueue;
import io.schemafence.protocol.agent.UploadProgress;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow upload must not be taken for a stalled one. */
class NodeLivenessTest {
    private final EventLoop loop = new EventLoop(new TaskQueue() {
        private Duration time = Duration.ZERO;

        @Override
        public Duration getTime() {
            return time;
        }

        @Override
        public void addTask(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Runnable pollTask(Duration timeout) {
            time = time.plus(timeout);
            return null;
        }
    });

    @ParameterizedTest
    @CsvSource({"1, 0, true", "0, 16384, true", "0, 0, false", "0, 100000000, false"})
    void uploadStallsOnlyWithoutProgressAndWithoutALowRateLimit(
            long bytesPerPoll, long rateLimit, boolean expectedProgress) throws InterruptedException {
        NodeLiveness liveness = new NodeLiveness(loop, new WaitPolicy(BackupSettings.DEFAULT, false), false, false);
        UploadProgress.Builder progress = UploadProgress.newBuilder()
                .setState(UploadProgress.State.UPLOADING)
                .setPendingBytes(1_000_000)
                .setBytesPerSecond(rateLimit);
        loop.runUntil(() -> {
            liveness.recordProgress(progress.setPendingBytes(progress.getPendingBytes() - bytesPerPoll)
                    .build());
            return loop.hasElapsed(Duration.ofMinutes(30), Duration.ZERO);
        });
        assertThat(liveness.hasRecentProgress()).isEqualTo(expectedProgress);
    }
}
