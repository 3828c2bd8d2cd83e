package io.schemafence.plugin.log;

import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.log.LogSelection;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SegmentOffset;
import io.schemafence.protocol.plugin.ReusableBuffer;
import io.schemafence.protocol.selection.TableSelection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.listeners.ChangeListener;
import org.jspecify.annotations.Nullable;

/** One log: the commit log from one position until the first failure of any kind, which ends it. Thread-safe. */
final class RetainedLog implements ChangeListener, AutoCloseable {
    @FunctionalInterface
    interface Step {
        void run() throws IOException;
    }

    /** A base that is older than this many restarts is invalid. */
    private static final int MAX_INSTANCE_COUNT = 100;

    /** More than a log can have beyond the last read, so the positions after a crash follow those of every cut before it. */
    private static final long CRASH_SEGMENT_COUNT = 1 << 15;

    private final DroppedTables droppedTables = new DroppedTables();
    private final AtomicReference<@Nullable String> endCause = new AtomicReference<>();
    private final String id;
    private final List<Long> pluginInstances;
    private final Set<TableSelection> selections;
    private final LogClock clock;
    private final SegmentLinks links;
    private final LogPositions positions;
    private final LogMarks marks;
    private final LogReader reader;
    private final UnusedUpdates unusedUpdates;

    /** The end of the resumed seal. A rollback of the disk would bring back its generations, so no update up to it is skipped. */
    private final long sealedPosition;

    /** See {@code SealedLog.crash_end}. */
    private final long crashEnd;

    private final OptionalLong crashNanos;

    /** No response has ended after this position. */
    private volatile long readEnd;

    private volatile long storedPosition;

    /** An agent that has read further has followed another continuation of the seal, so the disk was rolled back. */
    private volatile long maxReadPosition = Long.MAX_VALUE;

    /** A {@code state} without plugin instances describes a new log, and otherwise one without segments a crashed one. */
    private RetainedLog(SealedLog state, Path directory) throws IOException {
        boolean isNew = state.getPluginInstancesCount() == 0;
        boolean hasCrashed = !isNew && state.getSegmentsCount() == 0;
        id = state.getLogId();
        sealedPosition = state.getMaxReadPosition();
        pluginInstances = Stream.concat(
                        Stream.of(ThreadLocalRandom.current().nextLong()), state.getPluginInstancesList().stream())
                .limit(MAX_INSTANCE_COUNT)
                .toList();
        selections = parseSelections(state.getSelectionsList());
        clock = isNew ? LogClock.PROCESS_CLOCK : LogClock.resumeClock(state);
        links = new SegmentLinks(directory, this::linkNewSegments);
        crashEnd = hasCrashed
                ? Math.addExact(
                        Math.max(state.getMaxReadPosition(), state.getCrashEnd()) >>> Integer.SIZE << Integer.SIZE,
                        CRASH_SEGMENT_COUNT << Integer.SIZE)
                : state.getCrashEnd();
        OptionalLong earlierCrash =
                state.hasCrashNanos() ? OptionalLong.of(state.getCrashNanos()) : OptionalLong.empty();
        crashNanos = hasCrashed ? OptionalLong.of(clock.readNanos()) : earlierCrash;
        readEnd = state.getMaxReadPosition();
        positions =
                isNew ? links.startLinks() : links.resumeLinks(state, Math.max(state.getStoredPosition(), crashEnd));
        marks = new LogMarks(positions, clock, state.getMarksList());
        droppedTables.resumeDrops(state.getDropsList());
        unusedUpdates = new UnusedUpdates(positions::readEnd, System::nanoTime);
        reader = new LogReader(
                positions,
                links,
                new MutationSplitter(
                        this::findTable,
                        // A view never has a base, and may hold the rows of an excluded table.
                        table -> !SchemaConstants.isSystemKeyspace(table.keyspace)
                                && !table.isView()
                                && isSelected(table)));
    }

    /** Starts a log at the commit log's end. */
    static RetainedLog start(List<LogSelection> selections, Path directory) throws IOException {
        RetainedLog log = new RetainedLog(
                SealedLog.newBuilder()
                        .setLogId(UUID.randomUUID().toString())
                        .addAllSelections(selections)
                        .build(),
                directory);
        ClusterMetadataService.instance().log().addListener(log);
        log.storedPosition = log.positions.readEnd();
        log.linkNewSegments();
        log.addMark();
        return log;
    }

