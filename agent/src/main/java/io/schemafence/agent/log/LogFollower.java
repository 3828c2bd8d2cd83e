package io.schemafence.agent.log;

import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.ReusableBuffer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the plugin's log into runs, and follows it to a new log after a gap. Thread-safe. */
final class LogFollower {
    /** Bounds memory while the store is slow or down. The rest of the log is in the spool or the node's segments. */
    static final int MAX_PENDING_RUN_COUNT = 3;

    /** Higher, so that the tail of a cut does not wait for the runs in flight. */
    static final int MAX_CUT_PENDING_RUN_COUNT = 5;

    private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
    private static final Duration MAX_READ_DELAY = Duration.ofSeconds(5);
    private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(2);

    /** A lower lag ends by itself, unless writes fail. */
    private static final Duration MIN_SPOOLING_LAG = Duration.ofMinutes(1);

    private static final Duration SPOOLING_INTERVAL = Duration.ofSeconds(1);

    private final LogContext context;
    private final PluginClient plugin;
    private final OptionalLong minFreeBytes;

    /** Held for each call of the plugin, and guards the spool, the response buffer and every {@link LogTail}. Fair, so that a cut gets it during a backlog. */
    private final ReentrantLock readLock = new ReentrantLock(true);

    private final LogSpool spool;

    /** Holds the records of the plugin's last response. */
    private final ReusableBuffer responseBuffer = new ReusableBuffer();

    private long nextSpoolingNanos;
    private boolean isPluginLogStopped;
    private @Nullable Log currentLog;
    private long lastCompleteReadNanos;
    private long gapCount;
    private String lastGapCause = "";

    /**
     * Neither the segments nor the spool are needed up to {@code releasedPosition}.
     *
     * @param skippedPositions of each table's last oversized update. Only cuts that precede its read need it, so it is not saved
     * @param crashedPositions those whose records a crash of the node has taken. Only earlier cuts need them, so they are not saved
     */
    record Log(
            String id,
            RunQueue queue,
            LogTail tail,
            AtomicLong releasedPosition,
            Map<TableId, Long> skippedPositions,
            Set<Range<Long>> crashedPositions) {}

    LogFollower(
            LogContext context,
            PluginClient plugin,
            LogSpool spool,
            OptionalLong minFreeBytes,
            Optional<RunList> checkpoint) {
        this.context = context;
        this.plugin = plugin;
        this.spool = spool;
        this.minFreeBytes = minFreeBytes;
        nextSpoolingNanos = context.ticker().read();
        currentLog = checkpoint.map(runs -> createLog(context, runs)).orElse(null);
        lastCompleteReadNanos = context.ticker().read() - MAX_READ_DELAY.toNanos();
    }

    /** Returns the current log, unless it has ended. */
    synchronized Optional<Log> findLog() {
        return Optional.ofNullable(currentLog)
                .filter(log -> log.queue().findEndCause().isEmpty());
    }

    /** Forgets the log. The next {@link #pollLog} without a session ends it in the plugin. */
    synchronized void discardLog() {
        if (currentLog != null) {
            currentLog.queue().endLog("Continuous backup was stopped");
            currentLog = null;
        }
    }

    /** Spools one range if the store is behind, reads one unless too many runs are pending, and returns whether to read again at once. */
    boolean pollLog() throws InterruptedException {
        readLock.lockInterruptibly();
        try {
            Optional<ConfigureLogRequest> configuration = context.sessions().findConfiguration();
            releaseSpool();
            if (configuration.isEmpty()) {
                return false;
            }
            if (configuration.get().getSessionId().isEmpty()) {
                stopPluginLog();
                return false;
            }
            Optional<Log> log = findLog();
            boolean hasMore = log.filter(LogFollower::isQueueFull).isEmpty() && readRange(configuration.get(), log);
            Optional<Log> stalled = findLog().filter(this::isSpoolingDue);
            return (stalled.isPresent() && spoolRange(configuration.get(), stalled.get())) || hasMore;
        } finally {
            readLock.unlock();
        }
    }

    /** Returns once {@code log} is stored up to {@code position}, or throws {@link IOException} if it ends before. */
    void storeThrough(Log log, long position) throws IOException, InterruptedException {
        try (RunQueue.Cut cut = log.queue().startCut()) {
            confirmHistory(log, position);
            do {
                cut.awaitPendingCountBelow(MAX_CUT_PENDING_RUN_COUNT);
            } while (!advanceToward(log, position));
            cut.awaitPosition(position);
        }
        if (log.crashedPositions().stream().anyMatch(range -> range.contains(position))) {
            throw new IOException("Cassandra crashed before its log was read up to the cut");
        }
    }

