package io.schemafence.testkit.dataset;

/** What one write of a {@link RowStream} does. Only a mixed dataset has other kinds than {@link #INSERT}. */
enum WriteKind {
    INSERT(0),
    INSERT_WITH_LONG_TTL(7 * 86_400),
    /** The row has expired when it is checked. */
    INSERT_WITH_SHORT_TTL(3),
    OVERWRITE(0),
    DELETE(0),
    INCREMENT(0);

    private final int ttlSeconds;

    WriteKind(int ttlSeconds) {
        this.ttlSeconds = ttlSeconds;
    }

    /** Returns the kind at {@code sequence} in a mixed dataset. Every 100 consecutive writes have the same shares. */
    static WriteKind selectKind(long sequence) {
        // The multiplier is coprime with 100, and interleaves the kinds.
        long percentile = sequence * 37 % 100;
        if (percentile < 60) {
            return INSERT;
        } else if (percentile < 72) {
            return INSERT_WITH_LONG_TTL;
        } else if (percentile < 74) {
            return INSERT_WITH_SHORT_TTL;
        } else if (percentile < 94) {
            return OVERWRITE;
        }
        return percentile < 99 ? DELETE : INCREMENT;
    }

    /** Returns 0 for a write without a TTL. */
    int getTtlSeconds() {
        return ttlSeconds;
    }

    boolean changesEarlierRow() {
        return this == OVERWRITE || this == DELETE;
    }

    /** Returns whether a check finds the row if this was its last write. */
    boolean leavesLiveRow() {
        return this == INSERT || this == INSERT_WITH_LONG_TTL || this == OVERWRITE;
    }
}
