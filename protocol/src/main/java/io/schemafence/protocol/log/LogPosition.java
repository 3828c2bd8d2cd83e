package io.schemafence.protocol.log;

/** A position in one node's log. Positions of different logs are unrelated. */
public record LogPosition(long value) implements Comparable<LogPosition> {
    public LogPosition {
        if (value < 0) {
            throw new IllegalArgumentException("A log position must not be negative, but is " + value);
        }
    }

    @Override
    public int compareTo(LogPosition other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
