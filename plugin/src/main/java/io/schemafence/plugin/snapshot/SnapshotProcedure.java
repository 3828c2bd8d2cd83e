package io.schemafence.plugin.snapshot;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Pins every selected table that no valid base describes, and then reads the node's epoch. */
final class SnapshotProcedure implements AutoCloseable {
    /** A cut's usual fallbacks end within this time. Only a larger capture is paced. */
    private static final Duration CUT_PACING_DELAY = Duration.ofSeconds(1);

    private final CaptureWorkers backupWorkers;
    private final CaptureWorkers renewalWorkers;
    private final CaptureWorkers pointWorkers;
    private final CutProcedure cuts;
    private final SchemaConverter converter;

    /** Backups use at most a quarter of the node's processors. Renewals and points have their own threads, so none delays a backup. */
    SnapshotProcedure(MemtableCapture memtables, SstablePinner sstables, CutProcedure cuts, SchemaConverter converter) {
        int threadCount = Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
        backupWorkers = new CaptureWorkers("capture", threadCount, memtables, sstables);
        renewalWorkers = new CaptureWorkers("renewal", 1, memtables, sstables);
        pointWorkers = new CaptureWorkers("point", 1, memtables, sstables);
        this.cuts = cuts;
        this.converter = converter;
    }

    PinnedSnapshot.Builder pinTables(Snapshot snapshot) {
        boolean wasReady = NodeStateReader.isReady();
        ClusterMetadata start = ClusterMetadata.current();
        List<TableMetadata> tables = listRequestedTables(start, snapshot);
        Optional<BasePlan> plan = cuts.startCut(snapshot, tables);
        Set<TableId> droppedIds = pinData(snapshot, tables, plan);
        PinnedSnapshot.Builder result = PinnedSnapshot.newBuilder()
                .setStartEpoch(start.epoch.getEpoch())
                .setEpoch(ClusterMetadata.current().epoch.getEpoch())
                .addAllDroppedTableIds(Collections2.transform(droppedIds, SchemaConverter::convertId))
                .setReady(wasReady && NodeStateReader.isReady())
                .addAllHandles(snapshot.getHandles());
        for (Snapshot.PinnedDefinition pinned : snapshot.getDefinitions()) {
            TableDefinition definition = converter.convertTable(pinned.table());
            result.addTableIds(definition.getId());
            if (!definition.getFillingRestoreId().isEmpty()) {
                result.addFillingTablesBuilder()
                        .setTableId(definition.getId())
                        .setRestoreId(definition.getFillingRestoreId());
            }
        }
        plan.ifPresent(value -> result.setCutResult(cuts.describeCut(snapshot, value, droppedIds))
                .addAllPurges(value.listPurges()));
        if (snapshot.getRequest().getCut().getPoint()) {
            result.getCutResultBuilder().addAllUnsavedTableIds(PointTables.listUnsavedIds(tables, plan.orElseThrow()));
        }
        return result;
    }

    /** Returns the tables that are being dropped. A renewal for a log that has ended pins nothing. */
    private Set<TableId> pinData(Snapshot snapshot, List<TableMetadata> tables, Optional<BasePlan> plan) {
        Optional<List<TablePinner.Task>> tasks = plan.map(value -> CutProcedure.listTasks(snapshot, value));
        if (snapshot.isRenewal()) {
            return renewalWorkers.pinTables(snapshot, tasks.orElse(List.of()), Duration.ZERO);
        }
        if (snapshot.getRequest().getCut().getPoint()) {
            return pointWorkers.pinTables(
                    snapshot,
                    tasks.orElseThrow(() -> new PluginException(
                            CallStatus.Code.FAILED_PRECONDITION,
                            "A recovery point needs log "
                                    + snapshot.getRequest().getCut().getLogId() + ", which has ended")),
                    CUT_PACING_DELAY);
        }
        if (tasks.isPresent()) {
            return backupWorkers.pinTables(snapshot, tasks.get(), CUT_PACING_DELAY);
        }
        return backupWorkers.pinTables(
                snapshot,
                tables.stream()
                        .map(table -> new TablePinner.Task(table, true, Optional.empty()))
                        .toList(),
                Duration.ZERO);
    }

    private static List<TableMetadata> listRequestedTables(ClusterMetadata metadata, Snapshot snapshot) {
        CreateSnapshotRequest request = snapshot.getRequest();
        if (!snapshot.isRenewal()) {
            TableSelection selection = new TableSelection(request.getIncludesList(), request.getExcludesList());
            return selectTables(metadata, selection).stream()
                    .filter(table ->
                            !request.getExcludesOtherCase() || !isExcludedInOtherCase(metadata, selection, table))
                    .toList();
        }
        Set<ByteString> tableIds = Set.copyOf(request.getCut().getRefreshTableIdsList());
        return filterTables(metadata, table -> true).stream()
                .filter(table -> tableIds.contains(SchemaConverter.convertId(table.id)))
                .toList();
    }

    static List<TableMetadata> selectTables(ClusterMetadata metadata, TableSelection selection) {
        return filterTables(
                metadata,
                table -> selection.selectsRows(table.keyspace, table.name)
                        && (!table.isView() || selection.matches(table.keyspace, getBaseTableName(metadata, table))));
    }

    private static boolean isExcludedInOtherCase(
            ClusterMetadata metadata, TableSelection selection, TableMetadata table) {
        Predicate<String> isExcluded =
                name -> selection.findExcludeInOtherCase(table.keyspace, name).isPresent();
        return !SchemaConstants.isSystemKeyspace(table.keyspace)
                && (isExcluded.test(table.name)
                        || (table.isView() && isExcluded.test(getBaseTableName(metadata, table))));
    }

    private static String getBaseTableName(ClusterMetadata metadata, TableMetadata view) {
        return metadata.schema
                .getKeyspaceMetadata(view.keyspace)
                .views
                .get(view.name)
                .orElseThrow()
                .baseTableName;
    }

    /** Returns the tables of system_auth, and the other replicated tables that {@code filter} accepts. */
    static List<TableMetadata> filterTables(ClusterMetadata metadata, Predicate<TableMetadata> filter) {
        List<TableMetadata> tables = new ArrayList<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            if (keyspace.params.replication.isMeta() || keyspace.params.replication.isLocal()) {
                continue;
            }
            for (TableMetadata table : keyspace.tablesAndViews()) {
                if (keyspace.name.equals(SchemaConstants.AUTH_KEYSPACE_NAME) || filter.test(table)) {
                    tables.add(table);
                }
            }
        }
        return tables;
    }

    @Override
    public void close() {
        backupWorkers.close();
        renewalWorkers.close();
        pointWorkers.close();
        cuts.close();
    }
}
