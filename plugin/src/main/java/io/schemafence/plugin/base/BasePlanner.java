package io.schemafence.plugin.base;

import com.google.common.base.Suppliers;
import com.google.common.collect.Collections2;
import io.schemafence.plugin.log.MutationLog;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackTables;
import io.schemafence.protocol.log.KnownBase;
import io.schemafence.protocol.log.TablePurge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Compares the agent's bases with the node's tables. It waits for no operation of Cassandra. Thread-safe. */
public final class BasePlanner implements AutoCloseable {
    private final MutationLog log;
    private final TableGenerations generations;

    public BasePlanner(MutationLog log, OrphanedIndexFiles indexFiles) {
        this.log = log;
        generations = new TableGenerations(log, indexFiles);
    }

    public TableGenerations getGenerations() {
        return generations;
    }

    public boolean isLogged(TableMetadata table) {
        return log.isSelected(table);
    }

    /** Plans a cut or a renewal of {@code tables}. Returns empty unless the node's log is that of {@code request}. */
    public Optional<BasePlan> planSnapshot(CutRequest request, List<TableMetadata> tables) {
        return createPlan(
                        request,
                        tables,
                        request.getRefreshTableIdsCount() == 0 ? log::cutLog : log::findEnd,
                        (additions, baseCount) -> {})
                .filter(plan -> plan.cut().getLogId().equals(request.getLogId()));
    }

    /** Must be called about once a second. Without {@code minimumFreeBytes}, the default applies. */
    public void enforceLimits(OptionalLong minimumFreeBytes) {
        generations.getAdditionPins().enforceLimits(minimumFreeBytes);
    }

    /** Releases the added SSTables, and pins no later one. The bases that lack them become invalid. */
    public void releaseAdditions() {
        generations.getAdditionPins().close();
    }

    /**
     * Returns those of {@code tables} for which a cut would not use a base, or an empty message without a log. The request has
     * all of the agent's bases, so the added SSTables that none of them lacks are released.
     */
    public FallbackTables listFallbackTables(CutRequest request, List<TableMetadata> tables) {
        FallbackTables.Builder result = FallbackTables.newBuilder();
        createPlan(request, tables, log::findEnd, AddedSstables::recordStoredBase)
                .ifPresent(plan -> {
                    Map<TableId, TableBase> absentBases = indexBases(request);
                    tables.forEach(table -> absentBases.remove(new TableId(table.id.asUUID())));
                    result.setEnd(plan.cut())
                            .addAllSummaries(plan.summarizeFallbacks())
                            .addAllAbsentTableIds(Collections2.transform(absentBases.keySet(), TableId::toBytes));
                    plan.fallbacks()
                            .forEach(fallback -> result.addTablesBuilder()
                                    .setTableId(SchemaConverter.convertId(fallback.table().id))
                                    .setCause(fallback.cause()));
                    plan.reusedTables().forEach(reused -> describeDueWork(reused, plan.cut(), result));
                });
        return result.build();
    }

