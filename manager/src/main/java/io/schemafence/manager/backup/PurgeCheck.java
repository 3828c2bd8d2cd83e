package io.schemafence.manager.backup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.TablePurge;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.PlacementHistory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the tables in which a tombstone that one node has purged, and that its base still has, could hide a write which only
 * other nodes have received. See journal/purged-tombstone-hides-write.md.
 */
final class PurgeCheck {
    private final Stopwatch age = Stopwatch.createStarted();
    private final Map<TableId, TablePurge> purgesByTable;

    /** Collects the purges of the current snapshots of {@code nodes}. */
    PurgeCheck(Stream<NodeDriver> nodes, BackupSettings settings) {
        // A node reads its history at most this long after it is called.
        Duration callTimeout = settings.unreachableNodeTimeout();
        purgesByTable = nodes.flatMap(node -> node.listPurges().stream())
                .collect(Collectors.toMap(
                        purge -> TableId.fromBytes(purge.getTableId()),
                        purge -> addAge(purge, callTimeout),
                        PurgeCheck::mergePurges));
    }

    /** Returns the purges to ask a node about now. */
    List<TablePurge> listPurges() {
        Duration elapsed = age.elapsed();
        return purgesByTable.values().stream()
                .map(purge -> addAge(purge, elapsed))
                .toList();
    }

    /** {@code states} must have the answer of every node that is saved. The writes of the others are not in the backup. */
    Set<TableId> findAffectedTables(List<NodeState> states) {
        Set<TableId> affectedIds = new HashSet<>();
        for (NodeState state : states.size() < 2 ? List.<NodeState>of() : states) {
            affectedIds.addAll(Sets.difference(
                    purgesByTable.keySet(),
                    Set.copyOf(Lists.transform(state.getUnaffectedTableIdsList(), TableId::fromBytes))));
        }
        return affectedIds;
    }

    /** Returns the tables of which a base has rows that a cleanup has removed, in ranges that a restore may take for its node's. */
    Set<TableId> findMovedTables(PlacementHistory history) {
        return Maps.filterValues(
                        purgesByTable,
                        purge -> purge.hasForeignRowsEpoch()
                                && (!history.getComplete()
                                        || purge.getForeignRowsEpoch() < history.getLastMovementEpoch()))
                .keySet();
    }

    static TablePurge addAge(TablePurge purge, Duration elapsed) {
        return purge.toBuilder()
                .setMaxAgeMillis(purge.getMaxAgeMillis() + elapsed.toMillis())
                .build();
    }

    private static TablePurge mergePurges(TablePurge first, TablePurge second) {
        TablePurge older = second.hasForeignRowsEpoch()
                        && (!first.hasForeignRowsEpoch() || second.getForeignRowsEpoch() < first.getForeignRowsEpoch())
                ? second
                : first;
        return older.toBuilder()
                .setMaxTimestamp(Math.max(first.getMaxTimestamp(), second.getMaxTimestamp()))
                .setMaxAgeMillis(Math.max(first.getMaxAgeMillis(), second.getMaxAgeMillis()))
                .build();
    }
}
