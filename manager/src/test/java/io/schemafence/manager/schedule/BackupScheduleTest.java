package io.schemafence.manager.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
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

    /** January 1, 2027 is a Friday. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 2 * * SUN-THU     | 3 4 5 6 7 10 11 12 13 14 17 18
            0 2 * * sun-thu/2   | 3 5 7 10 12 14 17
            0 2 * * FRI,SUN-MON | 1 3 4 8 10 11 15 17 18
            0 2 * * SAT-SUN     | 2 3 9 10 16 17
            0 2 * * SUN-SUN     | 3 10 17
            0 2 * * SUN-7       | 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18
            0 0 2 * * SUN-7     | 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18
            0 0 2 * * 0-7       | 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18
            0 2 * * sun-7/3     | 2 3 6 9 10 13 16 17
            0 2 * * 6-7         | 2 3 9 10 16 17
            0 2 * * 0-1         | 3 4 10 11 17 18
            0 2 * * 7           | 3 10 17
            0 2 * * */3         | 2 3 6 9 10 13 16 17
            0 2 */2 * 0         | 3 17
            0 2 */2 * *         | 1 3 5 7 9 11 13 15 17
            0 2 1-7 * */7       | 3
            0 2 1,15 * MON      | 1 4 11 15 18
            0 0 2 * * SUN-THU   | 3 4 5 6 7 10 11 12 13 14 17 18
            0 0 2 * * SAT-SUN   | 2 3 9 10 16 17
            0 0 2 * * */3       | 2 3 6 9 10 13 16 17
            0 0 2 */2 * 0       | 3 17
            0 0 2 1,15 * MON    | 1 4 11 15 18
            """)
    void matchesTheSameDaysAsCrontab(String cron, String expectedDays) {
        BackupSchedule schedule = new BackupSchedule("daily", cron, ZoneOffset.UTC, TableSelection.ALL);
        List<Instant> slots = Stream.iterate(
                        schedule.findNextSlotStart(Instant.parse("2027-01-01T00:00:00Z"))
                                .orElseThrow(),
                        Instant.parse("2027-01-19T00:00:00Z")::isAfter,
                        slot -> schedule.findNextSlotStart(slot).orElseThrow())
                .toList();

        assertThat(slots)
                .map(slot -> Integer.toString(slot.atZone(ZoneOffset.UTC).getDayOfMonth()))
                .containsExactly(expectedDays.split(" "));
        for (int index = 1; index < slots.size(); index++) {
            assertThat(schedule.findSlotStart(slots.get(index))).contains(slots.get(index));
            assertThat(schedule.findSlotStart(slots.get(index).minusSeconds(1))).contains(slots.get(index - 1));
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