    /** Continues a log. It can lack the writes that Cassandra has flushed since the seal, and after a crash lacks all unstored ones. */
    static RetainedLog resume(SealedLog sealed, Path directory) throws IOException {
        if (sealed.getMessagingVersion() != MessagingService.current_version) {
            throw new IOException("The messaging version has changed from %d to %d"
                    .formatted(sealed.getMessagingVersion(), MessagingService.current_version));
        }
        RetainedLog log = new RetainedLog(sealed, directory);
        log.storedPosition = sealed.getStoredPosition();
        log.maxReadPosition = sealed.getMaxReadPosition();
        ClusterMetadataService.instance().log().addListener(log);
        log.linkNewSegments();
        log.addMark();
        return log;
    }

    /** Describes the log up to its current end. Must not run during {@link #readRange}. */
    SealedLog.Builder sealLog() throws IOException {
        List<LogMark> unstoredMarks = marks.listMarks(storedPosition, Long.MAX_VALUE);
        long end = positions.readEnd();
        links.linkNewSegments();
        return describeLog()
                .setMaxReadPosition(Math.min(maxReadPosition, end))
                .addAllSegments(links.sealSegmentsFrom(positions.getSegmentId(Math.max(storedPosition, crashEnd))))
                .addAllMarks(unstoredMarks)
                .addAllDrops(droppedTables.sealDrops());
    }

    /** Describes what a plugin needs to continue the log after a crash. */
    SealedLog.Builder describeLog() throws IOException {
        long storedEnd = Math.max(storedPosition, crashEnd);
        SealedLog.Builder sealed = SealedLog.newBuilder()
                .setLogId(id)
                .setMessagingVersion(MessagingService.current_version)
                .addAllPluginInstances(pluginInstances)
                .setStoredPosition(storedPosition)
                .setStoredEnd(SegmentOffset.newBuilder()
                        .setSegmentId(links.getSegment(positions.getSegmentId(storedEnd))
                                .getId())
                        .setOffset(positions.getOffset(storedEnd)))
                .setMaxReadPosition(readEnd)
                .setCrashEnd(crashEnd)
                .setTimeMillis(System.currentTimeMillis())
                .setMonotonicNanos(clock.readNanos())
                .setProcessStartMillis(TransactionFinisher.getProcessStartMillis());
        crashNanos.ifPresent(sealed::setCrashNanos);
        selections.forEach(selection -> sealed.addSelectionsBuilder()
                .addAllIncludes(selection.includes())
                .addAllExcludes(selection.excludes()));
        return sealed;
    }

