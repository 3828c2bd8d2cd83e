package io.schemafence.manager.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupScheduleTest {
    @ParameterizedTest
    @CsvSource({
        "0 2 * * *, Europe/Berlin",
        "30 2 * * *, Europe/Berlin",
        "30 1 * * *, America/New_York",
        "15 2 * * *, Australia/Lord_Howe",
        "0 0 * * *, America/Santiago"
    })
    void dailyScheduleHasOneSlotOnEachDayAroundDaylightSavingChanges(String cron, ZoneId zone) {
        BackupSchedule schedule = new BackupSchedule("daily", cron, zone, TableSelection.ALL);
        Instant change = Instant.parse("2027-01-01T00:00:00Z");
        for (int index = 0; index < 2; index++) {
            change = zone.getRules().nextTransition(change).getInstant();
            assertOneSlotPerDay(schedule, LocalDate.ofInstant(change, zone).minusDays(2));
        }
    }

    private static void assertOneSlotPerDay(BackupSchedule schedule, LocalDate firstDay) {
        ZoneId zone = schedule.timeZone();
        Instant slot = schedule.findSlotStart(
                        firstDay.atStartOfDay(zone).toInstant().minusSeconds(1))
                .orElseThrow();
        for (LocalDate day : firstDay.datesUntil(firstDay.plusDays(5)).toList()) {
            Instant nextSlot = schedule.findNextSlotStart(slot).orElseThrow();
            assertThat(LocalDate.ofInstant(nextSlot, zone)).isEqualTo(day);
            for (Instant time = slot; time.isBefore(nextSlot); time = time.plus(Duration.ofMinutes(25))) {
                assertThat(schedule.findSlotStart(time)).as("slot of %s", time).contains(slot);
                assertThat(schedule.findNextSlotStart(time))
                        .as("slot after %s", time)
                        .contains(nextSlot);
            }
            slot = nextSlot;
        }
    }

    @Test
    void skippedTimeMovesToTheDaylightSavingChange() {
        BackupSchedule schedule =
                new BackupSchedule("daily", "30 2 * * *", ZoneId.of("Europe/Berlin"), TableSelection.ALL);
        assertThat(schedule.findNextSlotStart(Instant.parse("2027-03-27T12:00:00Z")))
                .contains(Instant.parse("2027-03-28T01:00:00Z"));
    }
}
