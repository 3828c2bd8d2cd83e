package io.schemafence.plugin.log;

import io.schemafence.protocol.log.SealedLog;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** The monotonic clock of one log. Between two plugin instances it follows the wall clock, as gc_grace_seconds does. */
record LogClock(long offsetNanos) {
    static final LogClock PROCESS_CLOCK = new LogClock(0);

    static LogClock resumeClock(SealedLog sealed) throws IOException {
        long elapsedMillis = System.currentTimeMillis() - sealed.getTimeMillis();
        if (elapsedMillis < 0) {
            throw new IOException("The clock is " + -elapsedMillis + " ms before the time of the seal");
        }
        return new LogClock(
                sealed.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(elapsedMillis) - System.nanoTime());
    }

    long readNanos() {
        return System.nanoTime() + offsetNanos;
    }
}
