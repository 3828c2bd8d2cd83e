package io.schemafence.protocol.id;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Identifies one snapshot attempt. A repeated snapshot captures other data, so it gets a new ID. */
public record AttemptId(String value) {
    private static final Pattern PATTERN = Pattern.compile("[0-9A-Za-z-]{1,64}");

    public AttemptId {
        IdText.requireMatch(PATTERN, value, "an attempt ID of 1 to 64 letters, digits and hyphens");
    }

    public static AttemptId generate() {
        return generate(IdText.RANDOM);
    }

    public static AttemptId generate(RandomGenerator random) {
        return new AttemptId(HexFormat.of().toHexDigits(random.nextLong()));
    }

    @Override
    public String toString() {
        return value;
    }
}