    static Set<TableSelection> parseSelections(List<LogSelection> selections) {
        return selections.stream()
                .map(selection -> new TableSelection(selection.getIncludesList(), selection.getExcludesList()))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the plugin instances that have continued the log, from this one back. */
    List<Long> getPluginInstances() {
        return pluginInstances;
    }

    OptionalLong findCrashNanos() {
        return crashNanos;
    }

    String getId() {
        return id;
    }

    Set<TableSelection> getSelections() {
        return selections;
    }

    /** Returns the position after which everything is retained. */
    long getStoredPosition() {
        return storedPosition;
    }

    private long getReadEnd() {
        return readEnd;
    }

    /** Returns empty until the log has ended. */
    Optional<String> findEndCause() {
        return Optional.ofNullable(endCause.get());
    }

    boolean isSelected(TableMetadata table) {
        return selections.stream()
                .anyMatch(selection -> selection.selectsRows(table.keyspace, table.name)
                        && selection
                                .findExcludeInOtherCase(table.keyspace, table.name)
                                .isEmpty());
    }

    /** Returns false in a {@code storage_compatibility_mode} that writes an earlier version's mutations. */
    private static boolean hasSupportedEncoding() {
        return MessagingService.current_version == MutationSplitter.MESSAGING_VERSION;
    }

    private @Nullable TableMetadata findTable(TableId tableId, long definitionEpoch) {
        // In this order, because a drop is recorded before it is published.
        TableMetadata live = Schema.instance.getTableMetadata(tableId);
        TableMetadata dropped = droppedTables.findTable(tableId, definitionEpoch);
        return dropped == null ? live : dropped;
    }

    LogCut readEnd() {
        return LogCut.newBuilder()
                .setLogId(id)
                .setPosition(positions.readEnd())
                .setMonotonicNanos(clock.readNanos())
                .build();
    }

    void linkNewSegments() {
        runStep(links::linkNewSegments);
    }

    void addMark() {
        runStep(marks::addMark);
    }

    /** For one thread only. */
    void enforceLimits() {
        runStep(() -> {
            links.checkDiskLimit();
            droppedTables.releaseTables(storedPosition, positions.readEnd());
        });
    }

    /** Releases the log up to {@code newStoredPosition}, and reads it into {@code buffer}. Returns empty if it has ended. One call at a time. */
    Optional<ReadLogResponse.Builder> readRange(
            long after,
            long newStoredPosition,
            boolean maySkipUpdates,
            UnusedUpdates.Probe probe,
            ReusableBuffer buffer) {
        ReadLogResponse.Builder response = ReadLogResponse.newBuilder();
        runStep(() -> {
            long logEnd = positions.readEnd();
            long maxAfter = Math.min(logEnd, maxReadPosition);
            if (after < storedPosition || after > maxAfter) {
                throw new IOException("The agent resumed at position %d, outside the retained range from %d to %d"
                        .formatted(after, storedPosition, maxAfter));
            }
            maxReadPosition = Long.MAX_VALUE;
            storedPosition = Math.max(getStoredPosition(), newStoredPosition);
            marks.releaseMarks(storedPosition);
            links.linkNewSegments();
            buffer.clearContent();
            RecordBatch batch = new RecordBatch(
                    buffer, maySkipUpdates ? sealedPosition : Long.MAX_VALUE, unusedUpdates.startRead(probe));
            long end = hasSupportedEncoding() ? reader.readRecords(Math.max(after, crashEnd), logEnd, batch) : logEnd;
            readEnd = Math.max(getReadEnd(), end);
            response.setLogId(id)
                    .setStart(after)
                    .setEnd(end)
                    .setCrashEnd(crashEnd)
                    .setHasMore(end < logEnd)
                    .setCommitLogEncrypted(
                            DatabaseDescriptor.getEncryptionContext().isEnabled())
                    .setMessagingVersion(MessagingService.current_version)
                    .setRecords(batch.getFrames())
                    .addAllSkippedUpdates(batch.getSkippedUpdates())
                    .addAllMarks(marks.listMarks(after, end));
        });
        return findEndCause().isPresent() ? Optional.empty() : Optional.of(response);
    }

    /** Separate from reading, so that a cut never waits for the file system to free a segment. */
    void deleteStoredSegments() {
        runStep(() -> links.releaseSegmentsBefore(positions.getSegmentId(storedPosition)));
    }

    @Override
    public void notifyPreCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        addMark();
        recordDrops(previous, next);
    }

    /** Applying a drop can take long, and the log may have started meanwhile. */
    @Override
    public void notifyPostCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        recordDrops(previous, next);
    }

    private void recordDrops(ClusterMetadata previous, ClusterMetadata next) {
        runStep(() -> droppedTables.recordDrops(previous.schema, next.schema, next.epoch.getEpoch()));
    }

    /** Runs {@code step} unless the log has ended, and ends it on failure. Never throws: the thread may be Cassandra's. */
    void runStep(Step step) {
        try {
            if (endCause.get() == null) {
                step.run();
            }
        } catch (IOException | RuntimeException | Error e) {
            if (endCause.compareAndSet(
                    null, e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString())) {
                PluginThreads.logFailure("Continuous backup has a gap, and takes new snapshots", e);
            }
        }
    }

    /** Keeps the first cause. */
    void endLog(String cause) {
        endCause.compareAndSet(null, cause);
    }

    /** Detaches a log that has ended from Cassandra. Its links stay. */
    @Override
    public void close() throws IOException {
        ClusterMetadataService.instance().log().removeListener(this);
        links.close();
        reader.close();
    }
}