    synchronized boolean isBehind() {
        return findLog().isEmpty() || context.ticker().read() - lastCompleteReadNanos >= MAX_READ_DELAY.toNanos();
    }

    synchronized LogStatus.Builder getStatus() {
        LogStatus.Builder status = LogStatus.newBuilder().setGapCount(gapCount).setLastGapCause(lastGapCause);
        findLog()
                .ifPresent(log -> status.setLogId(log.id())
                        .setLagMillis(TimeUnit.NANOSECONDS.toMillis(
                                context.ticker().read() - log.queue().getStoredNanos())));
        return status;
    }

    /**
     * Calls the plugin if a cut at {@code position} would need no call. After a rollback of its disk, a node repeats the
     * positions that the agent has read, until a call ends the log.
     */
    private void confirmHistory(Log log, long position) throws IOException, InterruptedException {
        readLock.lockInterruptibly();
        try {
            long readEnd = Math.max(log.tail().getEnd(), spool.getEnd(log.id()));
            if (readEnd >= position) {
                log.queue().checkNotEnded();
                readPluginRange(getConfiguration(log), Optional.of(log), readEnd);
                log.queue().checkNotEnded();
            }
        } finally {
            readLock.unlock();
        }
    }

    /** Reads at most once, and returns whether the runs that were started reach {@code position}. */
    private boolean advanceToward(Log log, long position) throws IOException, InterruptedException {
        readLock.lockInterruptibly();
        try {
            if (log.tail().getEnd() >= position) {
                log.tail().flushThrough(position);
                return true;
            }
            log.queue().checkNotEnded();
            if (!readRange(getConfiguration(log), Optional.of(log))
                    && log.tail().getEnd() < position) {
                TimeUnit.NANOSECONDS.sleep(CUT_POLL_INTERVAL.toNanos());
            }
            return false;
        } finally {
            readLock.unlock();
        }
    }

    private ConfigureLogRequest getConfiguration(Log log) throws IOException {
        return context.sessions()
                .findConfiguration()
                .filter(request -> !request.getSessionId().isEmpty())
                .orElseThrow(() -> new IOException("Log " + log.id() + " has no upload session"));
    }

    private static boolean isQueueFull(Log log) {
        return log.queue().getPendingCount() >= MAX_PENDING_RUN_COUNT;
    }

    private boolean isSpoolAhead(Log log) {
        return spool.getEnd(log.id()) > log.tail().getEnd();
    }

    /** Returns the position up to which the checkpoint's runs and the spool hold the log. */
    private long getDurablePosition(Log log) {
        return Math.max(log.releasedPosition().get(), spool.getEnd(log.id()));
    }

    private boolean isSpoolingDue(Log log) {
        long nowNanos = context.ticker().read();
        boolean isStalled = log.queue().findUploadFailure().isPresent()
                || nowNanos - log.queue().getStoredNanos() >= MIN_SPOOLING_LAG.toNanos();
        return nowNanos - nextSpoolingNanos >= 0
                && (isSpoolAhead(log) || (isQueueFull(log) && isStalled))
                && spool.hasSpace();
    }

    /** Starts before the pending runs, which are only in memory. Returns whether more is readable. */
    private boolean spoolRange(ConfigureLogRequest configuration, Log log) {
        nextSpoolingNanos = context.ticker().read() + SPOOLING_INTERVAL.toNanos();
        // A resumed plugin detects a rollback of its disk by the position of its first call.
        if (getDurablePosition(log) < log.tail().getEnd()
                && !readPluginRange(configuration, Optional.of(log), log.tail().getEnd())
                        .getLogId()
                        .equals(log.id())) {
            return false;
        }
        ReadLogResponse response = readPluginRange(configuration, Optional.of(log), getDurablePosition(log));
        if (!response.getLogId().equals(log.id()) || response.getEnd() == response.getStart()) {
            return false;
        }
        spool.appendRange(response);
        if (response.getHasMore()) {
            nextSpoolingNanos = context.ticker().read();
        }
        return response.getHasMore();
    }

    private void releaseSpool() {
        Optional<Log> log = findLog();
        spool.retainRanges(
                log.map(Log::id).orElse(""),
                log.map(found -> found.releasedPosition().get()).orElse(0L));
        if (spool.mustReleaseSpace()) {
            log.ifPresent(
                    found -> found.queue().endLog("The volume of the spool has less free space than the minimum"));
        }
    }

