package io.schemafence.plugin.base;

import io.schemafence.plugin.log.MutationLog;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.TablePurge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Compares tables with their bases at one position of the log, and collects the plan. Not thread-safe. */
final class TablePlanner {
    private final MutationLog log;
    private final TableGenerations generations;
    private final BaseEntries entries;
    private final Position position;
    private final LogCut cut;
    private final ClusterMetadata metadata = ClusterMetadata.current();
    private final DistributedSchema schema = metadata.schema;
    private final boolean hasUnloggedMemtable = MemtableConfigurations.hasUnloggedMemtable();
    private final List<BasePlan.ReusedTable> reusedTables = new ArrayList<>();
    private final List<BasePlan.Fallback> fallbacks = new ArrayList<>();

    /**
     * @param startNanos the value of {@link System#nanoTime} just before {@code cut} was read
     * @param isSameLog whether the known bases refer to the log of {@code cut}
     */
    record Position(LogCut cut, long startNanos, boolean isSameLog, List<Long> pluginInstances) {}

    /** Reads the schema, so it must be called after {@code position} was read. */
    TablePlanner(MutationLog log, TableGenerations generations, BaseEntries entries, Position position) {
        this.log = log;
        this.generations = generations;
        this.entries = entries;
        this.position = position;
        cut = position.cut();
    }

    DistributedSchema getSchema() {
        return schema;
    }

    /** Returns whether all that {@code evidence} states of the node and its log holds. It reads nothing of the table. */
    boolean isApplicable(ReuseEvidence evidence) {
        return position.isSameLog() && !hasUnloggedMemtable && evidence.logId().equals(cut.getLogId());
    }

    /** Returns whether {@link #planTable} would return equal evidence, given the same definition and base. Allocates nothing. */
    boolean confirmsEvidence(TableMetadata table, ReuseEvidence evidence) {
        return isApplicable(evidence)
                && cut.getMonotonicNanos() - evidence.expiringAtNanos() < 0
                && generations.isUnchanged(
                        table, evidence, position.startNanos() - (cut.getMonotonicNanos() - evidence.pinnedAtNanos()));
    }

    /**
     * Returns evidence if the table's stored entries and the log describe it completely. Otherwise adds it to the plan.
     *
     * @param generation was read before the position
     * @param releasesAdditions whether {@code offeredBase} is the only stored base, so that no other needs added SSTables
     */
    Optional<ReuseEvidence> planTable(
            TableMetadata requested,
            Optional<Generation> generation,
            Optional<TableBase> offeredBase,
            boolean releasesAdditions) {
        TableMetadata table = schema.getTableMetadata(requested.id);
        // Before the generation is compared, because the next one forgets the purges.
        Optional<TablePurge> purge = offeredBase.flatMap(
                base -> generations.findPurge(requested, computeAge(base), position.startNanos(), metadata.epoch));
        if (table == null || generation.isEmpty() || !generation.equals(generations.readGeneration(table))) {
            return addFallback(requested, FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED, Optional.empty());
        }
        AddedSstables additions = generation.get().getAdditions();
        long initialValue = generation.get().computeValue(cut.getLogId());
        Optional<TableBase> knownBase = offeredBase.filter(
                base -> !position.isSameLog() || position.pluginInstances().contains(base.getPluginInstance()));
        Optional<Long> baseCount = knownBase.flatMap(base -> generation
                .get()
                .countAdditions(
                        base.getGeneration() - initialValue,
                        base.getPluginInstance() == position.pluginInstances().get(0)));
        if (releasesAdditions) {
            additions.recordStoredBase(baseCount);
        }
        KeyspaceMetadata keyspace = schema.getKeyspaceMetadata(table.keyspace);
        Optional<FallbackCause> ineligibility = findIneligibility(keyspace, table, generation.get());
        if (ineligibility.isPresent()) {
            return addFallback(table, ineligibility.get(), Optional.empty());
        }
        TableBase newBase = TableBase.newBuilder()
                .setGeneration(initialValue)
                .setReplayFrom(cut.getPosition())
                .setPinnedAtNanos(cut.getMonotonicNanos())
                .setDictionaryId(readDictionaryId(table))
                .setPluginInstance(position.pluginInstances().get(0))
                .build();
        Optional<AddedSstables.Extension> extension = baseCount.flatMap(additions::findExtension);
        Optional<FallbackCause> invalidity = findInvalidity(knownBase, newBase, extension.isPresent())
                .or(() -> knownBase.flatMap(base -> findCrashExpiry(table, base)))
                .or(() -> anticipatePurgeCheck(purge));
        if (invalidity.isPresent()) {
            return addFallback(
                    table, invalidity.get(), Optional.of(new NewBase(additions, newBase, table.isCounter())));
        }
        BasePlan.ReusedTable reused = new BasePlan.ReusedTable(
                keyspace,
                table,
                extendBase(knownBase.orElseThrow(), initialValue + baseCount.orElseThrow(), extension.orElseThrow()),
                extension.orElseThrow().sstables(),
                purge);
        Optional<ReuseEvidence> evidence = isUnchanged(reused, additions)
                ? generations.collectEvidence(cut.getLogId(), table, generation.get(), baseCount.get(), reused.base())
                : Optional.empty();
        if (evidence.isEmpty()) {
            reusedTables.add(reused);
        }
        return evidence;
    }

