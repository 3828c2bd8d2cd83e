package io.schemafence.plugin.snapshot;

import com.google.common.collect.Collections2;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.base.KnownBases;
import io.schemafence.plugin.base.TableFilter;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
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

    /** {@code bases} are those that the snapshot's request describes. */
    PinnedSnapshot.Builder pinTables(Snapshot snapshot, KnownBases bases) {
        boolean wasReady = NodeStateReader.isReady();
        ClusterMetadata start = ClusterMetadata.current();
        CreateSnapshotRequest request = snapshot.getRequest();
        TableFilter filter = TableFilters.createFilter(
                start.schema,
                TableSelection.parse(
                        request.getIncludesList(), request.getExcludesList(), request.getAlternativesList()),
                request.getExcludesOtherCase());
        Optional<CutProcedure.Cut> cut = cuts.startCut(snapshot, bases, start.schema, filter);
        Set<TableId> droppedIds =
                pinData(snapshot, cut.map(CutProcedure.Cut::plan), () -> TableFilters.listTables(start.schema, filter));
        PinnedSnapshot.Builder result = PinnedSnapshot.newBuilder()
                .setStartEpoch(start.epoch.getEpoch())
                .setEpoch(ClusterMetadata.current().epoch.getEpoch())
                .addAllDroppedTableIds(Collections2.transform(droppedIds, SchemaConverter::convertId))
                .setReady(wasReady && NodeStateReader.isReady())
                .addAllHandles(snapshot.getHandles());
        for (Snapshot.PinnedDefinition pinned : snapshot.getDefinitions()) {
            TableDefinition definition = converter.convertTable(pinned.table());
            result.addTableIds(definition.getId());
            if (snapshot.omitsRows(pinned.table())) {
                result.addViewSizesBuilder()
                        .setTableId(definition.getId())
                        .setSize(PinLimits.estimateSize(pinned.table()));
            }
            if (!definition.getFillingRestoreId().isEmpty()) {
                result.addFillingTablesBuilder()
                        .setTableId(definition.getId())
                        .setRestoreId(definition.getFillingRestoreId());
            }
        }
        cut.ifPresent(value -> result.setCutResult(cuts.describeCut(snapshot, value, droppedIds))
                .addAllPurges(value.plan().listPurges()));
        return result;
    }

    /** Returns the tables that are being dropped. A renewal for a log that has ended pins nothing. */
    private Set<TableId> pinData(Snapshot snapshot, Optional<BasePlan> plan, Supplier<List<TableMetadata>> tables) {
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
                tables.get().stream()
                        .map(table -> new TablePinner.Task(table, true, Optional.empty()))
                        .toList(),
                Duration.ZERO);
    }

    @Override
    public void close() {
        backupWorkers.close();
        renewalWorkers.close();
        pointWorkers.close();
        cuts.close();
    }
}
