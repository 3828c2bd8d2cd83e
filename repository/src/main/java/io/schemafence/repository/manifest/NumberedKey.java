package io.schemafence.repository.manifest;

import com.google.common.primitives.Ints;
import java.util.Optional;

/** The key of a pack or segment: the prefix of one upload's series, which ends with a hyphen, and a number. */
public record NumberedKey(String prefix, int number) {
    /** Bounds the bitmap of a series. That many packs hold 160 TB. */
    private static final int MAX_DIGITS = 7;

    /** Splits {@code key}, or returns empty if it does not end with a hyphen and a canonical decimal number. */
    public static Optional<NumberedKey> tryParse(String key) {
        int start = key.lastIndexOf('-') + 1;
        String digits = key.substring(start);
        Integer number = start > 0 && digits.length() <= MAX_DIGITS ? Ints.tryParse(digits) : null;
        return number != null && digits.equals(number.toString())
                ? Optional.of(new NumberedKey(key.substring(0, start), number))
                : Optional.empty();
    }

    public static NumberedKey parse(String key) {
        return tryParse(key)
                .orElseThrow(() -> new IllegalArgumentException("key " + key + " does not name a pack or segment"));
    }

    /** Returns an equal key that shares its prefix with the other keys of its series. */
    public NumberedKey intern() {
        return new NumberedKey(prefix.intern(), number);
    }

    @Override
    public String toString() {
        return prefix + number;
    }
}
