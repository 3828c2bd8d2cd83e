package io.schemafence.agent.log;

import io.schemafence.agent.rate.RunPacer;
import java.time.Duration;
import java.util.SplittableRandom;

/** Decides when the part of the log that has been read becomes a run. See journal/log-shipping.md. */
final class RunPolicy {
    static final long MAX_RUN_BYTES = 16 << 20;
    static final Duration MAX_RECORD_AGE = Duration.ofSeconds(30);

    /** A smaller tail costs a cut no more than an empty request does, so it waits for {@link #MAX_RECORD_AGE}. */
    static final long MIN_EARLY_RUN_BYTES = 256 << 10;

    /** A larger one is stored after one to two times this, which varies because a cut ends the runs of all nodes together. */
    static final Duration MIN_EARLY_RUN_AGE = Duration.ofSeconds(2);

    /** Marks alone, as from schema changes on an idle node, take one request in this time. */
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

    /** Returns the time after which the range from position {@code start} is stored, if its records have {@code byteCount} bytes. */
    static Duration getMaxAge(long byteCount, boolean hasMarks, long start) {
        if (byteCount >= MIN_EARLY_RUN_BYTES) {
            return MIN_EARLY_RUN_AGE.plusMillis(new SplittableRandom(start).nextLong(MIN_EARLY_RUN_AGE.toMillis()));
        }
        if (byteCount > 0) {
            return MAX_RECORD_AGE;
        }
        return hasMarks ? MAX_MARK_AGE : MAX_EMPTY_AGE;
    }
}
