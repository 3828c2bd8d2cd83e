package io.schemafence.plugin.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.log.LogSelection;
import io.schemafence.protocol.log.ReadLogRequest;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.MethodTable;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.plugin.PluginMethods;
import io.schemafence.protocol.plugin.ReusableBuffer;
import io.schemafence.protocol.selection.TableSelection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.jspecify.annotations.Nullable;

/** Serves the log calls, and starts and ends logs. It has no thread, listener or file without a log. */
public final class CommitLogArchive implements MutationLog {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int POLLS_PER_MARK = 10;

    private final LinkDirectory directory = new LinkDirectory();
    private final Consumer<ByteString> baseInvalidator;
    private final UnusedUpdates.Probe probe;
    private final Consumer<SealedLog> positionRecorder;
    private volatile @Nullable RetainedLog currentLog;
    private volatile long minimumFreeBytes;
    private String lastEndCause = "Cassandra or its plugin was restarted";
    private boolean isClosed;
    private boolean areGenerationsSealed;

    /**
     * @param baseInvalidator gets the ID of each table of which a read skips an update, before the agent gets the response
     * @param positionRecorder then gets the log's description, without segments
     */
    public CommitLogArchive(
            Consumer<ByteString> baseInvalidator, Consumer<SealedLog> positionRecorder, UnusedUpdates.Probe probe) {
        this.probe = probe;
        this.baseInvalidator = baseInvalidator;
        this.positionRecorder = positionRecorder;
    }

    /** Must precede the sealing of the generations, which would miss a later invalidation. */
    public synchronized void stopSkippingUpdates() {
        areGenerationsSealed = true;
    }

    /** Returns the directory that is deleted when the log ends. */
    public Path getDirectory() {
        return directory.getPath();
    }

    /** Continues an earlier plugin instance's log. The result must be notified of each epoch since a seal. */
    public synchronized ChangeListener resumeLog(SealedLog sealed) throws IOException {
        minimumFreeBytes = sealed.getMinimumFreeBytes();
        RetainedLog log = RetainedLog.resume(sealed, directory.getPath());
        startMaintenance(log);
        recordPosition();
        return log;
    }

    private void recordPosition() {
        findLog()
                .ifPresent(log -> log.runStep(() -> positionRecorder.accept(
                        log.describeLog().setMinimumFreeBytes(minimumFreeBytes).build())));
    }

    /** Describes the current log up to its end. */
    public synchronized Optional<SealedLog> sealLog() throws IOException {
        Optional<RetainedLog> log = findLog();
        return log.isEmpty()
                ? Optional.empty()
                : Optional.of(log.get()
                        .sealLog()
                        .setMinimumFreeBytes(minimumFreeBytes)
                        .build());
    }

    public synchronized void refuseReads() {
        isClosed = true;
    }

    /** Like {@link #sealLog}, but then ends the log, and leaves the files to the next plugin instance. */
    public synchronized Optional<SealedLog> handOverLog() throws IOException {
        Optional<SealedLog> sealed = sealLog();
        RetainedLog log = currentLog;
        if (log != null && sealed.isPresent()) {
            currentLog = null;
            log.endLog("The plugin was replaced");
            log.close();
        }
        stopLog("The plugin was replaced");
        return sealed;
    }

    /** Ends the log, and deletes its files or those of an earlier plugin instance. */
    public synchronized void discardLog(String cause) {
        stopLog(cause);
        lastEndCause = cause;
        try {
            directory.deleteDirectory();
        } catch (IOException e) {
            PluginThreads.logFailure("Cannot delete the commit log links of an earlier plugin", e);
        }
    }

