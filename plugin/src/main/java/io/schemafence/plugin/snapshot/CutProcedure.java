package io.schemafence.plugin.snapshot;

import com.google.common.collect.Lists;
import io.schemafence.plugin.base.BaseEntries;
import io.schemafence.plugin.base.BasePlan;
import io.schemafence.plugin.base.BasePlanner;
import io.schemafence.plugin.base.KnownBases;
import io.schemafence.plugin.base.TableFilter;
import io.schemafence.plugin.memtable.MemtableCapture;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.TableId;

/** The steps by which a cut and a renewal of bases differ from a plain snapshot. See journal/cut.md. */
final class CutProcedure implements AutoCloseable {
    /** Writes can wait for a flush or for the disk. A cut then yields no new base instead of waiting too. */
    private static final Duration CUT_WRITE_TIMEOUT = Duration.ofSeconds(1);

    /** For a backup that can go on without the node, which waits only half a second for it. */
    private static final Duration LIMITED_CUT_WRITE_TIMEOUT = Duration.ofMillis(100);

    private static final Duration RENEWAL_WRITE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    /** A poll can need a safepoint, so the interval grows by this fraction of the elapsed time. */
    private static final int POLL_BACKOFF_DIVISOR = 4;

    private final BasePlanner planner;
    private final SstablePinner sstables;
    private final BaseEntries entries;
    private final PointLimits pointLimits;
    private final WriteBarrier writes = new WriteBarrier();

    CutProcedure(BasePlanner planner, SstablePinner sstables, MemtableCapture memtables) {
        pointLimits = new PointLimits(memtables, planner::isLogged);
        this.sstables = sstables;
        this.planner = planner;
        entries = planner.getEntries();
    }

    /**
     * @param plan what the snapshot reuses and pins
     * @param unsavedIds the selected tables that exceeded the request's limits
     * @param unusedBaseIds the tables whose known bases {@code plan} does not use
     */
    record Cut(BasePlan plan, List<TableId> unsavedIds, List<TableId> unusedBaseIds) {}

    /**
     * Takes the log position and adds the reused tables to {@code snapshot}. Returns empty for a plain snapshot.
     *
     * <p>A reused table needs no wait for a truncation or a drop: either changes the generation before it discards a row,
     * and the table is then pinned with those waits.
     */
    Optional<Cut> startCut(Snapshot snapshot, KnownBases bases, DistributedSchema schema, TableFilter filter) {
        if (!snapshot.getRequest().hasCut()) {
            return Optional.empty();
        }
        CutRequest request = snapshot.getRequest().getCut();
        return (snapshot.isRenewal()
                        ? planner.planRenewal(request, bases, schema)
                        : planner.planCut(request, bases, schema, filter))
                .map(unlimited -> {
                    BasePlan plan = request.getPoint()
                            ? pointLimits.limitPlan(unlimited, request)
                            : PinLimits.limitPlan(unlimited, request);
                    snapshot.setCutSchema(plan.schema());
                    plan.reusedTables().forEach(reused -> addReusedTable(snapshot, reused));
                    boolean keepsNewBases =
                            !plan.hasNewBases() || writes.awaitWrites(condition -> waitUntil(snapshot, condition));
                    return createCut(keepsNewBases ? plan : plan.discardNewBases(), unlimited, bases);
                });
    }

    private static Cut createCut(BasePlan plan, BasePlan unlimited, KnownBases bases) {
        Set<TableId> unsavedIds = new LinkedHashSet<>();
        unlimited.reusedTables().forEach(reused -> unsavedIds.add(reused.table().id));
        unlimited.fallbacks().forEach(fallback -> unsavedIds.add(fallback.table().id));
        plan.reusedTables().forEach(reused -> unsavedIds.remove(reused.table().id));
        List<TableId> unusedBaseIds = new ArrayList<>(plan.absentBaseIds());
        unsavedIds.stream().filter(id -> bases.findBase(id).isPresent()).forEach(unusedBaseIds::add);
        plan.fallbacks().forEach(fallback -> unsavedIds.remove(fallback.table().id));
        return new Cut(plan, List.copyOf(unsavedIds), unusedBaseIds);
    }

    private void addReusedTable(Snapshot snapshot, BasePlan.ReusedTable reused) {
        List<Pin> pins = new ArrayList<>();
        try {
            if (!sstables.tryPinSstables(reused.table().id, "", reused.addedSstables(), pins)) {
                throw new PluginException(
                        CallStatus.Code.UNAVAILABLE,
                        "An SSTable that was added to table " + reused.table() + " was released during the cut");
            }
            snapshot.addTable(new Snapshot.PinnedDefinition(reused.keyspace(), reused.table()), pins);
        } finally {
            pins.forEach(Pin::release);
        }
    }

    /** A renewal has no use for the memtables of a table that gets no base. */
    static List<TablePinner.Task> listTasks(Snapshot snapshot, BasePlan plan) {
        return plan.fallbacks().stream()
                .map(fallback -> new TablePinner.Task(
                        fallback.table(),
                        !snapshot.isRenewal() || fallback.newBase().isPresent(),
                        fallback.newBase()))
                .toList();
    }

    CutResult describeCut(Snapshot snapshot, Cut cut, Set<TableId> droppedIds) {
        BasePlan plan = cut.plan();
        CutResult.Builder result = CutResult.newBuilder()
                .addAllFallbacks(plan.summarizeFallbacks())
                .setReusedTableCount(plan.unchangedCount() + plan.reusedTables().size())
                .addAllUnusedBaseTableIds(Lists.transform(cut.unusedBaseIds(), SchemaConverter::convertId))
                .addAllUnsavedTableIds(Lists.transform(cut.unsavedIds(), SchemaConverter::convertId));
        if (!snapshot.isRenewal()) {
            result.setCut(plan.cut());
        }
        for (BasePlan.ReusedTable reused : plan.reusedTables()) {
            result.addReusedTableIds(SchemaConverter.convertId(reused.table().id));
            if (!reused.addedSstables().isEmpty() || !entries.hasCurrentHeader(reused.table(), reused.base())) {
                result.addBaseEntries(entries.createEntry(reused.table(), reused.base()));
            }
        }
        for (BasePlan.Fallback fallback : plan.fallbacks()) {
            if (!droppedIds.contains(fallback.table().id)) {
                fallback.newBase()
                        .ifPresent(base -> result.addBaseEntries(entries.createEntry(
                                snapshot.getDefinition(fallback.table().id.asUUID())
                                        .table(),
                                base.describeBase())));
            }
        }
        return result.build();
    }

    /** Returns false if {@code condition} does not hold within the write timeout after its first evaluation. */
    private static boolean waitUntil(Snapshot snapshot, BooleanSupplier condition) {
        Duration cutTimeout =
                snapshot.getRequest().getCut().getMaxPinBytes() > 0 ? LIMITED_CUT_WRITE_TIMEOUT : CUT_WRITE_TIMEOUT;
        Duration timeout = snapshot.isRenewal() ? RENEWAL_WRITE_TIMEOUT : cutTimeout;
        boolean isTrue = condition.getAsBoolean();
        long startNanos = System.nanoTime();
        while (!isTrue && System.nanoTime() - startNanos <= timeout.toNanos()) {
            snapshot.checkActive();
            LockSupport.parkNanos(POLL_INTERVAL.toNanos() + (System.nanoTime() - startNanos) / POLL_BACKOFF_DIVISOR);
            isTrue = condition.getAsBoolean();
        }
        return isTrue;
    }

    @Override
    public void close() {
        writes.close();
    }
}
