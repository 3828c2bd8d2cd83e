package io.schemafence.agent.restore.peer;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.schemafence.protocol.id.HostId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Tells which readers have failed this target for so long that the manager should replace them. Thread-safe. */
public final class ReaderHealth {
    public static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(30);

    private final Ticker ticker;
    private final Map<HostId, Outage> outages = new HashMap<>();

    /** From the start of the first failed call to the end of the last. */
    private record Outage(long startNanos, long endNanos) {
        boolean hasTimedOut() {
            return endNanos - startNanos >= FAILURE_TIMEOUT.toNanos();
        }
    }

    public ReaderHealth(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Notes a call that has just failed. It continues an outage, unless it started long after the previous failure. */
    public synchronized void recordFailure(HostId reader, Duration callDuration) {
        long now = ticker.read();
        Outage call = new Outage(now - callDuration.toNanos(), now);
        outages.merge(
                reader,
                call,
                (earlier, unused) ->
                        earlier.hasTimedOut() || call.startNanos() - earlier.endNanos() < FAILURE_TIMEOUT.toNanos()
                                ? new Outage(earlier.startNanos(), now)
                                : call);
    }

    /** Forgets the failures of the readers that {@code isRecovered} accepts. */
    public synchronized void forgetFailures(Predicate<HostId> isRecovered) {
        outages.keySet().removeIf(isRecovered);
    }

    public synchronized List<HostId> listFailedReaders() {
        return List.copyOf(Maps.filterValues(outages, Outage::hasTimedOut).keySet());
    }
}
