package io.schemafence.agent.base;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackTables;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A {@code state}, and the plugin's answer on the tables for which a cut would not use it. */
record TableSurvey(SavedState state, FallbackTables fallbacks) {
    static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL_PER_TABLE = Duration.ofMillis(1);

    /** Returns empty unless the node's log is the one that is being stored. See {@code CutRequest.polls_all_tables}. */
    static Optional<TableSurvey> read(StoredBases.Lease lease, BaseContext context, boolean pollsAllTables) {
        SavedState state = lease.getState();
        return lease.findRuns()
                .flatMap(runs -> context.registry()
                        .callWithBases(
                                state,
                                request -> context.snapshots()
                                        .listFallbackTables(request.setPollsAllTables(pollsAllTables)
                                                .build())))
                .filter(fallbacks -> fallbacks.getEnd().getLogId().equals(state.logId()))
                .map(fallbacks -> new TableSurvey(state, fallbacks));
    }

    /** Returns the time between the surveys of a task. Only a missing base is urgent, and a renewal considers every base. */
    Duration computePollInterval(RefreshKind kind) {
        int tableCount = kind == RefreshKind.MISSING_BASES
                ? fallbacks.getExaminedTableCount()
                : Math.max(fallbacks.getExaminedTableCount(), state.countBases());
        return MIN_POLL_INTERVAL.plus(POLL_INTERVAL_PER_TABLE.multipliedBy(tableCount));
    }

    int countValidBases() {
        return selectValidBases().countBases();
    }

    /** Costs a step for each base. */
    private Map<TableId, TableBase> listValidBases() {
        return ImmutableMap.copyOf(selectValidBases().listBases().entrySet());
    }

    private SavedState selectValidBases() {
        Set<TableId> invalidIds = new HashSet<>(listFallbackTables());
        fallbacks.getAbsentTableIdsList().forEach(id -> invalidIds.add(TableId.fromBytes(id)));
        return state.discardBases(invalidIds);
    }

    /** Returns the state without its invalid and expired bases, and without the tables that are dropped or not selected. */
    SavedState pruneState(Duration maxAge) {
        SavedState valid = selectValidBases();
        Set<TableId> fallbackIds = Set.copyOf(listTables(cause -> cause != FallbackCause.FALLBACK_CAUSE_NOT_SELECTED));
        SavedState pruned = valid.removeTables(
                Sets.difference(valid.listTablesWithoutBase(), fallbackIds).immutableCopy());
        Predicate<TableBase> isExpired = base -> RefreshPolicy.isExpired(base, getNanos(), maxAge);
        return pruned.findOldestBase().filter(isExpired).isEmpty()
                ? pruned
                : pruned.discardBases(Set.copyOf(
                        Maps.filterValues(pruned.listBases(), isExpired::test).keySet()));
    }

    List<TableId> listFallbackTables() {
        return listTables(cause -> true);
    }

    List<TableId> listTablesWithoutBase() {
        return listTables(RefreshPolicy::isEligible);
    }

    /** Returns the tables whose valid base is due for renewal, oldest first. */
    List<TableId> listDueTables(Map<TableId, Long> logBytes, Duration maxAge) {
        Map<TableId, TableBase> bases = listValidBases();
        Set<TableId> fragmentedIds =
                RefreshPolicy.selectFragmentedTables(bases, tableId -> state.getTableSize(tableId));
        return bases.entrySet().stream()
                .filter(base -> fragmentedIds.contains(base.getKey())
                        || RefreshPolicy.isOld(base.getKey(), base.getValue(), getNanos(), maxAge)
                        || (logBytes.containsKey(base.getKey())
                                && RefreshPolicy.isLogLarge(
                                        logBytes.get(base.getKey()), state.getTableSize(base.getKey()))))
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
