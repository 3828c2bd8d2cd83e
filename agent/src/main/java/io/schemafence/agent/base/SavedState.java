package io.schemafence.agent.base;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.EntrySet;
import io.schemafence.agent.reuse.StoredEntry;
import io.schemafence.agent.reuse.UsableObjects;
import io.schemafence.agent.upload.BaseEntries;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.log.CutResult;
import io.schemafence.protocol.log.KnownBase;
import io.schemafence.protocol.log.LogPosition;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.util.AbstractMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the node has stored of each table. Immutable. It is only a candidate for a cut, which has the plugin check each
 * generation, and checks each object against its own pins and the audit. So an outdated state is safe. Unless noted, an
 * operation costs a step for each segment and for each entry that it changes.
 *
 * @param logId the log to which the bases refer
 * @param entries of each table, those of one snapshot. A later snapshot can reuse them even if they are no base
 */
record SavedState(String logId, EntrySet entries) {
    static final SavedState EMPTY = new SavedState("", EntrySet.EMPTY);

    /** The first call for a state costs a step for each entry. */
    long getTableSize(TableId tableId) {
        return entries.getTableSize(tableId);
    }

    private SavedTable getTable(TableId tableId) {
        return new SavedTable(entries.streamEntries(tableId).collect(Collectors.toSet()));
    }

    Optional<TableBase> findBase(TableId tableId) {
        return entries.findBase(tableId);
    }

    int countBases() {
        return entries.countBases();
    }

    /** Returns a view. Only an iteration costs a step for each table. */
    Map<TableId, TableBase> listBases() {
        return new BaseMap(entries);
    }

    /** Returns a view, like {@link #listBases}. */
    Map<TableId, LogPosition> listReplayPositions() {
        return Maps.transformValues(listBases(), base -> new LogPosition(base.getReplayFrom()));
    }

    Optional<LogPosition> findEarliestReplayPosition() {
        return entries.findEarliestReplayBase().map(base -> new LogPosition(base.getReplayFrom()));
    }

    /** Returns the base that was pinned first. */
    Optional<TableBase> findOldestBase() {
        return entries.findOldestBase();
    }

    /** Returns the tables that have entries and no base. It costs a step for each table whose entries are in several segments. */
    Set<TableId> listTablesWithoutBase() {
        return entries.listTablesWithoutBase();
    }

    /** Costs a step for each entry. */
    List<Long> listNameHashes() {
        return entries.streamEntries()
                .map(entry -> entry.getSummary().nameHash())
                .toList();
    }

    /** Returns the tables whose entries differ from those in {@code other}, if only in their segments. */
    Set<TableId> listChangedTables(SavedState other) {
        return entries.listChangedTables(other.entries);
    }

    /** Returns this state's entries for an upload. The entries of {@code result} replace those of kind {@code TABLE_BASE}. */
    BaseEntries createBaseEntries(CutResult result) {
        return new BaseEntries(
                entries.removeBases(parseTableIds(Lists.transform(result.getBaseEntriesList(), DataEntry::getTableId))),
                result.getBaseEntriesList());
    }

    /** Returns the tables whose bases a snapshot uses, to which this state was offered. */
    SavedState selectReusedTables(CutResult result) {
        SavedState reused = result.getReusedTableCount() == 0
                ? new SavedState(logId, EntrySet.EMPTY)
                : removeTables(parseTableIds(result.getUnusedBaseTableIdsList()))
                        .selectTablesWithBase();
        checkState(
                reused.countBases() == result.getReusedTableCount(),
                "the plugin has reused %s bases, but %s of the offered ones remain",
                result.getReusedTableCount(),
                reused.countBases());
        return reused;
    }

    /** Returns a request that lists every base, and registers no version. */
    CutRequest createCutRequest() {
        CutRequest.Builder request = CutRequest.newBuilder().setLogId(logId);
        listBases()
                .forEach((tableId, base) -> request.addKnownBases(
                        KnownBase.newBuilder().setTableId(tableId.toBytes()).setBase(base)));
        return request.build();
    }

    /** Returns this state for the log {@code currentLogId}, in which the bases of another log are invalid. */
    SavedState switchLog(String currentLogId) {
        return logId.equals(currentLogId) ? this : new SavedState(currentLogId, discardAllBases().entries);
    }

    SavedState selectTables(Set<TableId> tableIds) {
        return new SavedState(logId, entries.selectTables(tableIds));
    }

    SavedState removeTables(Set<TableId> tableIds) {
        return new SavedState(logId, entries.removeTables(tableIds));
    }

