package io.schemafence.plugin.seal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.schemafence.plugin.base.BaseRules;
import io.schemafence.plugin.base.GenerationListener;
import io.schemafence.plugin.base.TableGenerations;
import io.schemafence.plugin.replica.RecordFile;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.log.JournalHeader;
import io.schemafence.protocol.log.JournalRecord;
import io.schemafence.protocol.log.SealedLog;
import io.schemafence.protocol.log.SealedSstable;
import io.schemafence.protocol.log.SealedTable;
import io.schemafence.protocol.log.SegmentOffset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Appends each change of a table's SSTables to a file, in one record with the generation that reflects it, and the log's
 * position in the same order. So any prefix of the file is a state that the node has had. Thread-safe: the monitor of the
 * generations guards it. See journal/crash-continuity.md.
 */
final class TableJournal implements GenerationListener, AutoCloseable {
    static final String FILE_NAME = "table-journal";

    private final Map<Tracker, ObservedTable> tables = new HashMap<>();

    /** The tables whose state can change, or has changed, without a notification. */
    private final Set<Tracker> polledTables = new LinkedHashSet<>();

    private final TableGenerations generations;
    private final JournalHeader header;
    private final RecordFile file;
    private SealedLog log = SealedLog.getDefaultInstance();
    private volatile boolean hasUnsyncedSstables;
    private @Nullable DistributedSchema polledSchema;

    private static final class ObservedTable {
        /** Those whose notifications the generation reflects. An SSTable is live before that, during an index build for minutes. */
        final Map<String, SealedSstable> sstablesByName = new HashMap<>();

        SegmentOffset removedEnd = SegmentOffset.getDefaultInstance();

        /** The last record, without SSTables. */
        SealedTable recorded = SealedTable.getDefaultInstance();
    }

    /** Leaves the earlier file in {@code directory} as it is, until {@link #refreshJournal}. */
    TableJournal(Path directory, JournalHeader header, TableGenerations generations) {
        this.generations = generations;
        this.header = header;
        file = new RecordFile(directory.resolve(FILE_NAME));
    }

    @Override
    public void addTable(Tracker tracker) {
        ObservedTable table = new ObservedTable();
        addSstables(table, tracker.getView().select(SSTableSet.CANONICAL));
        tables.put(tracker, table);
        polledTables.add(tracker);
    }

    @Override
    public void handleNotification(INotification notification, Tracker tracker) {
        if (notification instanceof SSTableAddedNotification added) {
            appendChange(tracker, added.added, List.of());
        } else if (notification instanceof SSTableListChangedNotification changed) {
            appendChange(tracker, changed.added, changed.removed);
        }
    }

    private void appendChange(Tracker tracker, Iterable<SSTableReader> added, Collection<SSTableReader> removed) {
        ObservedTable table = tables.get(tracker);
        if (table == null || !tracker.cfstore.isValid()) {
            return;
        }
        JournalRecord.Builder record = JournalRecord.newBuilder();
        for (SSTableReader sstable : removed) {
            table.sstablesByName.remove(SstableDescriptions.getName(sstable));
            record.addRemovedSstables(SstableDescriptions.getName(sstable));
            if (sstable.isMarkedCompacted()) {
                table.removedEnd = Comparators.max(
                        table.removedEnd,
                        SstableDescriptions.getCommitLogEnd(sstable),
                        SstableDescriptions.POSITION_ORDER);
            }
        }
        List<SealedSstable> addedSstables = addSstables(table, added);
        hasUnsyncedSstables = true;
        if (table.recorded.getTableId().isEmpty()) {
            appendTable(tracker);
        } else {
            file.appendRecord(record.setTableChange(
                            updateState(tracker, table).toBuilder().addAllSstables(addedSstables))
                    .build());
        }
    }

    private static List<SealedSstable> addSstables(ObservedTable table, Iterable<SSTableReader> sstables) {
        // The notification of a compaction can overtake that of the flush which wrote its input.
        List<SealedSstable> described = Lists.newArrayList(Iterables.transform(
                Iterables.filter(sstables, sstable -> !sstable.isMarkedCompacted()),
                SstableDescriptions::describeSstable));
        described.forEach(sstable -> table.sstablesByName.put(sstable.getName(), sstable));
        return described;
    }

    @Override
    public void endGeneration(Tracker tracker) {
        ObservedTable table = tables.get(tracker);
        if (table != null && table.recorded.hasGeneration()) {
            table.recorded = table.recorded.toBuilder().clearGeneration().build();
            polledTables.add(tracker);
            file.appendRecord(JournalRecord.newBuilder()
                    .setEndedTableId(table.recorded.getTableId())
                    .build());
        }
    }

    @Override
    public void removeTables() {
        tables.clear();
        polledTables.clear();
        discardFile();
    }

    void discardFile() {
        file.discardFile();
    }

    /** Must precede the response of each read. */
    void recordLog(SealedLog current) {
        synchronized (generations) {
            SealedLog previous = log;
            log = current;
            if (!current.getLogId().equals(previous.getLogId())) {
                file.appendRecord(JournalRecord.newBuilder().setLog(current).build());
            } else if (current.getStoredPosition() != previous.getStoredPosition()
                    || current.getMaxReadPosition() != previous.getMaxReadPosition()) {
                file.appendRecord(JournalRecord.newBuilder()
                        .setLogChange(current.toBuilder()
                                .clearLogId()
                                .clearSelections()
                                .clearPluginInstances())
                        .build());
            }
        }
    }

