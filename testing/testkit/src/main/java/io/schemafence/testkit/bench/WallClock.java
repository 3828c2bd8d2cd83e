package io.schemafence.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;

/** Synchronizes the steps of a benchmark on several machines, without messages between them. */
public final class WallClock {
    private WallClock() {}

    /** Sleeps until the Unix time is next {@code offset} past a multiple of {@code period}. */
    public static void awaitNextPeriod(Duration period, Duration offset) {
        long elapsedMillis = Math.floorMod(Instant.now().minus(offset).toEpochMilli(), period.toMillis());
        Uninterruptibles.sleepUninterruptibly(period.minusMillis(elapsedMillis));
    }

    public static void sleepUntil(Instant time) {
        Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), time));
    }
}
