package io.schemafence.agent.audit;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.schemafence.repository.manifest.ReferencedObjects;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Lists the referenced objects again and again, one directory at a time. One thread advances it. */
public final class AuditPasses {
    /** The time between the starts of two passes. A node with 198,000 packs then costs about $2 a month. */
    public static final Duration DEFAULT_INTERVAL = Duration.ofMinutes(20);

    /** A pass is paced to this fraction of the interval. */
    private static final int DURATION_DIVISOR = 4;

    private final ObjectInventory inventory;
    private final ObjectScanner scanner;
    private final Duration interval;
    private final Stopwatch uptime;
    private final Deque<Map.Entry<String, ReferencedObjects>> pendingDirectories = new ArrayDeque<>();
    private Duration nextPassTime;
    private Duration nextListingTime = Duration.ZERO;
    private Duration pageDuration = Duration.ZERO;
    private volatile Duration lastEndTime = Duration.ZERO;

    AuditPasses(ObjectInventory inventory, ObjectScanner scanner, Duration interval, Ticker ticker) {
        this.inventory = inventory;
        this.scanner = scanner;
        this.interval = interval;
        uptime = Stopwatch.createStarted(ticker);
        // Agents that start together list at different times.
        nextPassTime = Duration.ofNanos(
                ThreadLocalRandom.current().nextLong(interval.toNanos() / DURATION_DIVISOR, interval.toNanos()));
    }

    /** Lists a directory if one is due, and returns the delay before the next call. After a failure, that repeats it. */
    public Duration advancePass() {
        if (pendingDirectories.isEmpty()) {
            if (uptime.elapsed().compareTo(nextPassTime) < 0) {
                return computeDelay(nextPassTime);
            }
            beginPass();
        }
        if (!pendingDirectories.isEmpty()) {
            Map.Entry<String, ReferencedObjects> directory = pendingDirectories.element();
            int pageCount = scanner.countPages(Map.ofEntries(directory));
            scanner.listDirectory(directory.getKey(), directory.getValue());
            pendingDirectories.remove();
            nextListingTime = nextListingTime.plus(pageDuration.multipliedBy(pageCount));
        }
        if (!pendingDirectories.isEmpty()) {
            return computeDelay(nextListingTime);
        }
        lastEndTime = uptime.elapsed();
        return computeDelay(nextPassTime);
    }

    /** Returns by how much the time since the end of the last pass exceeds one and a half intervals. Thread-safe. */
    public Duration getOverdueTime() {
        return Comparators.max(
                Duration.ZERO,
                uptime.elapsed()
                        .minus(lastEndTime)
                        .minus(interval.multipliedBy(3).dividedBy(2)));
    }

    private void beginPass() {
        Map<String, ReferencedObjects> directories = ObjectScanner.groupByDirectory(inventory.beginPass());
        pendingDirectories.addAll(directories.entrySet());
        pageDuration = interval.dividedBy((long) DURATION_DIVISOR * Math.max(1, scanner.countPages(directories)));
        nextListingTime = uptime.elapsed();
        nextPassTime = nextListingTime.plus(interval);
    }

    private Duration computeDelay(Duration time) {
        return Comparators.max(Duration.ZERO, time.minus(uptime.elapsed()));
    }
}