    private void stopPluginLog() {
        if (!isPluginLogStopped) {
            try {
                plugin.call(PluginMethods.STOP_LOG, Empty.getDefaultInstance());
            } catch (PluginException e) {
                // An older plugin has no log to stop.
                if (e.getCode() != CallStatus.Code.UNIMPLEMENTED) {
                    throw e;
                }
            }
            isPluginLogStopped = true;
        }
    }

    /** Returns whether the read made progress, and more is readable. */
    private boolean readRange(ConfigureLogRequest configuration, Optional<Log> known) {
        long requestNanos = context.ticker().read();
        long after = known.map(log -> log.tail().getEnd()).orElse(0L);
        ReadLogResponse response;
        try {
            response = known.filter(this::isSpoolAhead).isPresent()
                    ? spool.readRange(after)
                    : readPluginRange(configuration, known, after);
        } catch (IOException e) {
            known.orElseThrow().queue().endLog("The agent cannot read its spool: " + e.getMessage());
            return false;
        }
        findLog().filter(log -> log.id().equals(response.getLogId())).ifPresent(log -> {
            try {
                log.tail().addResponse(response, requestNanos, configuration.getMaxBytesPerSecond());
            } catch (RuntimeException e) {
                log.queue().endLog("The agent cannot continue the log: " + e.getMessage());
                throw e;
            }
        });
        if (!response.getHasMore()) {
            recordCompleteRead(requestNanos);
        }
        return response.getHasMore() && response.getEnd() > response.getStart();
    }

    /** Switches to the response's log if that is not the {@code known} one. */
    @CanIgnoreReturnValue
    private ReadLogResponse readPluginRange(ConfigureLogRequest configuration, Optional<Log> known, long after) {
        ReadLogRequest.Builder request = ReadLogRequest.newBuilder()
                .addAllSelections(configuration.getSelectionsList())
                .setAcceptsSkippedUpdates(true);
        minFreeBytes.ifPresent(request::setMinimumFreeBytes);
        known.ifPresent(log -> request.setLogId(log.id()).setAfter(after).setStoredPosition(getDurablePosition(log)));
        isPluginLogStopped = false;
        ReadLogResponse response = callReadLog(request.build(), known);
        if (known.filter(log -> log.id().equals(response.getLogId())).isEmpty()) {
            switchLog(response);
        }
        if (response.getCrashEnd() > response.getStart()) {
            known.ifPresent(log -> log.crashedPositions().add(Range.open(response.getStart(), response.getCrashEnd())));
        }
        known.ifPresent(log -> response.getSkippedUpdatesList()
                .forEach(update -> log.skippedPositions()
                        .merge(TableId.fromBytes(update.getTableId()), update.getPosition(), Math::max)));
        return response;
    }

    /** A refusal ends the {@code known} log, so that no later cut depends on it. */
    private ReadLogResponse callReadLog(ReadLogRequest request, Optional<Log> known) {
        try {
            return plugin.callWithBuffer(PluginMethods.READ_LOG, request, responseBuffer);
        } catch (PluginException e) {
            boolean isRefused = !SnapshotClient.isUnreachable(e) && e.getCode() != CallStatus.Code.CANCELLED;
            // A plugin of another version is about to be replaced, and hands its log over.
            if (isRefused && e.getCode() != CallStatus.Code.UNIMPLEMENTED) {
                known.ifPresent(log -> log.queue().endLog(String.valueOf(e.getMessage())));
            }
            throw e;
        }
    }

    private synchronized void recordCompleteRead(long requestNanos) {
        lastCompleteReadNanos = requestNanos;
    }

    /** Leaves no log if continuous backup was stopped during the read. */
    private synchronized void switchLog(ReadLogResponse response) {
        if (currentLog != null) {
            currentLog.queue().endLog(response.getGapCause());
            gapCount++;
            lastGapCause = currentLog.queue().findEndCause().orElseThrow();
            LOG.warn("Log {} has ended, so every table needs a new base: {}", currentLog.id(), lastGapCause);
        }
        currentLog = context.sessions().hasSession()
                ? createLog(context, new RunList(response.getLogId(), response.getStart(), List.of()))
                : null;
    }

    private static Log createLog(LogContext context, RunList runs) {
        LOG.info("Storing log {} from position {}", runs.logId(), runs.getEnd());
        RunQueue queue = new RunQueue(runs, context.ticker().read());
        return new Log(
                runs.logId(),
                queue,
                new LogTail(context, queue),
                new AtomicLong(runs.getEnd()),
                new ConcurrentHashMap<>(),
                ConcurrentHashMap.newKeySet());
    }
}
