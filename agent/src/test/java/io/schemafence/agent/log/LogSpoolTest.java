package io.schemafence.agent.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.encryption.Keysets;
import io.schemafence.store.s3.S3Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LogSpoolTest {
    private static final Duration STEP = Duration.ofSeconds(20);

    private final Random random = new Random(1);
    private final CountDownLatch outageEnd = new CountDownLatch(1);
    private final LogFixture fixture;

    LogSpoolTest(@TempDir Path directory) throws Exception {
        fixture = new LogFixture(directory);
        fixture.shipper.writeCheckpoint();
        fixture.writeInterceptor = key -> Uninterruptibles.awaitUninterruptibly(outageEnd);
    }

    @AfterEach
    void closeFixture() throws IOException {
        outageEnd.countDown();
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesSegmentsDuringAnHourWithoutTheStoreAndThenStoresEveryRecord(boolean restartsAgent) throws Exception {
        writeLog(Duration.ofMinutes(30));
        if (restartsAgent) {
            fixture.restartAgent();
        }
        writeLog(Duration.ofMinutes(30));
        long end = fixture.plugin.cutLog().getPosition();
        writeLog(STEP);
        assertThat(fixture.plugin.getStoredPosition()).isGreaterThanOrEqualTo(end);

        outageEnd.countDown();
        fixture.plugin.addRecord(0, LogFixture.createUpdate(random, 100));
        fixture.assertCutIsComplete();

        assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-1");
        assertThat(fixture.readMarks(fixture.listRuns()))
                .doesNotHaveDuplicates()
                .hasSize((int) Duration.ofHours(1).dividedBy(STEP) + 1);
        fixture.shipper.writeCheckpoint();
        fixture.readLog();
        assertThat(listFiles()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsTheLogAtALostOrCorruptFile(boolean isLost) throws Exception {
        writeLog(Duration.ofMinutes(10));
        Path file = listFiles().get(10);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        if (isLost) {
            Files.delete(file);
            fixture.restartAgent();
        }
        outageEnd.countDown();

        assertThatIOException().isThrownBy(fixture::takeCut).withMessageContaining("spool");
        assertNewLog("spool");
    }

    @Test
    void discardsASpoolWithTheKeysOfAnEarlierEncoding() throws Exception {
        writeLog(Duration.ofMinutes(10));
        for (Path file : listFiles()) {
            Files.move(file, file.resolveSibling(file.getFileName().toString().replace("frames-", "")));
        }

        fixture.restartAgent();

        assertNewLog("not continued");
    }

    @Test
    void endsTheLogIfTheNodeIsRolledBackBehindThePendingRuns() throws Exception {
        long sealedPosition = fixture.plugin.cutLog().getPosition();
        ByteString update = LogFixture.createUpdate(random, 1 << 20);
        while (fixture.plugin.getReadPosition() == fixture.plugin.cutLog().getPosition()) {
            fixture.plugin.addRecord(0, update);
            fixture.readLog();
        }

        fixture.plugin.rollBackLog(sealedPosition);
        writeLog(Duration.ofMinutes(1));

        assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-2");
    }

    @Test
    void endsTheLogAndFreesTheSpaceWhenTheDiskIsLow() throws Exception {
        writeLog(Duration.ofMinutes(10));
        fixture.minFreeBytes = Long.MAX_VALUE;
        fixture.restartAgent();

        assertNewLog("free space");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesTheSpoolWithoutAManagerOnlyIfTheDiskIsLow(boolean isDiskLow) throws Exception {
        writeLog(Duration.ofMinutes(10));
        List<Path> files = listFiles();
        assertThat(files).isNotEmpty();
        fixture.minFreeBytes = isDiskLow ? Long.MAX_VALUE : 0;

        fixture.restartAgentWithoutManager();
        fixture.readLog();
        fixture.readLog();

        assertThat(listFiles()).isEqualTo(isDiskLow ? List.of() : files);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsPlaintextOnlyForAnUnencryptedRepository(boolean isEncrypted, @TempDir Path directory) throws Exception {
        Path keyFile = directory.resolve("key");
        var unused = Keysets.createKeyFile(keyFile);
        RepositorySettings settings =
                new RepositorySettings(directory.toUri(), S3Settings.DEFAULT, isEncrypted ? keyFile : null);
        fixture.encryption = settings::applyEncryption;
        fixture.restartAgent();
        // Random bytes are not compressed.
        ByteString update = LogFixture.createUpdate(random, 100);
        fixture.plugin.addRecord(0, update);
        writeLog(Duration.ofMinutes(5));

        assertThat(Files.readString(listFiles().get(0), ISO_8859_1).contains(update.toString(ISO_8859_1)))
                .isEqualTo(!isEncrypted);
        fixture.restartAgent();
        outageEnd.countDown();
        fixture.assertCutIsComplete();
    }

    private void writeLog(Duration duration) throws InterruptedException {
        for (int step = 0; step < duration.dividedBy(STEP); step++) {
            fixture.plugin.addRecord(random.nextInt(4), LogFixture.createUpdate(random, 1000));
            fixture.plugin.addMark();
            fixture.advanceTime(STEP);
            fixture.readLog();
        }
    }

    private void assertNewLog(String expectedCause) throws Exception {
        fixture.readLog();
        fixture.readLog();
        assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-2");
        assertThat(fixture.shipper.getStatus().getLastGapCause()).contains(expectedCause);
        assertThat(listFiles()).isEmpty();
    }

    private List<Path> listFiles() throws IOException {
        return MoreFiles.listFiles(fixture.stateDirectory.resolve("spool")).stream()
                .sorted()
                .toList();
    }
}
