package io.schemafence.protocol.id;

import java.time.Instant;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Identifies a backup. The timestamp in it is for people: only the catalog orders operations. */
public record BackupId(String value) implements OperationId, WriterId {

    private static final Pattern PATTERN = Pattern.compile(IdText.TIMESTAMPED_PATTERN);

    public BackupId {
        IdText.requireMatch(PATTERN, value, "a backup ID such as 20270108T020000Z-7f3a9c");
    }

    public static BackupId parse(String text) {
        return new BackupId(text);
    }

    public static BackupId generate() {
        return generate(Instant.now(), IdText.RANDOM);
    }

    public static BackupId generate(Instant time, RandomGenerator random) {
        return new BackupId(IdText.generateTimestamped(time, random));
    }

    /**
     * Returns the second in which a manager generated this ID, by its own clock. Use it only for estimates: an API client can
     * choose an ID whose digits are no date, which gives {@link Instant#EPOCH}.
     */
    public Instant parseTime() {
        return IdText.parseTime(value);
    }

    @Override
    public String toString() {
        return value;
    }
}
