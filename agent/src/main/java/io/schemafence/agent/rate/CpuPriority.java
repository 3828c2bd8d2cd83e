package io.schemafence.agent.rate;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the agent use only idle processor time, unless someone waits for it or it is starved. It sets {@code cpu.idle} of
 * the agent's cgroup, because a thread's own priority has no effect outside its cgroup. Thread-safe. See
 * journal/idle-priority.md.
 */
public final class CpuPriority {
    /** How often one thread must call {@link #updatePriority}. */
    public static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

    /** One wait in the run queue. It is well below the time after which a manager takes an agent for silent. */
    static final Duration MAX_RUN_DELAY = Duration.ofMillis(300);

    static final Duration STARVATION_HOLD = Duration.ofMinutes(1);

    /** A manager polls a restore every second. */
    static final Duration YIELD_HOLD = Duration.ofSeconds(5);

    /** While it yields, the agent is starved only by Cassandra's short bursts on all cores. */
    static final Duration YIELDING_STARVATION_HOLD = Duration.ofSeconds(2);

    /** Longer than the interval between a manager's calls during a restore. */
    private static final Duration RESTORE_HOLD = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(CpuPriority.class);

    private final Optional<Path> idleFile;
    private final Path schedstatFile;
    private final Ticker ticker;
    private long normalUntilNanos;
    private long restoreUntilNanos;
    private long yieldUntilNanos;
    private long lastRunDelayNanos;
    private boolean isFailing;

    /** Without {@code cgroupDirectory}, the priority never changes. */
    public CpuPriority(Optional<Path> cgroupDirectory) {
        this(cgroupDirectory, Path.of("/proc/thread-self/schedstat"), Ticker.systemTicker());
    }

    CpuPriority(Optional<Path> cgroupDirectory, Path schedstatFile, Ticker ticker) {
        this.idleFile = cgroupDirectory.map(directory -> directory.resolve("cpu.idle"));
        this.schedstatFile = schedstatFile;
        this.ticker = ticker;
        normalUntilNanos = ticker.read();
        restoreUntilNanos = normalUntilNanos;
        yieldUntilNanos = normalUntilNanos;
    }

    /** Sets the normal priority at once, for at least {@code duration}. */
    public synchronized void raisePriority(Duration duration) {
        holdNormalPriority(duration);
        idleFile.ifPresent(this::applyPriority);
    }

    /** Like {@link #raisePriority}, for a call of a restore. It has no effect during {@link #yieldRestore}. */
    public synchronized void raiseRestorePriority() {
        restoreUntilNanos = ticker.read() + RESTORE_HOLD.toNanos();
        idleFile.ifPresent(this::applyPriority);
    }

    /**
     * Leaves a restore only idle time, for {@link #YIELD_HOLD}. At equal priority, staging takes a third of a small node's time from
     * the one thread that creates tables. See journal/restore-of-many-tables.md.
     */
    public synchronized void yieldRestore() {
        yieldUntilNanos = ticker.read() + YIELD_HOLD.toNanos();
    }

    public synchronized void updatePriority(boolean isUrgent) {
        idleFile.ifPresent(file -> {
            if (isStarved()) {
                holdNormalPriority(getStarvationHold());
            } else if (isUrgent) {
                holdNormalPriority(UPDATE_INTERVAL);
            }
            applyPriority(file);
        });
    }

    /** An agent that cannot detect starvation keeps the normal priority. */
    private boolean isStarved() {
        long previousNanos = lastRunDelayNanos;
        try {
            lastRunDelayNanos = Long.parseLong(Splitter.on(' ')
                    .splitToList(Files.readString(schedstatFile))
                    .get(1));
        } catch (IOException e) {
            return true;
        }
        Duration delay = Duration.ofNanos(lastRunDelayNanos - previousNanos);
        if (delay.compareTo(MAX_RUN_DELAY) <= 0) {
            return false;
        }
        LOG.info(
                "Waited {} ms for a processor, and therefore runs at normal priority for {} s",
                delay.toMillis(),
                getStarvationHold().toSeconds());
        return true;
    }

    private Duration getStarvationHold() {
        return isBefore(yieldUntilNanos) ? YIELDING_STARVATION_HOLD : STARVATION_HOLD;
    }

    private boolean isBefore(long endNanos) {
        return ticker.read() - endNanos < 0;
    }

    private void holdNormalPriority(Duration duration) {
        long endNanos = ticker.read() + duration.toNanos();
        if (endNanos - normalUntilNanos > 0) {
            normalUntilNanos = endNanos;
        }
    }

    /** Compares with the file, because systemd resets it at each reload. */
    private void applyPriority(Path file) {
        String value =
                isBefore(normalUntilNanos) || (isBefore(restoreUntilNanos) && !isBefore(yieldUntilNanos)) ? "0" : "1";
        try {
            if (!Files.readString(file).strip().equals(value)) {
                Files.writeString(file, value, StandardOpenOption.WRITE);
                isFailing = false;
            }
        } catch (IOException e) {
            if (!isFailing) {
                LOG.warn("Cannot set {} to {}, so background work may delay clients: {}", file, value, e.toString());
            }
            isFailing = true;
        }
    }
}
