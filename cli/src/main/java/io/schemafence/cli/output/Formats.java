package io.schemafence.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Formats values for people. An absent or null JSON value is shown as {@code -}. */
public final class Formats {
    private static final List<String> BYTE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n\\t\\r]]");

    private Formats() {}

    public static boolean isAbsent(JsonNode value) {
        return value.isMissingNode() || value.isNull();
    }

    /** Returns a scalar's text, or an array's elements separated by commas. */
    public static String formatValue(JsonNode value) {
        if (value.isArray() && !value.isEmpty()) {
            return value.valueStream().map(Formats::formatValue).collect(Collectors.joining(", "));
        }
        return isAbsent(value) || value.isArray() ? "-" : value.asText();
    }

    public static String formatBytes(JsonNode byteCount) {
        return isAbsent(byteCount) ? "-" : formatBytes(byteCount.asLong());
    }

    public static String formatBytes(long byteCount) {
        if (byteCount < 1024) {
            return byteCount + " B";
        }
        int unitIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
        return formatTenths((double) byteCount / (1L << (10 * unitIndex))) + " " + BYTE_UNITS.get(unitIndex);
    }

    public static String formatDuration(Duration duration) {
        if (duration.toMinutes() < 1) {
            return formatTenths(Math.max(0, duration.toMillis()) / 1000.0) + "s";
        } else if (duration.toHours() < 1) {
            return duration.toMinutes() + "m " + duration.toSecondsPart() + "s";
        } else if (duration.toDays() < 1) {
            return duration.toHours() + "h " + duration.toMinutesPart() + "m";
        }
        return duration.toDays() + "d " + duration.toHoursPart() + "h";
    }

    /** Returns the time from {@code started_at} to {@code finished_at} of a backup or a restore, or until now. */
    public static String formatElapsedTime(JsonNode operation) {
        JsonNode end = operation.path("finished_at");
        return formatDuration(Duration.between(
                Instant.parse(operation.path("started_at").asText()),
                isAbsent(end) ? Instant.now() : Instant.parse(end.asText())));
    }

    /** Returns one line, with its line break, for each element of {@code array}. */
    public static String formatLines(String prefix, JsonNode array) {
        return array.valueStream()
                .map(element -> prefix + element.asText() + "\n")
                .collect(Collectors.joining());
    }

    /** Keeps names and comments from a cluster from sending escape sequences to a terminal. */
    static String replaceControlCharacters(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }

    private static String formatTenths(double value) {
        long tenths = Math.round(value * 10);
        return tenths / 10 + "." + tenths % 10;
    }
}
