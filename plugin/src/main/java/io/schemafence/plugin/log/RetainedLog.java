package io.schemafence.plugin.log;

import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.log.ReadLogResponse;
import io.schemafence.protocol.selection.TableSelection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.cassandra.db.commitlog.CommitLog;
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

    private final String id = UUID.randomUUID().toString();
    private final LogPositions positions = new LogPositions(CommitLog.instance.getCurrentPosition().segmentId);
    private final LogMarks marks = new LogMarks(positions);
    private final DroppedTables droppedTables = new DroppedTables();
    private final AtomicReference<@Nullable String> endCause = new AtomicReference<>();
    private final Set<TableSelection> selections;
    private final SegmentLinks links;
    private final LogReader reader;
    private volatile long storedPosition;

    private RetainedLog(Set<TableSelection> selections, Path directory) {
        this.selections = selections;
        links = new SegmentLinks(directory, positions.firstSegmentId(), this::linkNewSegments);
        reader = new LogReader(
                positions,
                links,
                new MutationSplitter(
                        this::findTable,
                        table -> !SchemaConstants.isSystemKeyspace(table.keyspace) && isSelected(table)));
    }

    /** Starts a log at the commit log's end. */
    static RetainedLog start(Set<TableSelection> selections, Path directory) {
        RetainedLog log = new RetainedLog(selections, directory);
        ClusterMetadataService.instance().log().addListener(log);
        log.storedPosition = log.positions.readEnd();
        log.linkNewSegments();
        log.addMark();
        return log;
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
        return selections.stream().anyMatch(selection -> selection.matches(table.keyspace, table.name));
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
                .setMonotonicNanos(System.nanoTime())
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

    /** Releases the log up to {@code newStoredPosition}, and reads it. Returns empty if it has ended. One call at a time. */
    Optional<ReadLogResponse.Builder> readRange(long after, long newStoredPosition) {
        ReadLogResponse.Builder response = ReadLogResponse.newBuilder();
        runStep(() -> {
            long logEnd = positions.readEnd();
            if (after < storedPosition || after > logEnd) {
                throw new IOException("The agent resumed at position %d, outside the retained range from %d to %d"
                        .formatted(after, storedPosition, logEnd));
            }
            storedPosition = Math.max(getStoredPosition(), newStoredPosition);
            marks.releaseMarks(storedPosition);
            links.linkNewSegments();
            RecordBatch batch = new RecordBatch();
            long end = hasSupportedEncoding() ? reader.readRecords(after, logEnd, batch) : logEnd;
            response.setLogId(id)
                    .setStart(after)
                    .setEnd(end)
                    .setHasMore(end < logEnd)
                    .setMessagingVersion(MessagingService.current_version)
                    .addAllTables(batch.buildTables())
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

    /** Deletes the links of a log that has ended. */
    @Override
    public void close() throws IOException {
        ClusterMetadataService.instance().log().removeListener(this);
        links.close();
        reader.close();
    }
}