    /**
     * Reads the generations, the position, the schema, the streams, and the generations again. The order matters:
     *
     * <ul>
     *   <li>A new base's generation precedes its position, or the log after it could hold rows that were truncated.
     *   <li>The schema follows the position, so it has the columns of every record.
     *   <li>A known base is compared after the schema was read, so it is invalid if it lacks an import of a restore whose
     *       mark is gone, or the writes of a period of ineligibility that has ended.
     * </ul>
     */
    private Optional<BasePlan> createPlan(
            CutRequest request,
            List<TableMetadata> tables,
            Supplier<Optional<LogCut>> positionReader,
            BiConsumer<AddedSstables, Optional<Long>> baseCountListener) {
        Map<TableId, TableBase> knownBases = indexBases(request);
        List<Optional<Generation>> earlierGenerations =
                tables.stream().map(generations::readGeneration).toList();
        long startNanos = System.nanoTime();
        LogCut cut = positionReader.get().orElse(null);
        List<Long> pluginInstances = log.listPluginInstances();
        if (cut == null || pluginInstances.isEmpty()) {
            return Optional.empty();
        }
        DistributedSchema schema = ClusterMetadata.current().schema;
        var streamedIds = Suppliers.memoize(IncomingStreams::listTableIds);
        List<BasePlan.ReusedTable> reusedTables = new ArrayList<>();
        List<BasePlan.Fallback> fallbacks = new ArrayList<>();
        for (int index = 0; index < tables.size(); index++) {
            TableMetadata table = schema.getTableMetadata(tables.get(index).id);
            Optional<Generation> generation = earlierGenerations.get(index);
            // Before the generation is compared, because the next one forgets the purges.
            TableMetadata requested = tables.get(index);
            Optional<TablePurge> purge = Optional.ofNullable(knownBases.get(new TableId(requested.id.asUUID())))
                    .flatMap(base -> generations.findPurge(
                            requested,
                            Duration.ofNanos(cut.getMonotonicNanos() - base.getPinnedAtNanos()),
                            startNanos));
            if (table == null || generation.isEmpty() || !generation.equals(generations.readGeneration(table))) {
                fallbacks.add(new BasePlan.Fallback(
                        tables.get(index), FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED, Optional.empty()));
                continue;
            }
            AddedSstables additions = generation.get().getAdditions();
            long initialValue = generation.get().computeValue(cut.getLogId());
            Optional<TableBase> knownBase = Optional.ofNullable(knownBases.get(new TableId(table.id.asUUID())))
                    .filter(base -> !cut.getLogId().equals(request.getLogId())
                            || pluginInstances.contains(base.getPluginInstance()));
            Optional<Long> baseCount = knownBase.map(base -> base.getGeneration() - initialValue);
            baseCountListener.accept(additions, baseCount);
            KeyspaceMetadata keyspace = schema.getKeyspaceMetadata(table.keyspace);
            Optional<FallbackCause> ineligibility = BaseRules.findIneligibility(keyspace, table)
                    .or(() -> log.isSelected(table)
                            ? generation
                                    .get()
                                    .findIneligibility(() -> streamedIds.get().contains(table.id))
                            : Optional.of(FallbackCause.FALLBACK_CAUSE_NOT_SELECTED));
            if (ineligibility.isPresent()) {
                fallbacks.add(new BasePlan.Fallback(table, ineligibility.get(), Optional.empty()));
                continue;
            }
            TableBase newBase = TableBase.newBuilder()
                    .setGeneration(initialValue)
                    .setReplayFrom(cut.getPosition())
                    .setPinnedAtNanos(cut.getMonotonicNanos())
                    .setDictionaryId(readDictionaryId(table))
                    .setPluginInstance(pluginInstances.get(0))
                    .build();
            Optional<AddedSstables.Extension> extension = baseCount.flatMap(additions::findExtension);
            findInvalidity(table, knownBase, newBase, cut.getLogId().equals(request.getLogId()), extension.isPresent())
                    .ifPresentOrElse(
                            cause -> fallbacks.add(
                                    new BasePlan.Fallback(table, cause, Optional.of(new NewBase(additions, newBase)))),
                            () -> reusedTables.add(extendBase(
                                    keyspace,
                                    table,
                                    knownBase.orElseThrow(),
                                    extension.orElseThrow(),
                                    newBase.getPluginInstance(),
                                    purge)));
        }
        // Otherwise isSelected may have answered for another log.
        return log.getLogId().filter(cut.getLogId()::equals).map(unused -> new BasePlan(cut, reusedTables, fallbacks));
    }

    private static void describeDueWork(BasePlan.ReusedTable reused, LogCut cut, FallbackTables.Builder result) {
        if (!reused.addedSstables().isEmpty()) {
            result.addExtendedTableIds(SchemaConverter.convertId(reused.table().id));
        }
        Duration age = Duration.ofNanos(cut.getMonotonicNanos() - reused.base().getPinnedAtNanos());
        if (BaseRules.isExpiring(reused.table(), age)) {
            result.addExpiringTableIds(SchemaConverter.convertId(reused.table().id));
        }
    }

    private static BasePlan.ReusedTable extendBase(
            KeyspaceMetadata keyspace,
            TableMetadata table,
            TableBase base,
            AddedSstables.Extension extension,
            long pluginInstance,
            Optional<TablePurge> purge) {
        return new BasePlan.ReusedTable(
                keyspace,
                table,
                base.toBuilder()
                        .setPluginInstance(extension.additionCount() == 0 ? base.getPluginInstance() : pluginInstance)
                        .setGeneration(base.getGeneration() + extension.additionCount())
                        .setAddedSstableCount(base.getAddedSstableCount()
                                + extension.sstables().size())
                        .build(),
                extension.sstables(),
                purge);
    }

    private static Optional<FallbackCause> findInvalidity(
            TableMetadata table,
            Optional<TableBase> knownBase,
            TableBase newBase,
            boolean isSameLog,
            boolean isExtensible) {
        if (knownBase.isEmpty()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_NO_BASE);
        } else if (!isSameLog || knownBase.get().getReplayFrom() > newBase.getReplayFrom()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_LOG_GAP);
        } else if (!isExtensible || newBase.getDictionaryId() > knownBase.get().getDictionaryId()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED);
        } else if (BaseRules.isExpired(
                table,
                Duration.ofNanos(newBase.getPinnedAtNanos() - knownBase.get().getPinnedAtNanos()))) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_GC_GRACE);
        }
        return Optional.empty();
    }

    private static long readDictionaryId(TableMetadata table) {
        return Optional.of(table)
                .filter(found -> found.params.compression.isDictionaryCompressionEnabled())
                .map(found -> TableStores.findStore(found.keyspace, found.id))
                .map(store -> store.compressionDictionaryManager().getCurrent())
                .map(dictionary -> dictionary.dictId().id)
                .orElse(0L);
    }

    /** Cassandra assigns consecutive table IDs, whose hash codes as ByteString collide. */
    private static Map<TableId, TableBase> indexBases(CutRequest request) {
        Map<TableId, TableBase> bases = new HashMap<>();
        for (KnownBase known : request.getKnownBasesList()) {
            bases.put(TableId.fromBytes(known.getTableId()), known.getBase());
        }
        return bases;
    }

    @Override
    public void close() {
        generations.close();
    }
}
