package io.schemafence.manager.schedule;

import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * A recurring backup. A slot runs from one time that matches {@code cron} until the next.
 *
 * <p>A schedule that names hours follows the local clock: a time that a daylight saving change skips is moved to the
 * change, and a time that occurs twice counts the first time. A schedule that matches every hour follows elapsed time.
 *
 * @param cron five fields as in crontab, or six with the seconds first
 */
public record BackupSchedule(String name, String cron, ZoneId timeZone, TableSelection selection) {
    /** The scheduler evaluates every schedule each second, and parsing costs more than that. */
    private static final Map<String, ParsedCron> PARSED_CRONS = new ConcurrentHashMap<>();

    private record ParsedCron(CronTimes times, boolean everyHour) {}

    public BackupSchedule {
        if (name.isBlank()) {
            throw new InvalidInputException("name must not be blank");
        }
        if (new CronTimes(cron).findNextTime(Instant.EPOCH.atZone(timeZone)).isEmpty()) {
            throw new InvalidInputException("cron '" + cron + "' matches no date");
        }
    }

    /** Returns the start of the slot that contains {@code time}. */
    public Optional<Instant> findSlotStart(Instant time) {
        CronTimes times = getParsedCron().times();
        Instant second = time.truncatedTo(ChronoUnit.SECONDS);
        return getParsedCron().everyHour()
                ? times.findPreviousTime(second.plusSeconds(1).atZone(timeZone)).map(ZonedDateTime::toInstant)
                : times.findPreviousTime(toLocalClock(second).plusSeconds(1)).map(this::fromLocalClock);
    }

    /** Returns the start of the first slot after {@code time}. */
    public Optional<Instant> findNextSlotStart(Instant time) {
        CronTimes times = getParsedCron().times();
        Instant second = time.truncatedTo(ChronoUnit.SECONDS);
        return getParsedCron().everyHour()
                ? times.findNextTime(second.atZone(timeZone)).map(ZonedDateTime::toInstant)
                : times.findNextTime(toLocalClock(second)).map(this::fromLocalClock);
    }

    /** Returns the highest local time that the clock has shown by {@code time}, in a zone without transitions. */
    private ZonedDateTime toLocalClock(Instant time) {
        LocalDateTime local = LocalDateTime.ofInstant(time, timeZone);
        ZoneOffsetTransition overlap = timeZone.getRules().getTransition(local);
        if (overlap != null && !time.isBefore(overlap.getInstant())) {
            local = overlap.getDateTimeBefore().minusSeconds(1);
        }
        return local.atZone(ZoneOffset.UTC);
    }

    /** Returns the first instant at which {@link #toLocalClock} reaches {@code clockTime}. */
    private Instant fromLocalClock(ZonedDateTime clockTime) {
        LocalDateTime local = clockTime.toLocalDateTime();
        ZoneOffsetTransition transition = timeZone.getRules().getTransition(local);
        return transition != null && transition.isGap()
                ? transition.getInstant()
                : local.atZone(timeZone).toInstant();
    }

    private ParsedCron getParsedCron() {
        return PARSED_CRONS.computeIfAbsent(cron, text -> {
            CronTimes times = new CronTimes(text);
            return new ParsedCron(times, matchesEveryHour(times));
        });
    }

    private static boolean matchesEveryHour(CronTimes times) {
        ZonedDateTime match =
                times.findNextTime(Instant.EPOCH.atZone(ZoneOffset.UTC)).orElseThrow();
        return IntStream.range(0, 24).allMatch(hour -> times.matchesTime(match.withHour(hour)));
    }
}
