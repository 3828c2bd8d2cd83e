package io.schemafence.manager.schedule;

import static com.google.common.base.Preconditions.checkArgument;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import com.google.common.base.Splitter;
import io.schemafence.protocol.input.InvalidInputException;
import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The times that a cron expression matches. As in crontab, a day must match both day fields if one of them starts with
 * {@code *}, and otherwise either. cron-utils joins them differently, so it gets one restricted day field at a time.
 */
final class CronTimes {
    /** Ends the search if no date matches both day fields. */
    private static final int MAX_SKIPPED_DAY_COUNT = 1000;

    private final List<ExecutionTime> expressions;
    private final boolean requiresBothDayFields;

    CronTimes(String cron) {
        List<String> fields = new ArrayList<>(Splitter.onPattern("\\s+").splitToList(cron.trim()));
        try {
            checkArgument(fields.size() == 5 || fields.size() == 6, "it has %s fields; expected 5 or 6", fields.size());
            int dayOfMonthIndex = fields.size() - 3;
            int dayOfWeekIndex = fields.size() - 1;
            // cron-utils reads SUN as 7, with which no range can start. The end of 0-7 repeats its start.
            fields.set(
                    dayOfWeekIndex,
                    fields.get(dayOfWeekIndex)
                            .replaceAll("(?i)SUN-(?!SUN)", "0-")
                            .replaceAll("\\b0-7\\b", "0-6"));
            List<String> dayFields = List.of(fields.get(dayOfMonthIndex), fields.get(dayOfWeekIndex));
            requiresBothDayFields = dayFields.stream().anyMatch(field -> field.startsWith("*"));
            expressions = dayFields.contains("*") || dayFields.contains("?")
                    ? List.of(parseFields(fields))
                    : List.of(parseWithWildcard(fields, dayOfWeekIndex), parseWithWildcard(fields, dayOfMonthIndex));
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("cron '" + cron + "' is invalid: " + e.getMessage(), e);
        }
    }

    boolean matchesTime(ZonedDateTime time) {
        Predicate<ExecutionTime> isMatch = expression -> expression.isMatch(time);
        return requiresBothDayFields
                ? expressions.stream().allMatch(isMatch)
                : expressions.stream().anyMatch(isMatch);
    }

    /** Returns the first match after {@code time}. */
    Optional<ZonedDateTime> findNextTime(ZonedDateTime time) {
        return findMatches(time, ExecutionTime::nextExecution, LocalTime.of(23, 59, 59))
                .min(Comparator.naturalOrder());
    }

    /** Returns the last match before {@code time}. */
    Optional<ZonedDateTime> findPreviousTime(ZonedDateTime time) {
        return findMatches(time, ExecutionTime::lastExecution, LocalTime.MIDNIGHT)
                .max(Comparator.naturalOrder());
    }

    /** Runs {@code search} for each expression, and repeats it from {@code dayBoundary} of each day that does not match. */
    private Stream<ZonedDateTime> findMatches(
            ZonedDateTime time,
            BiFunction<ExecutionTime, ZonedDateTime, Optional<ZonedDateTime>> search,
            LocalTime dayBoundary) {
        return expressions.stream()
                .flatMap(expression -> Stream.iterate(
                        search.apply(expression, time),
                        Optional::isPresent,
                        candidate ->
                                search.apply(expression, candidate.orElseThrow().with(dayBoundary)))
                        .limit(MAX_SKIPPED_DAY_COUNT)
                        .map(Optional::orElseThrow)
                        .filter(candidate -> expressions.size() == 1 || matchesTime(candidate))
                        .findFirst()
                        .stream());
    }

    private static ExecutionTime parseWithWildcard(List<String> fields, int wildcardIndex) {
        List<String> changedFields = new ArrayList<>(fields);
        changedFields.set(wildcardIndex, "*");
        return parseFields(changedFields);
    }

    private static ExecutionTime parseFields(List<String> fields) {
        CronType type = fields.size() == 6 ? CronType.SPRING53 : CronType.UNIX;
        return ExecutionTime.forCron(
                new CronParser(CronDefinitionBuilder.instanceDefinitionFor(type)).parse(String.join(" ", fields)));
    }
}
