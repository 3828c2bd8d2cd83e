package io.schemafence.agent.log;

import io.schemafence.agent.rate.RunPacer;
import java.time.Duration;

/** Decides when the part of the log that has been read becomes a run. See journal/log-runs.md. */
final class RunPolicy {
    static final long MAX_RUN_BYTES = 16 << 20;
    static final Duration MAX_RECORD_AGE = Duration.ofSeconds(30);

    /** Marks alone, as from schema changes on an idle node, take two requests in this time. */
    static final Duration MAX_MARK_AGE = Duration.ofMinutes(2);

    /** A range without records and marks takes no request, and storing it releases commit log segments. */
    private static final Duration MAX_EMPTY_AGE = Duration.ofSeconds(5);

    private static final double MAX_TAIL_SECONDS = 0.3;

    private RunPolicy() {}

    /**
     * Returns the uncompressed size at which a run is stored.
     *
     * @param compressionRatio the stored bytes of a recent run for each uncompressed byte
     * @param capBytesPerSecond the operator's cap, or 0 for none
     */
    static long computeMaxBytes(double compressionRatio, long capBytesPerSecond) {
        double rate = capBytesPerSecond == 0
                ? RunPacer.CUT_BYTES_PER_SECOND
                : Math.min(RunPacer.CUT_BYTES_PER_SECOND, (double) capBytesPerSecond);
        return Math.min(MAX_RUN_BYTES, (long) Math.ceil(MAX_TAIL_SECONDS * rate / compressionRatio));
    }

    /** Returns the time after which a range is stored, whatever its size. */
    static Duration getMaxAge(boolean hasRecords, boolean hasMarks) {
        if (hasRecords) {
            return MAX_RECORD_AGE;
        }
        return hasMarks ? MAX_MARK_AGE : MAX_EMPTY_AGE;
    }
}
