package io.schemafence.testkit.dataset;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Bounds the requests of a numbered series that a backup holds.
 *
 * @param acknowledgedCount all requests below this index were acknowledged before the backup started
 * @param sentCount no request from this index was sent before the backup ended
 */
public record RequestCounts(long acknowledgedCount, long sentCount) {
    public RequestCounts {
        checkArgument(
                acknowledgedCount >= 0 && acknowledgedCount <= sentCount,
                "acknowledgedCount must be from 0 to sentCount %s, but is %s",
                sentCount,
                acknowledgedCount);
    }

    boolean isAcknowledged(long index) {
        return index < acknowledgedCount;
    }

    boolean isSent(long index) {
        return index < sentCount;
    }

    @Override
    public String toString() {
        return acknowledgedCount + "-" + sentCount;
    }
}
