package io.schemafence.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LogPropertiesTest {
    /** Every cut holds exactly the log's records, and no key is written twice, whatever fails or restarts in between. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void storesEachRecordOnceInARandomHistory(long seed, @TempDir Path directory) throws Exception {
        Random random = new Random(seed);
        Random faults = new Random(seed);
        try (LogFixture fixture = new LogFixture(directory)) {
            fixture.writeInterceptor = key -> {
                if (faults.nextInt(10) == 0) {
                    throw new StoreException(StoreErrorKind.TRANSIENT, "injected failure");
                }
            };
            // A restart before the first checkpoint starts a new log, as RunCheckpointTest shows.
            fixture.shipper.writeCheckpoint();
            int mergeCount = 0;
            for (int step = 0; step < 500; step++) {
                addRecords(fixture, random);
                try {
                    runRandomStep(fixture, random);
                    mergeCount += fixture.shipper.mergeRuns().isZero() ? 1 : 0;
                } catch (StoreException e) {
                    assertThat(e).hasMessageContaining("injected failure");
                }
            }
            fixture.writeInterceptor = key -> {};
            fixture.awaitUploads();

            fixture.assertCutIsComplete();
            assertThat(fixture.shipper.getStatus().getLogId()).isEqualTo("log-1");
            assertThat(mergeCount).isPositive();
            assertThat(Set.copyOf(fixture.writtenKeys)).hasSameSizeAs(fixture.writtenKeys);
        }
    }

    private static void addRecords(LogFixture fixture, Random random) {
        for (int i = random.nextInt(6); i > 0; i--) {
            int length = random.nextInt(random.nextInt(100) == 0 ? 700_000 : 300);
            fixture.plugin.addRecord(
                    random.nextInt(8),
                    random.nextBoolean()
                            ? LogFixture.createUpdate(random, length)
                            : ByteString.copyFrom(new byte[length]));
        }
        fixture.plugin.addMark();
        fixture.plugin.setMaxResponseBytes(1 + random.nextInt(3000));
    }

    private static void runRandomStep(LogFixture fixture, Random random) throws Exception {
        int choice = random.nextInt(100);
        if (choice < 60) {
            fixture.advanceTime(Duration.ofSeconds(random.nextInt(40)));
            fixture.shipper.shipLog();
        } else if (choice < 75) {
            fixture.shipper.writeCheckpoint();
        } else if (choice < 90) {
            fixture.takeCut();
        } else if (choice < 93) {
            fixture.restartAgent();
        } else if (choice < 95) {
            fixture.openSession();
        } else {
            try (StoredLog.RunLease lease = fixture.shipper.leaseRuns().orElseThrow()) {
                fixture.shipper.dropRunsBefore(
                        lease.getLogId(), new LogPosition(lease.getStart().value() + random.nextInt(3000)));
                fixture.shipper.mergeRuns();
                fixture.assertCutIsComplete(lease);
            }
        }
    }
}
