package io.schemafence.protocol.id;

/** A position in Cassandra's cluster metadata log. A value below 1 means that the cluster has no log yet. */
public record Epoch(long value) implements Comparable<Epoch> {
    public boolean isAtOrAfter(Epoch other) {
        return value >= other.value;
    }

    public Epoch max(Epoch other) {
        return isAtOrAfter(other) ? this : other;
    }

    @Override
    public int compareTo(Epoch other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
