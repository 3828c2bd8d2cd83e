package io.schemafence.agent.log;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.schemafence.agent.rate.RateGovernor;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.log.LogStatus;
import io.schemafence.protocol.log.RetainedRun;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.task.BackgroundTasks;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Stores the node's log as runs under an upload session. Thread-safe. See journal/log-runs.md. */
public final class LogShipper implements StoredLog {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration MAX_MERGE_RETRY_DELAY = Duration.ofMinutes(1);

    /** A large checkpoint is written less often, which only delays the release of segments. */
    private static final int CHECKPOINT_BYTES_PER_SECOND = 256 << 10;

    private final LogContext context;
    private final RunCheckpoint checkpoint;
    private final LogFollower follower;
    private Optional<RunList> checkpointedRuns;

    /** {@code directory} holds the checkpoint and the spool, and may be old or empty. {@code executor} must not bound its threads. */
    public LogShipper(
            ObjectStore store,
            PluginClient plugin,
            RateGovernor governor,
            Path directory,
            UnaryOperator<ObjectStore> encryption,
            OptionalLong minFreeBytes,
            Executor executor) {
        this(store, plugin, governor, directory, encryption, minFreeBytes, executor, Ticker.systemTicker());
    }

    LogShipper(
            ObjectStore store,
            PluginClient plugin,
            RateGovernor governor,
            Path directory,
            UnaryOperator<ObjectStore> encryption,
            OptionalLong minFreeBytes,
            Executor executor,
            Ticker ticker) {
        context = new LogContext(
                new LogSessions(), new RunWriter(store), new PagedBuffer.Pool(), governor, executor, ticker);
        checkpoint = new RunCheckpoint(directory);
        checkpointedRuns = checkpoint.readRuns();
        follower = new LogFollower(
                context, plugin, new LogSpool(directory, encryption, minFreeBytes), minFreeBytes, checkpointedRuns);
    }

    /** The tasks do nothing until {@link #configureLog} is called. */
    public void startTasks(BackgroundTasks tasks) {
        tasks.startTask("log-shipping", MAX_RETRY_DELAY, this::shipLog);
        tasks.startTask("log-checkpoint", MAX_RETRY_DELAY, this::writeCheckpoint);
        tasks.startTask("log-merging", MAX_MERGE_RETRY_DELAY, this::mergeRuns);
    }

    @Override
    public boolean isBehind() {
        return follower.isBehind();
    }

    @Override
    public void configureLog(ConfigureLogRequest request) {
        context.sessions().setConfiguration(request);
        if (request.getSessionId().isEmpty()) {
            follower.discardLog();
        } else {
            context.governor().setCap(request.getMaxBytesPerSecond());
        }
    }

    @Override
    public Optional<RunLease> leaseRuns() {
        return follower.findLog().map(Lease::new);
    }

    @Override
    public void dropRunsBefore(String logId, LogPosition position) {
        follower.findLog()
                .filter(log -> log.id().equals(logId))
                .ifPresent(log -> log.queue().updateRuns(runs -> runs.dropRunsBefore(position.value())));
    }

    @Override
    public Map<TableId, Long> getTableUsage(Map<TableId, LogPosition> positions) {
        return follower.findLog()
                .map(log -> TableSizes.sumSizes(log.queue().getRuns().runs(), positions))
                .orElse(Map.of());
    }

    @Override
    public Set<String> listWritingSessions() {
        return context.sessions().listWritingSessions();
    }

    @Override
    public LogStatus getStatus() {
        return follower.getStatus()
                .setUploadedLogBytes(context.writer().getUploadedBytes())
                .build();
    }

    /** Reads, and returns the delay before the next call. Throws while a run cannot be stored. */
    Duration shipLog() throws InterruptedException {
        boolean hasMore = false;
        try {
            // The delay after a failure must not limit the spool to one response for each call.
            do {
                hasMore = follower.pollLog();
            } while (hasMore
                    && follower.findLog()
                            .flatMap(log -> log.queue().findUploadFailure())
                            .isPresent());
        } catch (PluginException e) {
            // A node that is down is reported as such. It is no failure of this task.
            if (e.getCode() != CallStatus.Code.UNAVAILABLE || !(e.getCause() instanceof IOException)) {
                throw e;
            }
        }
        follower.findLog().ifPresent(log -> log.queue().checkUploads());
        return hasMore ? Duration.ZERO : POLL_INTERVAL;
    }

    /** Saves the runs, then releases their segments, and returns the delay before the next call. For one thread only. */
    Duration writeCheckpoint() {
        Optional<LogFollower.Log> log = follower.findLog();
        Optional<RunList> runs = log.map(found -> found.queue().getRuns());
        if (runs.equals(checkpointedRuns)) {
            return MAINTENANCE_INTERVAL;
        }
        int length = 0;
        if (runs.isEmpty()) {
            checkpoint.deleteRuns();
        } else {
            try {
                length = checkpoint.writeRuns(runs.get());
            } finally {
                // Without the checkpoint, a restart is a gap. Retaining the segments would cause one without a restart.
                log.orElseThrow().releasedPosition().set(runs.get().getEnd());
            }
        }
        checkpointedRuns = runs;
        return MAINTENANCE_INTERVAL.plusSeconds(length / CHECKPOINT_BYTES_PER_SECOND);
    }

    /** Merges one group of runs if one is due, and returns the delay before the next call. For one thread only. */
    Duration mergeRuns() throws InterruptedException {
        Optional<LogFollower.Log> log = follower.findLog();
        return log.isPresent()
                        && context.sessions().hasSession()
                        && RunMerger.mergeNextRuns(context, log.get().queue())
                ? Duration.ZERO
                : MAINTENANCE_INTERVAL;
    }

    /** Has its own lists, which neither a drop nor a merge changes. */
    private final class Lease implements RunLease {
        private final LogFollower.Log log;
        private final List<RetainedRun> laterRuns = new CopyOnWriteArrayList<>();
        private final RunList initialRuns;

        Lease(LogFollower.Log log) {
            this.log = log;
            initialRuns = log.queue().addSubscriber(laterRuns);
        }

        @Override
        public String getLogId() {
            return log.id();
        }

        @Override
        public LogPosition getStart() {
            return new LogPosition(initialRuns.start());
        }

        @Override
        public List<StoredRun> listRuns() {
            return toStoredRuns(initialRuns.runs().stream());
        }

        @Override
        public List<StoredRun> awaitRuns(LogCut cut) throws IOException, InterruptedException {
            if (!cut.getLogId().equals(log.id())) {
                throw new IOException("The cut is in log " + cut.getLogId() + ", expected " + log.id());
            }
            follower.storeThrough(log, cut.getPosition());
            return toStoredRuns(Stream.concat(
                    initialRuns.runs().stream(),
                    laterRuns.stream().filter(run -> run.getRun().getStart() < cut.getPosition())));
        }

        @Override
        public Map<TableId, LogPosition> listSkippedUpdates() {
            return Maps.transformValues(log.skippedPositions(), LogPosition::new);
        }

        @Override
        public void close() {
            log.queue().removeSubscriber(laterRuns);
        }

        private static List<StoredRun> toStoredRuns(Stream<RetainedRun> runs) {
            return runs.map(run -> new StoredRun(run.getRun(), run.getObjectsList()))
                    .toList();
        }
    }
}
