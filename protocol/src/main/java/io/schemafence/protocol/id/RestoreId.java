package io.schemafence.protocol.id;

import java.time.Instant;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Identifies a restore. The timestamp in it is for people: only the catalog orders operations. */
public record RestoreId(String value) implements OperationId, Comparable<RestoreId> {
    static final String PREFIX = "restore-";
    private static final Pattern PATTERN = Pattern.compile(PREFIX + IdText.TIMESTAMPED_PATTERN);

    public RestoreId {
        IdText.requireMatch(PATTERN, value, "a restore ID such as restore-20270108T020000Z-7f3a9c");
    }

    public static RestoreId parse(String text) {
        return new RestoreId(text);
    }

    public static boolean isValid(String text) {
        return PATTERN.matcher(text).matches();
    }

    public static RestoreId generate() {
        return generate(Instant.now(), IdText.RANDOM);
    }

    public static RestoreId generate(Instant time, RandomGenerator random) {
        return new RestoreId(PREFIX + IdText.generateTimestamped(time, random));
    }

    @Override
    public int compareTo(RestoreId other) {
        return value.compareTo(other.value);
    }

    @Override
    public String toString() {
        return value;
    }
}
