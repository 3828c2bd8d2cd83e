package io.schemafence.plugin.base;

import com.google.common.collect.Lists;
import io.schemafence.plugin.log.MutationLog;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.FallbackTables;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Compares the agent's bases with the node's tables. It waits for no operation of Cassandra. Thread-safe. */
public final class BasePlanner implements AutoCloseable {
    /** A survey only schedules refreshes, so it polls the verified slots at most once in this time for each of them. */
    private static final Duration SURVEY_POLL_INTERVAL_PER_SLOT = Duration.ofMillis(1);

    /** With fewer slots, a poll costs less than the call, and each survey makes one. */
    private static final int MIN_DEFERRED_SLOT_COUNT = 1000;

    private final MutationLog log;
    private final TableGenerations generations;
    private final BaseEntries entries = new BaseEntries();
    private final BaseVersions versions = new BaseVersions();

    /** Their monitor also guards {@link #polledAtNanos}. */
    private final TableSlots sharedSlots = new TableSlots();

    private long polledAtNanos = System.nanoTime();

    public BasePlanner(MutationLog log, OrphanedIndexFiles indexFiles) {
        this.log = log;
        generations = new TableGenerations(log, indexFiles);
    }

    public TableGenerations getGenerations() {
        return generations;
    }

    public BaseEntries getEntries() {
        return entries;
    }

    /** See {@link MutationLog#isSelected}. */
    public boolean isLogged(TableMetadata table) {
        return log.isSelected(table);
    }

    /** See {@link BaseVersions#registerBases}. */
    public KnownBases registerBases(CutRequest request) {
        return versions.registerBases(request);
    }

    /**
     * Plans a cut of the tables of {@code schema} that {@code filter} selects. Returns empty unless the node's log is that of
     * {@code request}. Without a {@code base_version}, every table is examined.
     */
    public Optional<BasePlan> planCut(
            CutRequest request, KnownBases bases, DistributedSchema schema, TableFilter filter) {
        TableSlots slots = selectSlots(request);
        synchronized (slots) {
            slots.updateSlots(schema, bases);
            for (boolean isLastAttempt = false; ; isLastAttempt = true) {
                SlotScan scan = new SlotScan(slots, generations, filter);
                Optional<TablePlanner> planner = readPosition(request, log::cutLog);
                if (planner.isEmpty() || scan.pollVerifiedSlots(planner.get()) || isLastAttempt) {
                    return planner.map(found -> scan.createPlan(found, false))
                            .filter(plan -> isCurrent(plan, request.getLogId()));
                }
            }
        }
    }

    /** Plans a renewal of the {@code refresh_table_ids} of {@code request}. Returns empty unless the node's log is the request's. */
    public Optional<BasePlan> planRenewal(CutRequest request, KnownBases bases, DistributedSchema schema) {
        TableSlots slots = TableSlots.createForTables(
                schema, bases, Lists.transform(request.getRefreshTableIdsList(), TableStores::parseTableId));
        SlotScan scan = new SlotScan(slots, generations, new TableFilter("", table -> true));
        return readPosition(request, log::findEnd)
                .map(planner -> scan.createPlan(planner, false))
                .filter(plan -> isCurrent(plan, request.getLogId()));
    }

    /** Must be called about once a second. Without {@code minimumFreeBytes}, the default applies. */
    public void enforceLimits(OptionalLong minimumFreeBytes) {
        generations.getAdditionPins().enforceLimits(minimumFreeBytes);
        generations.pollOperations();
    }

    /** Releases the added SSTables, and pins no later one. The bases that lack them become invalid. */
    public void releaseAdditions() {
        generations.getAdditionPins().close();
    }

    /**
     * Returns the logged tables for which a cut would not use a base, or an empty message without a log. The request has
     * all of the agent's bases, so the added SSTables that none of them lacks are released.
     */
    public FallbackTables listFallbackTables(CutRequest request) {
        KnownBases bases = registerBases(request);
        return log.getLogId()
                .flatMap(logId -> planSurvey(request, bases, logId))
                .map(this::describeSurvey)
                .orElse(FallbackTables.getDefaultInstance());
    }