    /** Removes the tables that have no base. */
    private SavedState selectTablesWithBase() {
        return removeTables(listTablesWithoutBase());
    }

    SavedState discardBases(Set<TableId> tableIds) {
        return new SavedState(logId, entries.removeBases(tableIds));
    }

    SavedState discardAllBases() {
        return discardBases(Set.copyOf(listBases().keySet()));
    }

    /** Discards each base that needs a pack outside {@code objects}, or a record at or before {@code logStart}. */
    SavedState discardUnusableBases(UsableObjects objects, LogPosition logStart) {
        Set<TableId> unusableIds =
                new HashSet<>(objects.selectUnusableEntries(entries).listTableIds());
        if (findEarliestReplayPosition()
                .filter(position -> position.value() < logStart.value())
                .isPresent()) {
            unusableIds.addAll(Maps.filterValues(listBases(), base -> base.getReplayFrom() < logStart.value())
                    .keySet());
        }
        return discardBases(unusableIds);
    }

    /** Discards each entry that needs a pack outside {@code objects}, and its table's base. */
    SavedState discardUnusableEntries(UsableObjects objects) {
        EntrySet unusable = objects.selectUnusableEntries(entries);
        return new SavedState(logId, entries.subtract(unusable)).discardBases(unusable.listTableIds());
    }

    /**
     * Returns this state with the tables of an upload: those that {@code snapshot} has, and those whose entries it reused.
     * A table with a corrupt file gets no base, and neither does any table of a node that was not ready.
     */
    SavedState addUpload(PinnedSnapshot snapshot, UploadResult upload) {
        Set<TableId> snapshotIds = parseTableIds(snapshot.getTableIdsList());
        Set<TableId> incompleteIds = parseTableIds(Lists.transform(upload.corruptSstables(), TableFinding::getTableId));
        if (!snapshot.getReady()) {
            incompleteIds.addAll(Sets.difference(
                    snapshotIds, parseTableIds(snapshot.getCutResult().getReusedTableIdsList())));
        }
        EntrySet others = entries.subtract(upload.entries());
        Set<TableId> replacedIds = Set.copyOf(Sets.filter(
                others.listTableIds(),
                tableId -> snapshotIds.contains(tableId) || upload.entries().containsTable(tableId)));
        return new SavedState(
                logId, upload.entries().removeBases(incompleteIds).unite(others.removeTables(replacedIds)));
    }

    /**
     * Applies the change from {@code before} to {@code after}, which are of one log, to this later state. A table is
     * replaced only as a whole.
     */
    SavedState mergeChange(SavedState before, SavedState after) {
        SavedState expected = before.switchLog(logId);
        SavedState changed = after.switchLog(logId);
        Set<TableId> concurrentIds = listChangedTables(expected);
        Set<TableId> appliedIds = Set.copyOf(Sets.filter(
                changed.listChangedTables(expected),
                tableId -> !concurrentIds.contains(tableId)
                        || isApplicable(expected.getTable(tableId), changed.getTable(tableId), getTable(tableId))));
        return new SavedState(logId, entries.removeTables(appliedIds).unite(changed.entries.selectTables(appliedIds)));
    }

    /** Of concurrent changes, new content takes precedence over moved entries, and a newer base over other new content. */
    private static boolean isApplicable(SavedTable before, SavedTable after, SavedTable current) {
        return !after.hasSameContent(before) && (current.hasSameContent(before) || after.isNewerThan(current));
    }

    /** Cassandra assigns consecutive table IDs, whose hash codes as ByteString collide. */
    private static Set<TableId> parseTableIds(List<ByteString> ids) {
        return new HashSet<>(Lists.transform(ids, TableId::fromBytes));
    }

    private static final class BaseMap extends AbstractMap<TableId, TableBase> {
        private final EntrySet entries;

        BaseMap(EntrySet entries) {
            this.entries = entries;
        }

        @Override
        public @Nullable TableBase get(@Nullable Object key) {
            return key instanceof TableId tableId ? entries.findBase(tableId).orElse(null) : null;
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return get(key) != null;
        }

        @Override
        public int size() {
            return entries.countBases();
        }

        @Override
        public Set<Map.Entry<TableId, TableBase>> entrySet() {
            return entries.streamBases()
                    .collect(ImmutableMap.toImmutableMap(
                            StoredEntry::getTableId, entry -> entry.findBase().orElseThrow()))
                    .entrySet();
        }
    }
}