    BasePlan createPlan(int unchangedCount, List<TableId> absentBaseIds) {
        return new BasePlan(cut, schema, unchangedCount, reusedTables, fallbacks, absentBaseIds);
    }

    private Optional<ReuseEvidence> addFallback(TableMetadata table, FallbackCause cause, Optional<NewBase> newBase) {
        fallbacks.add(new BasePlan.Fallback(table, cause, newBase));
        return Optional.empty();
    }

    private Optional<FallbackCause> findIneligibility(
            KeyspaceMetadata keyspace, TableMetadata table, Generation generation) {
        return BaseRules.findIneligibility(keyspace, table)
                .or(() -> log.isSelected(table)
                        ? generation.findIneligibility(() -> generations.isReceivingStream(table.id))
                        : Optional.of(FallbackCause.FALLBACK_CAUSE_NOT_SELECTED))
                .or(() -> Optional.of(FallbackCause.FALLBACK_CAUSE_COUNTER)
                        .filter(unused -> generations.mayHaveCounterTombstone(table)));
    }

    /** A new dictionary causes no event, and pinned additions are released only by a survey that examines their table. */
    private boolean isUnchanged(BasePlan.ReusedTable reused, AddedSstables additions) {
        TableMetadata table = reused.table();
        return reused.addedSstables().isEmpty()
                && reused.purge().isEmpty()
                && additions.listPinnedSstables().isEmpty()
                && !table.params.compression.isDictionaryCompressionEnabled()
                && !BaseRules.isExpiring(table, reused.base(), computeAge(reused.base()), log.findCrashNanos())
                && SchemaConverter.findFillingRestoreId(table).isEmpty()
                && entries.hasCurrentHeader(table, reused.base());
    }

    private Duration computeAge(TableBase base) {
        return Duration.ofNanos(cut.getMonotonicNanos() - base.getPinnedAtNanos());
    }

    private TableBase extendBase(TableBase base, long generation, AddedSstables.Extension extension) {
        return extension.additionCount() == 0
                ? base
                : base.toBuilder()
                        .setPluginInstance(position.pluginInstances().get(0))
                        .setGeneration(generation + extension.additionCount())
                        .setAddedSstableCount(base.getAddedSstableCount()
                                + extension.sstables().size())
                        .build();
    }

    /** The manager would ask this node too, and then discard the bases of all nodes that have purged, and repeat their cuts. */
    private Optional<FallbackCause> anticipatePurgeCheck(Optional<TablePurge> purge) {
        return purge.filter(found -> metadata.directory.peerIds().size() > 1 && !generations.isUnaffectedBy(found))
                .map(unused -> FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED);
    }

    private Optional<FallbackCause> findInvalidity(
            Optional<TableBase> knownBase, TableBase newBase, boolean isExtensible) {
        if (knownBase.isEmpty()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_NO_BASE);
        } else if (!position.isSameLog() || knownBase.get().getReplayFrom() > newBase.getReplayFrom()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_LOG_GAP);
        } else if (!isExtensible || newBase.getDictionaryId() > knownBase.get().getDictionaryId()) {
            return Optional.of(FallbackCause.FALLBACK_CAUSE_GENERATION_CHANGED);
        }
        return Optional.empty();
    }

    private Optional<FallbackCause> findCrashExpiry(TableMetadata table, TableBase base) {
        return Optional.of(FallbackCause.FALLBACK_CAUSE_GC_GRACE)
                .filter(cause -> CrashedBases.isExpired(
                        table.params.gcGraceSeconds, base, computeAge(base), log.findCrashNanos()));
    }

    private static long readDictionaryId(TableMetadata table) {
        return Optional.of(table)
                .filter(found -> found.params.compression.isDictionaryCompressionEnabled())
                .map(found -> TableStores.findStore(found.keyspace, found.id))
                .map(store -> store.compressionDictionaryManager().getCurrent())
                .map(dictionary -> dictionary.dictId().id)
                .orElse(0L);
    }
}