    public void register(MethodTable methods) {
        methods.registerWithBuffer(PluginMethods.READ_LOG, this::readLog);
        methods.register(PluginMethods.STOP_LOG, request -> {
            stopLog("The agent stopped the log");
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public Optional<String> getLogId() {
        return findLog().map(RetainedLog::getId);
    }

    @Override
    public List<Long> listPluginInstances() {
        return findLog().map(RetainedLog::getPluginInstances).orElse(List.of());
    }

    @Override
    public OptionalLong findCrashNanos() {
        return findLog().map(RetainedLog::findCrashNanos).orElse(OptionalLong.empty());
    }

    @Override
    public boolean isSelected(TableMetadata table) {
        return findLog().filter(log -> log.isSelected(table)).isPresent();
    }

    @Override
    public Optional<LogCut> findEnd() {
        return findLog().map(RetainedLog::readEnd);
    }

    @Override
    public Optional<LogCut> cutLog() {
        return findLog().flatMap(log -> {
            LogCut cut = log.readEnd();
            log.linkNewSegments();
            return log.findEndCause().isPresent() ? Optional.empty() : Optional.of(cut);
        });
    }

    @Override
    public void addMark() {
        findLog().ifPresent(RetainedLog::addMark);
    }

    private Optional<RetainedLog> findLog() {
        return Optional.ofNullable(currentLog).filter(log -> log.findEndCause().isEmpty());
    }

    private synchronized ReadLogResponse readLog(ReadLogRequest request, ReusableBuffer buffer) {
        if (isClosed) {
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The plugin is being replaced");
        }
        if (request.getStoredPosition() < 0 || request.getStoredPosition() > request.getAfter()) {
            throw new IllegalArgumentException("stored_position must be between 0 and after (%d), but is %d"
                    .formatted(request.getAfter(), request.getStoredPosition()));
        }
        Set<TableSelection> selections = RetainedLog.parseSelections(request.getSelectionsList());
        minimumFreeBytes = request.hasMinimumFreeBytes()
                ? request.getMinimumFreeBytes()
                : directory.computeDefaultMinimumFreeBytes();
        ReadLogResponse response = continueLog(request, selections, buffer)
                .orElseGet(() -> {
                    stopLog("The agent did not continue the node's log");
                    return startLog(request.getSelectionsList(), buffer)
                            .setGapCause(request.getLogId().isEmpty() ? "" : lastEndCause);
                })
                .build();
        recordPosition();
        return response;
    }

    private Optional<ReadLogResponse.Builder> continueLog(
            ReadLogRequest request, Set<TableSelection> selections, ReusableBuffer buffer) {
        return findLog().filter(log -> log.getId().equals(request.getLogId())).flatMap(log -> {
            if (!log.getSelections().equals(selections)) {
                log.endLog("The selection of tables changed");
            }
            Optional<ReadLogResponse.Builder> response = log.readRange(
                    request.getAfter(),
                    request.getStoredPosition(),
                    request.getAcceptsSkippedUpdates() && !areGenerationsSealed,
                    probe,
                    buffer);
            response.ifPresent(range ->
                    range.getSkippedUpdatesList().forEach(update -> baseInvalidator.accept(update.getTableId())));
            return response;
        });
    }

    private ReadLogResponse.Builder startLog(List<LogSelection> selections, ReusableBuffer buffer) {
        RetainedLog log;
        try {
            directory.checkFreeSpace(minimumFreeBytes);
            log = RetainedLog.start(selections, directory.createEmptyDirectory());
        } catch (IOException e) {
            throw new PluginException(CallStatus.Code.RESOURCE_EXHAUSTED, "Cannot retain the commit log: " + e, e);
        }
        startMaintenance(log);
        return log.readRange(log.getStoredPosition(), 0, false, probe, buffer).orElseThrow(() -> {
            stopLog("The log could not start");
            return new PluginException(
                    CallStatus.Code.RESOURCE_EXHAUSTED, "Cannot retain the commit log: " + lastEndCause);
        });
    }

    private void startMaintenance(RetainedLog log) {
        currentLog = log;
        log.runStep(() -> PluginThreads.createFactory("log")
                .newThread(() -> maintainLog(log))
                .start());
    }

    /** Needs no call from the agent, so the limits hold while it is down. */
    private void maintainLog(RetainedLog log) {
        for (long pollCount = 1; log.findEndCause().isEmpty(); pollCount++) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            log.linkNewSegments();
            log.deleteStoredSegments();
            log.enforceLimits();
            log.runStep(() -> directory.checkFreeSpace(minimumFreeBytes));
            if (pollCount % POLLS_PER_MARK == 0) {
                log.addMark();
            }
        }
        releaseLog(log);
    }

    private synchronized void stopLog(String cause) {
        RetainedLog log = currentLog;
        if (log != null) {
            log.endLog(cause);
            releaseLog(log);
        }
    }

    private synchronized void releaseLog(RetainedLog log) {
        if (log.equals(currentLog)) {
            currentLog = null;
            lastEndCause = log.findEndCause().orElseThrow();
            try {
                log.close();
                directory.deleteDirectory();
            } catch (IOException e) {
                PluginThreads.logFailure("Cannot delete the commit log links", e);
            }
        }
    }
}
