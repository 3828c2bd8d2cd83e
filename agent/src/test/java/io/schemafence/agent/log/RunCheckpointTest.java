package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class RunCheckpointTest {
    private final Random random = new Random(1);
    private final LogFixture fixture;
    private final Path file;

    RunCheckpointTest(@TempDir Path directory) throws Exception {
        fixture = new LogFixture(directory);
        file = fixture.stateDirectory.resolve("runs");
    }

    @AfterEach
    void closeFixture() throws IOException {
        fixture.close();
        assertThat(List.copyOf(fixture.writtenKeys)).doesNotHaveDuplicates();
    }

    @Test
    void continuesTheLogAfterARestartBetweenARunAndItsCheckpoint() throws Exception {
        storeAndReleaseRun();
        long checkpointEnd = fixture.plugin.cutLog().getPosition();
        storeRun();
        fixture.readLog();
        assertThat(fixture.plugin.getStoredPosition()).isEqualTo(checkpointEnd);

        fixture.restartAgent();

        fixture.assertCutIsComplete();
        assertThat(fixture.listRuns()).hasSize(2);
        assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-1");
    }

    @Test
    void startsANewLogFromAnOldCheckpoint() throws Exception {
        storeAndReleaseRun();
        byte[] oldCheckpoint = Files.readAllBytes(file);
        storeAndReleaseRun();
        Files.write(file, oldCheckpoint);

        assertRestartBeginsANewLog();
    }

    @Test
    void startsANewLogFromAnEmptyDirectory() throws Exception {
        storeAndReleaseRun();
        Files.delete(file);

        assertRestartBeginsANewLog();
    }

    @Test
    void ignoresACheckpointThatIsTruncatedOrAlteredAtAnyByte() throws Exception {
        storeAndReleaseRun();
        RunCheckpoint checkpoint = new RunCheckpoint(fixture.stateDirectory);
        assertThat(checkpoint.readRuns()).isPresent();
        byte[] intact = Files.readAllBytes(file);
        for (int i = 0; i < intact.length; i++) {
            Files.write(file, Arrays.copyOf(intact, i));
            assertThat(checkpoint.readRuns()).as("truncated to %d bytes", i).isEmpty();
            byte[] altered = intact.clone();
            altered[i] ^= 1;
            Files.write(file, altered);
            assertThat(checkpoint.readRuns()).as("altered at byte %d", i).isEmpty();
        }

        assertRestartBeginsANewLog();
    }

    @Test
    void reportsAnUnwritableDirectoryAndStillReleasesSegments() throws Exception {
        Files.createFile(fixture.stateDirectory);
        storeRun();

        assertThatThrownBy(fixture.shipper::writeCheckpoint).hasMessageContaining("Cannot write " + file);
        fixture.readLog();

        assertThat(fixture.plugin.getStoredPosition())
                .isEqualTo(fixture.plugin.cutLog().getPosition());
        assertRestartBeginsANewLog();
    }

    private void storeRun() throws Exception {
        fixture.plugin.addRecord(0, LogFixture.createUpdate(random, 100));
        fixture.assertCutIsComplete();
    }

    private void storeAndReleaseRun() throws Exception {
        storeRun();
        fixture.shipper.writeCheckpoint();
        fixture.readLog();
    }

    private void assertRestartBeginsANewLog() throws Exception {
        fixture.restartAgent();
        fixture.readLog();
        assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-2");
        assertThat(fixture.listRuns()).isEmpty();
        storeRun();
    }
}