    /** Records the changes that cause no notification, and rewrites a file that has grown. For one thread only. */
    @SuppressWarnings("ReferenceEquality") // Epochs share an unchanged DistributedSchema object.
    void refreshJournal() throws IOException {
        if (file.needsRewrite()) {
            file.rewriteFile(() -> {
                file.appendRecord(JournalRecord.newBuilder().setHeader(header).build());
                visitTables(tables.keySet(), this::appendTable);
                synchronized (generations) {
                    file.appendRecord(JournalRecord.newBuilder().setLog(log).build());
                }
            });
        }
        DistributedSchema schema = ClusterMetadata.current().schema;
        if (schema != polledSchema) {
            polledSchema = schema;
            visitTables(tables.keySet(), tracker -> checkDefinition(tracker, schema));
        }
        visitTables(polledTables, this::pollTable);
        if (hasUnsyncedSstables) {
            hasUnsyncedSstables = false;
            file.syncRecords();
        }
    }

    /** Holds the monitor for one table at a time, so that neither a flush nor a cut waits for all. */
    private void visitTables(Collection<Tracker> trackers, Consumer<Tracker> visitor) {
        List<Tracker> copy;
        synchronized (generations) {
            copy = List.copyOf(trackers);
        }
        for (Tracker tracker : copy) {
            synchronized (generations) {
                if (tracker.cfstore.isValid() && tables.containsKey(tracker)) {
                    visitor.accept(tracker);
                } else {
                    tables.remove(tracker);
                    polledTables.remove(tracker);
                }
            }
        }
    }

    private void checkDefinition(Tracker tracker, DistributedSchema schema) {
        TableMetadata definition = schema.getTableMetadata(tracker.cfstore.metadata.id);
        if (definition != null
                && definition.epoch.getEpoch() != getTable(tracker).recorded.getDefinitionEpoch()) {
            polledTables.add(tracker);
        }
    }

    private void pollTable(Tracker tracker) {
        ObservedTable table = getTable(tracker);
        SealedTable previous = table.recorded;
        if (previous.getTableId().isEmpty()) {
            appendTable(tracker);
        } else if (!updateState(tracker, table)
                .equals(previous.toBuilder().setEpoch(table.recorded.getEpoch()).build())) {
            file.appendRecord(
                    JournalRecord.newBuilder().setTableChange(table.recorded).build());
        }
    }

    private void appendTable(Tracker tracker) {
        ObservedTable table = getTable(tracker);
        file.appendRecord(JournalRecord.newBuilder()
                .setTable(updateState(tracker, table).toBuilder().addAllSstables(table.sstablesByName.values()))
                .build());
    }

    private SealedTable updateState(Tracker tracker, ObservedTable table) {
        table.recorded = readState(tracker, table).build();
        if (!table.recorded.hasGeneration() || table.recorded.getUnstoredAdditionCount() > 0) {
            polledTables.add(tracker);
        } else {
            polledTables.remove(tracker);
        }
        return table.recorded;
    }

    /** Reads the generation last, so that it reflects every event that the other fields do. */
    private SealedTable.Builder readState(Tracker tracker, ObservedTable table) {
        ClusterMetadata metadata = ClusterMetadata.current();
        boolean hasOneMemtable = Iterables.size(tracker.getView().getAllMemtables()) == 1;
        SealedTable.Builder state = generations
                .sealGeneration(tracker, SstableDescriptions::getName)
                .setTableId(SchemaConverter.convertId(tracker.cfstore.metadata.id))
                .setHasOneMemtable(hasOneMemtable)
                .setEpoch(metadata.epoch.getEpoch())
                .setRemovedEnd(table.removedEnd);
        // cassandra.yaml can make a table ineligible for one process, without an epoch.
        return findEligibleDefinition(metadata, tracker)
                .map(definition -> state.setDefinitionEpoch(definition.epoch.getEpoch()))
                .orElseGet(state::clearGeneration);
    }

    static Optional<TableMetadata> findEligibleDefinition(ClusterMetadata metadata, Tracker tracker) {
        return Optional.ofNullable(metadata.schema.getTableMetadata(tracker.cfstore.metadata.id))
                .filter(table -> BaseRules.findIneligibility(metadata.schema.getKeyspaceMetadata(table.keyspace), table)
                        .isEmpty());
    }

    private ObservedTable getTable(Tracker tracker) {
        return requireNonNull(tables.get(tracker));
    }

    /** Describes every table, for a seal. */
    List<SealedTable> sealTables() {
        // Not under the monitor: Cassandra holds the lock of these records during a flush, whose thread can need the
        // monitor.
        Map<TableId, Long> truncationMillis = new HashMap<>();
        ClusterMetadata.current()
                .schema
                .getKeyspaces()
                .forEach(keyspace -> keyspace.tables.forEach(
                        table -> truncationMillis.put(table.id, SystemKeyspace.getTruncatedAt(table.id))));
        List<SealedTable> sealed = new ArrayList<>();
        visitTables(
                tables.keySet(),
                tracker -> sealed.add(readState(tracker, getTable(tracker))
                        .setTruncatedAtMillis(truncationMillis.getOrDefault(tracker.cfstore.metadata.id, -1L))
                        .addAllSstables(getTable(tracker).sstablesByName.values())
                        .build()));
        return sealed;
    }

    /** Leaves the file to the next plugin instance. */
    @Override
    public void close() {
        file.close();
    }
}
