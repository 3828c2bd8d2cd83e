package io.schemafence.cli.config;

import io.schemafence.protocol.input.InvalidInputException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations, sizes and rates as people write them. Each method throws {@link IllegalArgumentException}. */
public final class Quantities {
    private static final String NUMBER = "([0-9]{1,19}(?:\\.[0-9]{1,9})?)\\h*";
    private static final Pattern DURATION_TERM = Pattern.compile("\\G" + NUMBER + "([a-zA-Z]+)\\h*");
    private static final Pattern SIZE =
            Pattern.compile(NUMBER + "(?:([kmgtp])(ib?|b)?|b|bytes?)?", Pattern.CASE_INSENSITIVE);
    private static final Pattern BIT_RATE = Pattern.compile(NUMBER + "([kKmMgGtT])?(?:bps|[bB]its?(?:/s|/sec)?)");
    private static final String PREFIXES = "kmgtp";

    private Quantities() {}

    /** Parses {@code 90s}, {@code 1h30m}, {@code 1.5 hours} or {@code PT30M}. A number needs a unit. */
    public static Duration parseDuration(String text) {
        String terms = text.startsWith("PT") ? text.substring(2).toLowerCase(Locale.ROOT) : text.strip();
        Matcher term = DURATION_TERM.matcher(terms);
        BigDecimal milliseconds = BigDecimal.ZERO;
        int end = 0;
        while (term.find()) {
            milliseconds = milliseconds.add(new BigDecimal(term.group(1))
                    .multiply(BigDecimal.valueOf(
                            parseTimeUnit(term.group(2), text).toMillis())));
            end = term.end();
        }
        if (end == 0 || end < terms.length()) {
            throw new InvalidInputException("'" + text + "' is not a duration such as 30s, 10m or 1h30m");
        }
        return Duration.ofMillis(roundUp(milliseconds, text));
    }

    /** Parses a byte count. A plain number must be 0 or at least 1024. {@code MB} is decimal; {@code MiB}, {@code Mi} and {@code M} are binary. */
    public static long parseSize(String text) {
        long size = parseBytes(text.strip(), text, "a size such as 512MiB or 1.5GB");
        if (size > 0 && size < 1024 && text.strip().matches(NUMBER)) {
            throw new InvalidInputException("'" + text + "' needs a unit, as in " + text.strip() + "GiB");
        }
        return size;
    }

    /** Parses bytes per second from {@code 50MiB/s}, {@code 50MB} or {@code 400Mbit/s}. {@code unlimited} is 0. */
    public static long parseRate(String text) {
        String rate = text.strip();
        if (Set.of("unlimited", "none", "off").contains(rate.toLowerCase(Locale.ROOT))) {
            return 0;
        }
        Matcher bits = BIT_RATE.matcher(rate);
        if (bits.matches()) {
            return roundUp(applyPrefix(bits, 1000).divide(BigDecimal.valueOf(Byte.SIZE)), text);
        }
        String size = rate.replaceFirst("(?i)\\h*(/\\h*s(ec)?|ps)$", "");
        if (size.matches(".*[KMGT]b")) {
            throw new InvalidInputException("'" + text + "' can mean bits or bytes: write MB/s or Mbit/s");
        }
        long bytesPerSecond = parseBytes(size, text, "a rate such as 50MiB/s, 400Mbit/s or unlimited");
        if (bytesPerSecond > 0 && size.matches(NUMBER)) {
            throw new InvalidInputException("'" + text + "' needs a unit, as in " + size + "MiB/s");
        }
        return bytesPerSecond;
    }

    private static long parseBytes(String size, String originalText, String expectedForm) {
        Matcher matcher = SIZE.matcher(size);
        if (!matcher.matches()) {
            throw new InvalidInputException("'" + originalText + "' is not " + expectedForm);
        }
        return roundUp(applyPrefix(matcher, "b".equalsIgnoreCase(matcher.group(3)) ? 1000 : 1024), originalText);
    }

    private static BigDecimal applyPrefix(Matcher numberAndPrefix, int base) {
        String prefix = numberAndPrefix.group(2);
        int exponent = prefix == null ? 0 : PREFIXES.indexOf(prefix.toLowerCase(Locale.ROOT)) + 1;
        return new BigDecimal(numberAndPrefix.group(1))
                .multiply(BigDecimal.valueOf(base).pow(exponent));
    }

    private static Duration parseTimeUnit(String unit, String text) {
        if (unit.equals("M")) {
            throw new InvalidInputException(
                    "'" + text + "' can mean minutes or months: write min, or a number of days");
        }
        return switch (unit.toLowerCase(Locale.ROOT)) {
            case "ms", "millisecond", "milliseconds" -> Duration.ofMillis(1);
            case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
            case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
            case "h", "hr", "hrs", "hour", "hours" -> Duration.ofHours(1);
            case "d", "day", "days" -> Duration.ofDays(1);
            case "w", "week", "weeks" -> Duration.ofDays(7);
            case "y", "year", "years" -> Duration.ofDays(365);
            default ->
                throw new InvalidInputException(
                        "'" + text + "' has the unknown unit '" + unit + "': use ms, s, m, h, d, w or y");
        };
    }

    /** Rounds up, so that a small rate never becomes 0, which means no limit. */
    private static long roundUp(BigDecimal value, String text) {
        try {
            return value.setScale(0, RoundingMode.CEILING).longValueExact();
        } catch (ArithmeticException e) {
            throw new InvalidInputException("'" + text + "' is too large", e);
        }
    }
}
