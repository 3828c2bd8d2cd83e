package io.schemafence.plugin.log;

import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.transaction.TransactionFinisher;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.LogMark;
import io.schemafence.protocol.log.LogSelection;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.plugin.ReusableBuffer;
import io.schemafence.protocol.selection.TableSelection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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

    private volatile long storedPosition;

    /** An agent that has read further has followed another continuation of the seal, so the disk was rolled back. */
    private volatile long maxReadPosition = Long.MAX_VALUE;

    /** A {@code state} without segments describes a new log. */
    private RetainedLog(SealedLog state, Path directory) throws IOException {
        boolean isNew = state.getSegmentsCount() == 0;
        id = state.getLogId();
        sealedPosition = state.getMaxReadPosition();
        pluginInstances = Stream.concat(
                        Stream.of(ThreadLocalRandom.current().nextLong()), state.getPluginInstancesList().stream())
                .limit(MAX_INSTANCE_COUNT)
                .toList();
        selections = parseSelections(state.getSelectionsList());
        clock = isNew ? LogClock.PROCESS_CLOCK : LogClock.resumeClock(state);
        links = new SegmentLinks(directory, this::linkNewSegments);
        positions = isNew ? links.startLinks() : links.resumeLinks(state);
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

    /** Continues a log. It can lack the writes that Cassandra has flushed since the seal. */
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
        SealedLog.Builder sealed = SealedLog.newBuilder()
                .setLogId(id)
                .setMessagingVersion(MessagingService.current_version)
                .addAllPluginInstances(pluginInstances)
                .setStoredPosition(storedPosition)
                .setMaxReadPosition(Math.min(maxReadPosition, end))
                .setTimeMillis(System.currentTimeMillis())
                .setMonotonicNanos(clock.readNanos())
                .setProcessStartMillis(TransactionFinisher.getProcessStartMillis())
                .addAllSegments(links.sealSegmentsFrom(positions.getSegmentId(storedPosition)))
                .addAllMarks(unstoredMarks)
                .addAllDrops(droppedTables.sealDrops());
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
            long end = hasSupportedEncoding() ? reader.readRecords(after, logEnd, batch) : logEnd;
            response.setLogId(id)
                    .setStart(after)
                    .setEnd(end)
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