    private Optional<BasePlan> planSurvey(CutRequest request, KnownBases bases, String logId) {
        TableFilter filter = new TableFilter(
                logId, table -> table.keyspace.equals(SchemaConstants.AUTH_KEYSPACE_NAME) || log.isSelected(table));
        TableSlots slots = selectSlots(request);
        synchronized (slots) {
            slots.updateSlots(ClusterMetadata.current().schema, bases);
            SlotScan scan = new SlotScan(slots, generations, filter);
            return readPosition(request, log::findEnd)
                    .map(planner -> {
                        if (request.getBaseVersion() != 0 && startSurveyPoll(request, logId)) {
                            scan.pollVerifiedSlots(planner);
                        }
                        return scan.createPlan(planner, true);
                    })
                    .filter(plan -> isCurrent(plan, logId));
        }
    }

    /** Returns whether a survey must poll the verified ones of {@link #sharedSlots}. */
    private boolean startSurveyPoll(CutRequest request, String logId) {
        int slotCount = sharedSlots.listSlots().size();
        boolean isDue = request.getPollsAllTables()
                || !request.getLogId().equals(logId)
                || slotCount < MIN_DEFERRED_SLOT_COUNT
                || System.nanoTime() - polledAtNanos > slotCount * SURVEY_POLL_INTERVAL_PER_SLOT.toNanos();
        if (isDue) {
            polledAtNanos = System.nanoTime();
        }
        return isDue;
    }

    private TableSlots selectSlots(CutRequest request) {
        return request.getBaseVersion() == 0 ? new TableSlots() : sharedSlots;
    }

    /** Reads the position, and then the schema. Returns empty without a log. */
    private Optional<TablePlanner> readPosition(CutRequest request, Supplier<Optional<LogCut>> positionReader) {
        long startNanos = System.nanoTime();
        Optional<LogCut> position = positionReader.get();
        List<Long> pluginInstances = log.listPluginInstances();
        return position.filter(unused -> !pluginInstances.isEmpty())
                .map(cut -> new TablePlanner(
                        log,
                        generations,
                        entries,
                        new TablePlanner.Position(
                                cut, startNanos, cut.getLogId().equals(request.getLogId()), pluginInstances)));
    }

    /** Returns whether {@code plan} is for the log {@code logId}, and that has not ended. Otherwise isSelected may have answered for another. */
    private boolean isCurrent(BasePlan plan, String logId) {
        return plan.cut().getLogId().equals(logId) && log.getLogId().equals(Optional.of(logId));
    }

    private FallbackTables describeSurvey(BasePlan plan) {
        FallbackTables.Builder result = FallbackTables.newBuilder()
                .setEnd(plan.cut())
                .setExaminedTableCount(
                        plan.fallbacks().size() + plan.reusedTables().size())
                .addAllSummaries(plan.summarizeFallbacks())
                .addAllAbsentTableIds(Lists.transform(plan.absentBaseIds(), SchemaConverter::convertId));
        plan.fallbacks()
                .forEach(fallback -> result.addTablesBuilder()
                        .setTableId(SchemaConverter.convertId(fallback.table().id))
                        .setCause(fallback.cause()));
        for (BasePlan.ReusedTable reused : plan.reusedTables()) {
            if (!reused.addedSstables().isEmpty()) {
                result.addExtendedTableIds(SchemaConverter.convertId(reused.table().id));
            }
            Duration age = Duration.ofNanos(
                    plan.cut().getMonotonicNanos() - reused.base().getPinnedAtNanos());
            if (BaseRules.isExpiring(reused.table(), reused.base(), age, log.findCrashNanos())) {
                result.addExpiringTableIds(SchemaConverter.convertId(reused.table().id));
            }
        }
        return result.build();
    }

    @Override
    public void close() {
        generations.close();
    }
}
