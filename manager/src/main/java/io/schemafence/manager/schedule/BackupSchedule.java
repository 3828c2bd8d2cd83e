package io.schemafence.manager.schedule;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * A recurring backup. A slot runs from one time that matches {@code cron} until the next.
 *
 * @param cron five fields as in crontab, or six with the seconds first
 */
public record BackupSchedule(String name, String cron, ZoneId timeZone, TableSelection selection) {
    public BackupSchedule {
        if (name.isBlank()) {
            throw new IllegalArgumentException("name must not be blank");
        }
        if (parseCron(cron).nextExecution(Instant.EPOCH.atZone(timeZone)).isEmpty()) {
            throw new IllegalArgumentException("cron '" + cron + "' matches no date");
        }
    }

    /** Returns the start of the slot that contains {@code time}. */
    public Optional<Instant> findSlotStart(Instant time) {
        ZonedDateTime nextSecond =
                time.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1).atZone(timeZone);
        return parseCron(cron).lastExecution(nextSecond).map(ZonedDateTime::toInstant);
    }

    /** Returns the start of the first slot after {@code time}. */
    public Optional<Instant> findNextSlotStart(Instant time) {
        return parseCron(cron)
                .nextExecution(time.truncatedTo(ChronoUnit.SECONDS).atZone(timeZone))
                .map(ZonedDateTime::toInstant);
    }

    private static ExecutionTime parseCron(String cron) {
        CronType type = cron.trim().split("\\s+").length == 6 ? CronType.SPRING53 : CronType.UNIX;
        try {
            return ExecutionTime.forCron(new CronParser(CronDefinitionBuilder.instanceDefinitionFor(type)).parse(cron));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("cron '" + cron + "' is invalid: " + e.getMessage(), e);
        }
    }
}
