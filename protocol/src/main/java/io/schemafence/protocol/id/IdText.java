package io.schemafence.protocol.id;

import io.schemafence.protocol.input.InvalidInputException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Generates and validates textual IDs. They are safe as path segments and in object keys. */
final class IdText {
    static final RandomGenerator RANDOM = new SecureRandom();
    static final String TIMESTAMPED_PATTERN = "[0-9]{8}T[0-9]{6}Z-[0-9a-f]{6}";
    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

    private IdText() {}

    static String generateTimestamped(Instant time, RandomGenerator random) {
        return formatTimestamped(time, HexFormat.of().toHexDigits(random.nextLong(), 6));
    }

    static String formatTimestamped(Instant time, String token) {
        return TIMESTAMP.format(time) + "-" + token;
    }

    static Instant parseTime(String timestampedId) {
        try {
            return TIMESTAMP.parse(timestampedId.substring(0, timestampedId.indexOf('-')), Instant::from);
        } catch (DateTimeParseException e) {
            return Instant.EPOCH;
        }
    }

    static void requireMatch(Pattern pattern, String value, String expectedForm) {
        if (!pattern.matcher(value).matches()) {
            throw new InvalidInputException("'" + value + "' is not " + expectedForm);
        }
    }
}
