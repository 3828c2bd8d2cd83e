package io.schemafence.protocol.id;

import java.time.Instant;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Identifies a backup or a recovery point. Only the catalog orders operations, never the timestamp in an ID. */
public record BackupId(String value) implements OperationId, WriterId {

    private static final String POINT_PREFIX = "point-";
    private static final int POINT_TOKEN_LENGTH = 4;
    private static final Pattern PATTERN = Pattern.compile(IdText.TIMESTAMPED_PATTERN + "|" + POINT_PREFIX
            + IdText.TIMESTAMPED_PATTERN + "[0-9a-f]{" + POINT_TOKEN_LENGTH + "}");

    public BackupId {
        IdText.requireMatch(PATTERN, value, "a backup ID such as 20270108T020000Z-7f3a9c");
    }

    public static BackupId parse(String text) {
        return new BackupId(text);
    }

    /** Returns whether {@link #parse} accepts {@code text}. */
    public static boolean isValid(String text) {
        return PATTERN.matcher(text).matches();
    }

    public static BackupId generate() {
        return generate(Instant.now(), IdText.RANDOM);
    }

    public static BackupId generate(Instant time, RandomGenerator random) {
        return new BackupId(IdText.generateTimestamped(time, random));
    }

    /** Returns the ID of a recovery point, which contains the random part of {@code seriesId}. */
    public static BackupId generatePoint(SessionId seriesId, Instant time, RandomGenerator random) {
        return new BackupId(POINT_PREFIX
                + IdText.formatTimestamped(
                        time, seriesId.getToken() + HexFormat.of().toHexDigits(random.nextLong(), POINT_TOKEN_LENGTH)));
    }

    public boolean isPoint() {
        return value.startsWith(POINT_PREFIX);
    }

    /** Returns "backup" or "recovery point", for a message. */
    public String getKindName() {
        return value.startsWith(POINT_PREFIX) ? "recovery point" : "backup";
    }

    public boolean isPointOf(SessionId seriesId) {
        return isPoint() && value.startsWith(seriesId.getToken(), value.lastIndexOf('-') + 1);
    }

    /**
     * Returns the second in which a manager generated this ID, by its own clock. Use it only for estimates: an API client can
     * choose an ID whose digits are no date, which gives {@link Instant#EPOCH}.
     */
    public Instant parseTime() {
        return IdText.parseTime(isPoint() ? value.substring(POINT_PREFIX.length()) : value);
    }

    @Override
    public String toString() {
        return value;
    }
}
