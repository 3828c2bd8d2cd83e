package io.schemafence.agent.base;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.agent.upload.BaseEntries;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.KnownBase;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What the node has stored of each table. Immutable. It is only a candidate for a cut, which has the plugin check each
 * generation, and checks each object against its own pins and listing. So an outdated state is safe.
 *
 * @param logId the log to which the bases refer
 * @param bases the bases of {@code tables}, which each cut reads several times
 */
record SavedState(String logId, ImmutableMap<TableId, SavedTable> tables, ImmutableMap<TableId, TableBase> bases) {
    static final SavedState EMPTY = new SavedState("", Map.of());

    SavedState(String logId, Map<TableId, SavedTable> tables) {
        this(logId, ImmutableMap.copyOf(tables), collectBases(tables));
    }

    private static ImmutableMap<TableId, TableBase> collectBases(Map<TableId, SavedTable> tables) {
        ImmutableMap.Builder<TableId, TableBase> bases = ImmutableMap.builderWithExpectedSize(tables.size());
        tables.forEach((tableId, table) -> table.findBase().ifPresent(base -> bases.put(tableId, base)));
        return bases.buildOrThrow();
    }

    SavedTable getTable(TableId tableId) {
        return tables.getOrDefault(tableId, SavedTable.EMPTY);
    }

    Map<TableId, TableBase> listBases() {
        return bases;
    }

    Map<TableId, LogPosition> listReplayPositions() {
        return Maps.transformValues(bases, base -> new LogPosition(base.getReplayFrom()));
    }

    List<StoredEntry> listEntries() {
        return tables.values().stream().flatMap(SavedTable::streamEntries).toList();
    }

    /** Returns this state's entries for an upload. The entries of {@code result} replace those of kind {@code TABLE_BASE}. */
    BaseEntries createBaseEntries(CutResult result) {
        Set<TableId> createdIds = Set.copyOf(
                Lists.transform(result.getBaseEntriesList(), entry -> TableId.fromBytes(entry.getTableId())));
        return new BaseEntries(discardBases(createdIds::contains).listEntries(), result.getBaseEntriesList());
    }

    CutRequest createCutRequest() {
        CutRequest.Builder request = CutRequest.newBuilder().setLogId(logId);
        listBases()
                .forEach((tableId, base) -> request.addKnownBases(
                        KnownBase.newBuilder().setTableId(tableId.toBytes()).setBase(base)));
        return request.build();
    }

    /** Returns this state for the log {@code currentLogId}, in which the bases of another log are invalid. */
    SavedState switchLog(String currentLogId) {
        return logId.equals(currentLogId)
                ? this
                : new SavedState(currentLogId, Maps.transformValues(tables, SavedTable::discardBase));
    }

    SavedState retainTables(Predicate<TableId> filter) {
        return Iterables.all(tables.keySet(), filter::test)
                ? this
                : new SavedState(
                        logId,
                        ImmutableMap.copyOf(Maps.filterKeys(tables, filter::test)),
                        ImmutableMap.copyOf(Maps.filterKeys(bases, filter::test)));
    }

    SavedState discardBases(Predicate<TableId> filter) {
        List<TableId> discardedIds = bases.keySet().stream().filter(filter).toList();
        if (discardedIds.isEmpty()) {
            return this;
        }
        Map<TableId, SavedTable> changed = new LinkedHashMap<>(tables);
        discardedIds.forEach(tableId -> changed.put(tableId, getTable(tableId).discardBase()));
        return new SavedState(logId, changed);
    }

    /** Discards each base that needs a pack outside {@code objects}, or a record at or before {@code logStart}. */
    SavedState discardUnusableBases(UsableObjects objects, LogPosition logStart) {
        return discardBases(tableId -> getTable(tableId)
                .findBase()
                .filter(base -> base.getReplayFrom() < logStart.value()
                        || !Iterables.all(getTable(tableId).dataEntries(), objects::containsPacks))
                .isPresent());
    }

    /** Discards each entry that needs a pack outside {@code objects}, and its table's base. */
    SavedState discardUnusableEntries(UsableObjects objects) {
        return new SavedState(
                logId,
                ImmutableMap.copyOf(Maps.transformValues(
                        tables,
                        table -> Iterables.all(table.dataEntries(), objects::containsPacks)
                                ? table
                                : new SavedTable(
                                        table.dataEntries().stream()
                                                .filter(objects::containsPacks)
                                                .toList(),
                                        Optional.empty()))));
    }

    /**
     * Returns this state with the tables of an upload: those that {@code snapshot} has, and those whose entries it reused.
     * A table with a corrupt file gets no base, and neither does any table of a node that was not ready.
     */
    SavedState addUpload(PinnedSnapshot snapshot, UploadResult upload) {
        Map<TableId, SavedTable> uploaded = SavedTable.groupEntries(upload.entries());
        // Cassandra assigns consecutive table IDs, whose hash codes as ByteString collide.
        Set<TableId> reusedIds =
                new HashSet<>(Lists.transform(snapshot.getCutResult().getReusedTableIdsList(), TableId::fromBytes));
        Set<ByteString> corruptIds =
                upload.corruptSstables().stream().map(TableFinding::getTableId).collect(Collectors.toSet());
        for (ByteString id : snapshot.getTableIdsList()) {
            TableId tableId = TableId.fromBytes(id);
            SavedTable table = uploaded.getOrDefault(tableId, SavedTable.EMPTY);
            boolean isComplete = (reusedIds.contains(tableId) || snapshot.getReady()) && !corruptIds.contains(id);
            uploaded.put(tableId, isComplete ? table : table.discardBase());
        }
        tables.forEach(uploaded::putIfAbsent);
        return new SavedState(logId, uploaded);
    }

    /**
     * Applies the change from {@code before} to {@code after}, which are of one log, to this later state. A table is
     * replaced only as a whole.
     */
    SavedState mergeChange(SavedState before, SavedState after) {
        Map<TableId, SavedTable> merged = new HashMap<>(tables);
        SavedState expected = before.switchLog(logId);
        SavedState changed = after.switchLog(logId);
        for (TableId tableId : Sets.union(before.tables.keySet(), after.tables.keySet())) {
            SavedTable table = changed.getTable(tableId);
            if (isApplicable(expected.getTable(tableId), table, getTable(tableId))) {
                merged.put(tableId, table);
            }
        }
        merged.values().removeIf(SavedTable.EMPTY::equals);
        return new SavedState(logId, merged);
    }

    /** Of concurrent changes, new content takes precedence over moved entries, and a newer base over other new content. */
    private static boolean isApplicable(SavedTable before, SavedTable after, SavedTable current) {
        return current.equals(before)
                || (!after.hasSameContent(before) && (current.hasSameContent(before) || after.isNewerThan(current)));
    }
}
