package io.schemafence.agent.log;

import com.google.protobuf.Empty;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the plugin's log into runs, and follows it to a new log after a gap. Thread-safe. */
final class LogFollower {
    /** Bounds memory while the store is slow or down. The rest of the log then stays in the node's segments. */
    static final int MAX_PENDING_RUN_COUNT = 3;

    /** Higher, so that the tail of a cut does not wait for the runs in flight. */
    static final int MAX_CUT_PENDING_RUN_COUNT = 5;

    private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);
    private static final Duration MAX_READ_DELAY = Duration.ofSeconds(5);
    private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(2);

    private final LogContext context;
    private final PluginClient plugin;
    private final OptionalLong minFreeBytes;

    /** Held for each call of the plugin, and guards every {@link LogTail}. Fair, so that a cut gets it during a backlog. */
    private final ReentrantLock readLock = new ReentrantLock(true);

    private boolean isPluginLogStopped;
    private @Nullable Log currentLog;
    private long lastCompleteReadNanos;
    private volatile boolean isRefused;
    private long gapCount;
    private String lastGapCause = "";

    /** The plugin may delete the segments up to {@code releasedPosition}. */
    record Log(String id, RunQueue queue, LogTail tail, AtomicLong releasedPosition) {}

    LogFollower(LogContext context, PluginClient plugin, OptionalLong minFreeBytes, Optional<RunList> checkpoint) {
        this.context = context;
        this.plugin = plugin;
        this.minFreeBytes = minFreeBytes;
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

    /** Reads once unless too many runs are pending, and returns whether to read again at once. */
    boolean pollLog() throws InterruptedException {
        readLock.lockInterruptibly();
        try {
            Optional<ConfigureLogRequest> configuration = context.sessions().findConfiguration();
            if (configuration.isEmpty()) {
                return false;
            }
            if (configuration.get().getSessionId().isEmpty()) {
                stopPluginLog();
                return false;
            }
            Optional<Log> log = findLog();
            return log.map(found -> found.queue().getPendingCount()).orElse(0) < MAX_PENDING_RUN_COUNT
                    && readRange(configuration.get(), log);
        } finally {
            readLock.unlock();
        }
    }

    /** Returns once {@code log} is stored up to {@code position}, or throws {@link IOException} if it ends before. */
    void storeThrough(Log log, long position) throws IOException, InterruptedException {
        try (RunQueue.Cut cut = log.queue().startCut()) {
            do {
                cut.awaitPendingCountBelow(MAX_CUT_PENDING_RUN_COUNT);
            } while (!advanceToward(log, position));
            cut.awaitPosition(position);
        }
    }

    synchronized boolean isBehind() {
        return findLog().isEmpty() || context.ticker().read() - lastCompleteReadNanos >= MAX_READ_DELAY.toNanos();
    }

    boolean isRefused() {
        return isRefused;
    }

    synchronized LogStatus.Builder getStatus() {
        LogStatus.Builder status = LogStatus.newBuilder().setGapCount(gapCount).setLastGapCause(lastGapCause);
        findLog()
                .ifPresent(log -> status.setLogId(log.id())
                        .setLagMillis(TimeUnit.NANOSECONDS.toMillis(
                                context.ticker().read() - log.queue().getStoredNanos())));
        return status;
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
            ConfigureLogRequest configuration = context.sessions()
                    .findConfiguration()
                    .filter(request -> !request.getSessionId().isEmpty())
                    .orElseThrow(() -> new IOException("Log " + log.id() + " has no upload session"));
            if (!readRange(configuration, Optional.of(log)) && log.tail().getEnd() < position) {
                TimeUnit.NANOSECONDS.sleep(CUT_POLL_INTERVAL.toNanos());
            }
            return false;
        } finally {
            readLock.unlock();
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
        ReadLogRequest.Builder request =
                ReadLogRequest.newBuilder().addAllSelections(configuration.getSelectionsList());
        minFreeBytes.ifPresent(request::setMinimumFreeBytes);
        known.ifPresent(log -> request.setLogId(log.id())
                .setAfter(log.tail().getEnd())
                .setStoredPosition(log.releasedPosition().get()));
        isPluginLogStopped = false;
        long requestNanos = context.ticker().read();
        ReadLogResponse response = callReadLog(request.build(), known);
        known.filter(log -> log.id().equals(response.getLogId()))
                .or(() -> switchLog(response))
                .ifPresent(log -> {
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

    /** A refusal ends the {@code known} log, so that no later cut depends on it. */
    private ReadLogResponse callReadLog(ReadLogRequest request, Optional<Log> known) {
        try {
            ReadLogResponse response = plugin.call(PluginMethods.READ_LOG, request);
            isRefused = false;
            return response;
        } catch (PluginException e) {
            isRefused = !SnapshotClient.isUnreachable(e) && e.getCode() != CallStatus.Code.CANCELLED;
            if (isRefused) {
                known.ifPresent(log -> log.queue().endLog(String.valueOf(e.getMessage())));
            }
            throw e;
        }
    }

    private synchronized void recordCompleteRead(long requestNanos) {
        lastCompleteReadNanos = requestNanos;
    }

    /** Returns empty if continuous backup was stopped during the read. */
    private synchronized Optional<Log> switchLog(ReadLogResponse response) {
        if (currentLog != null) {
            currentLog.queue().endLog(response.getGapCause());
            gapCount++;
            lastGapCause = currentLog.queue().findEndCause().orElseThrow();
            LOG.warn("Log {} has ended, so every table needs a new base: {}", currentLog.id(), lastGapCause);
        }
        currentLog = context.sessions().hasSession()
                ? createLog(context, new RunList(response.getLogId(), response.getStart(), List.of()))
                : null;
        return Optional.ofNullable(currentLog);
    }

    private static Log createLog(LogContext context, RunList runs) {
        LOG.info("Storing log {} from position {}", runs.logId(), runs.getEnd());
        RunQueue queue = new RunQueue(runs, context.ticker().read());
        return new Log(runs.logId(), queue, new LogTail(context, queue), new AtomicLong(runs.getEnd()));
    }
}
