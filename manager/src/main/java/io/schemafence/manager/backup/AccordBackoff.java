package io.schemafence.manager.backup;

/** Spares a cluster whose sync points do not finish in time: after each consecutive failure, more recovery points skip them. */
final class AccordBackoff {
    private static final int MAX_PERIOD = 10;

    private int nextPeriod = 1;
    private int remainingSkipCount;

    boolean isSyncDue() {
        return remainingSkipCount == 0;
    }

    /** {@code omitsAccordTable} tells whether the point that has just ended lacks a table because of Accord. */
    void recordPoint(boolean omitsAccordTable) {
        if (!omitsAccordTable) {
            nextPeriod = 1;
            remainingSkipCount = 0;
        } else if (isSyncDue()) {
            remainingSkipCount = nextPeriod - 1;
            nextPeriod = Math.min(MAX_PERIOD, 2 * nextPeriod);
        } else {
            remainingSkipCount--;
        }
    }
}
