package io.schemafence.manager.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupEvents;
import io.schemafence.repository.catalog.BackupParameters;
import io.schemafence.repository.catalog.BackupResult;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.ClusterIdentity;
import io.schemafence.repository.catalog.Coverage;
import io.schemafence.repository.catalog.OwnershipEvents;
import io.schemafence.repository.catalog.Pins;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.catalog.ReasonCode;
import io.schemafence.repository.catalog.ScheduleSlot;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectKeys;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SlotSelectionTest {
    private static final BackupSchedule HOURLY =
            new BackupSchedule("hourly", "0 * * * *", ZoneId.of("Asia/Kolkata"), TableSelection.ALL);
    private static final Instant SLOT_START = Instant.parse("2027-01-08T02:30:00Z");

    private final SlotSelection selection = new SlotSelection(HOURLY);
    private final Catalog catalog =
            new Catalog(new MemoryObjectStore(), Clock.fixed(SLOT_START, ZoneOffset.UTC), Runnable::run);

    @Test
    void slotBeginsAtItsTimeInTheScheduleTimeZone() {
        assertThat(findDueTime(Duration.ZERO)).contains(SLOT_START);
        assertThat(findDueTime(Duration.ofMillis(-1))).contains(SLOT_START.minus(Duration.ofHours(1)));
    }

    @Test
    void backupThatOutlastsSlotsIsFollowedByOneBackup() {
        BackupId id = startBackup();
        assertThat(findDueTime(Duration.ofMinutes(190))).isEmpty();
        abortBackup(id, ReasonCode.NO_NODE_SAVED);
        assertThat(findDueTime(Duration.ofMinutes(190))).contains(SLOT_START.plus(Duration.ofHours(3)));
    }

    @Test
    void failedBackupIsRetriedAfterAGrowingDelay() {
        abortBackup(startBackup(), ReasonCode.NO_NODE_SAVED);
        assertThat(findDueTime(Duration.ofSeconds(4))).isEmpty();
        assertThat(findDueTime(Duration.ofSeconds(5))).contains(SLOT_START);
        abortBackup(startBackup(), ReasonCode.NO_NODE_SAVED);
        assertThat(findDueTime(Duration.ofSeconds(9))).isEmpty();
        assertThat(findDueTime(Duration.ofSeconds(10))).contains(SLOT_START);
    }

    @Test
    void adoptionIsFollowedByOneBackupInTheSameSlot() {
        commitBackup(startBackup());
        assertThat(findDueTime(Duration.ofMinutes(1))).isEmpty();

        catalog.append(
                "test", new OwnershipEvents.RepositoryAdopted(ClusterIdentity.ofFingerprints("test", List.of("node"))));
        assertThat(findDueTime(Duration.ofMinutes(1))).contains(SLOT_START.plusMillis(1));

        commitBackup(startBackup(SLOT_START.plusMillis(1)));
        assertThat(findDueTime(Duration.ofMinutes(59))).isEmpty();
        assertThat(findDueTime(Duration.ofHours(1))).contains(SLOT_START.plus(Duration.ofHours(1)));
    }

    @Test
    void cancelledBackupIsNotRetried() {
        abortBackup(startBackup(), ReasonCode.CANCELLED);
        assertThat(findDueTime(Duration.ofMinutes(59))).isEmpty();
        assertThat(findDueTime(Duration.ofHours(1))).isPresent();
    }

    @Test
    void hourlyScheduleSkipsNoHourAtDaylightSavingChanges() {
        BackupSchedule schedule =
                new BackupSchedule("hourly", "0 * * * *", ZoneId.of("Europe/Berlin"), TableSelection.ALL);
        for (String start : List.of("2027-03-27T22:00:00Z", "2027-10-30T22:00:00Z")) {
            for (int hour = 0; hour < 6; hour++) {
                Instant slotStart = Instant.parse(start).plus(Duration.ofHours(hour));
                assertThat(schedule.findSlotStart(slotStart)).contains(slotStart);
                assertThat(schedule.findSlotStart(slotStart.plus(Duration.ofMinutes(59))))
                        .contains(slotStart);
            }
        }
    }

    @Test
    void slotFromAClockThatWasAheadDoesNotSuspendTheSchedule() {
        abortBackup(startBackup(), ReasonCode.CANCELLED);
        Duration skew = Duration.ofDays(-30);
        assertThat(findDueTime(skew)).isEmpty();
        assertThat(findDueTime(skew.plusMinutes(60))).isEmpty();
        assertThat(findDueTime(skew.plusMinutes(61))).contains(SLOT_START.plusMillis(1));
    }

    @Test
    void invalidCronIsRefused() {
        for (String cron : List.of("61 * * * *", "hourly", "0 0 31 2 *")) {
            assertThatThrownBy(() -> new BackupSchedule("name", cron, ZoneOffset.UTC, TableSelection.ALL))
                    .hasMessageContaining(cron);
        }
    }

    private Optional<Instant> findDueTime(Duration offset) {
        return selection.findDueSlot(catalog.read(), SLOT_START.plus(offset)).map(ScheduleSlot::time);
    }

    private void commitBackup(BackupId id) {
        BackupResult result = new BackupResult(
                BlobReference.newBuilder()
                        .setKey(ObjectKeys.createBackupKey(id, "root"))
                        .build(),
                BackupStatus.RESTORABLE,
                new Epoch(1),
                Coverage.ALL,
                List.of(),
                0,
                0,
                0);
        catalog.append(
                "test",
                new BackupEvents.BackupCommitted(id, "manager", result, null, List.of(new HostId(new UUID(0, 1)))));
    }

    private BackupId startBackup() {
        return startBackup(SLOT_START);
    }

    private BackupId startBackup(Instant slotTime) {
        BackupId id = BackupId.generate();
        BackupParameters parameters = new BackupParameters(
                TableSelection.ALL, false, Duration.ofHours(1), new ScheduleSlot("hourly", slotTime), new Epoch(1));
        catalog.append(
                "test",
                new BackupEvents.BackupStarted(
                        id, parameters, ClusterIdentity.ofFingerprints("test", List.of("node")), "manager", Pins.NONE));
        return id;
    }

    private void abortBackup(BackupId id, ReasonCode reasonCode) {
        catalog.append("test", new BackupEvents.BackupAborted(id, null, new Reason(reasonCode, "injected"), List.of()));
    }
}
