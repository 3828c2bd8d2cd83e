package io.schemafence.protocol.id;

import java.time.Instant;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Identifies an upload session or a series of recovery points: a writer that is not a backup. Of two open sessions, the later one has the higher ID. */
public record SessionId(String value) implements WriterId {
    public static final String PREFIX = "session-";
    private static final Pattern PATTERN = Pattern.compile(PREFIX + IdText.TIMESTAMPED_PATTERN);

    public SessionId {
        IdText.requireMatch(PATTERN, value, "a session ID such as session-20270108T020000Z-7f3a9c");
    }

    public static SessionId generate(Instant time, RandomGenerator random) {
        return new SessionId(PREFIX + IdText.generateTimestamped(time, random));
    }

    /** Returns the random part. */
    public String getToken() {
        return value.substring(value.lastIndexOf('-') + 1);
    }

    public Instant getTime() {
        return IdText.parseTime(value.substring(PREFIX.length()));
    }

    @Override
    public String toString() {
        return value;
    }
}
