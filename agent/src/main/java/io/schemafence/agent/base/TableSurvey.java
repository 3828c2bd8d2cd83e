package io.schemafence.agent.base;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackTables;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A {@code state}, and the plugin's answer on the tables for which a cut would not use it. */
record TableSurvey(SavedState state, FallbackTables fallbacks) {
    /** Returns empty unless the node's log is the one that is being stored. */
    static Optional<TableSurvey> read(StoredBases.Lease lease, SnapshotClient snapshots) {
        SavedState state = lease.getState();
        return lease.findRuns()
                .flatMap(runs -> snapshots.listFallbackTables(state.createCutRequest()))
                .filter(fallbacks -> fallbacks.getEnd().getLogId().equals(state.logId()))
                .map(fallbacks -> new TableSurvey(state, fallbacks));
    }

    Map<TableId, TableBase> listValidBases() {
        Map<TableId, TableBase> bases = new HashMap<>(state.listBases());
        listTables(cause -> true).forEach(bases::remove);
        fallbacks.getAbsentTableIdsList().forEach(id -> bases.remove(TableId.fromBytes(id)));
        return bases;
    }

    /** Returns the state without its invalid and expired bases, and without the tables that are dropped or not selected. */
    SavedState pruneState(Duration maxAge) {
        Map<TableId, TableBase> valid = listValidBases();
        Set<TableId> fallbackIds = Set.copyOf(listTables(cause -> cause != FallbackCause.FALLBACK_CAUSE_NOT_SELECTED));
        return state.selectTables(Sets.union(valid.keySet(), fallbackIds).immutableCopy())
                .discardBases(Set.copyOf(Maps.filterKeys(
                                state.listBases(),
                                tableId -> !valid.containsKey(tableId)
                                        || RefreshPolicy.isExpired(valid.get(tableId), getNanos(), maxAge))
                        .keySet()));
    }

    List<TableId> listTablesWithoutBase() {
        return listTables(RefreshPolicy::isEligible);
    }

    /** Returns the tables whose valid base is due for renewal, oldest first. */
    List<TableId> listDueTables(Map<TableId, Long> logBytes, Duration maxAge) {
        Map<TableId, TableBase> bases = listValidBases();
        Set<TableId> fragmentedIds = RefreshPolicy.selectFragmentedTables(
                bases, tableId -> state.getTable(tableId).getSize());
        return bases.entrySet().stream()
                .filter(base -> fragmentedIds.contains(base.getKey())
                        || RefreshPolicy.isOld(base.getKey(), base.getValue(), getNanos(), maxAge)
                        || RefreshPolicy.isLogLarge(
                                logBytes.getOrDefault(base.getKey(), 0L),
                                state.getTable(base.getKey()).getSize()))
                .sorted(Comparator.comparingLong(base -> base.getValue().getReplayFrom()))
                .map(Map.Entry::getKey)
                .toList();
    }

    List<TableId> listExpiringTables() {
        return Lists.transform(fallbacks.getExpiringTableIdsList(), TableId::fromBytes);
    }

    /** Returns the tables whose valid bases lack SSTables that a stream or an import has added. */
    List<TableId> listExtendedTables() {
        return Lists.transform(fallbacks.getExtendedTableIdsList(), TableId::fromBytes);
    }

    /** Returns the tables that the log selects, and that can have no base. */
    List<TableId> listIneligibleTables() {
        return listTables(
                cause -> !RefreshPolicy.isEligible(cause) && cause != FallbackCause.FALLBACK_CAUSE_NOT_SELECTED);
    }

    private List<TableId> listTables(Predicate<FallbackCause> filter) {
        return fallbacks.getTablesList().stream()
                .filter(table -> filter.test(table.getCause()))
                .map(table -> TableId.fromBytes(table.getTableId()))
                .toList();
    }

    private long getNanos() {
        return fallbacks.getEnd().getMonotonicNanos();
    }
}
