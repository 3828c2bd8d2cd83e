package io.schemafence.manager.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.TableTruncation;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CommitLogOffset;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the tables whose snapshots may be from before a {@code TRUNCATE} on one node and from after it on another. The
 * statement is not in the metadata log; each node only records when it last applied one to each table.
 */
final class TruncationCheck {
    /** Cassandra's default {@code truncate_request_timeout}. A statement that is unfinished after it has failed. */
    private static final long TRUNCATE_TIMEOUT_MILLIS = 60_000;

    private static final Comparator<CommitLogOffset> OFFSET_ORDER =
            Comparator.comparingLong(CommitLogOffset::getSegmentId).thenComparingInt(CommitLogOffset::getOffset);

    /** One node's first state after the request, its state before its own snapshot, and after the last snapshot of any node. */
    record NodeStates(NodeState first, NodeState before, NodeState after) {}

    private TruncationCheck() {}

    /** Returns the tables that some node truncated between the start of its snapshot and the end of the last one. */
    static Set<TableId> findTruncatedTables(List<NodeStates> nodes) {
        Set<TableId> tableIds = new TreeSet<>();
        nodes.forEach(node -> tableIds.addAll(findChangedRecords(node.before(), node.after())));
        return tableIds;
    }

    /** Returns the tables of which every node has discarded each write from before the request. */
    static Set<TableId> findEmptiedTables(List<NodeStates> nodes) {
        return nodes.stream()
                .map(TruncationCheck::findDiscardedTables)
                .reduce((common, next) -> Sets.intersection(common, next).immutableCopy())
                .orElse(Set.of());
    }

    /** A truncation spares the writes that follow the start of its flush, which can be long before the time in its record. */
    private static Set<TableId> findDiscardedTables(NodeStates node) {
        Set<TableId> tableIds = new HashSet<>(Lists.transform(node.after().getEmptyTableIdsList(), TableId::fromBytes));
        node.after().getTruncationsList().stream()
                .filter(truncation -> node.first().hasCommitLogEnd()
                        && OFFSET_ORDER.compare(
                                        truncation.getDiscardedEnd(),
                                        node.first().getCommitLogEnd())
                                > 0)
                .forEach(truncation -> tableIds.add(TableId.fromBytes(truncation.getTableId())));
        tableIds.retainAll(findChangedRecords(node.first(), node.after()));
        return tableIds;
    }

    /** Returns the tables that some node has truncated for a statement that may not have timed out yet. */
    static Set<TableId> findRecentTruncations(List<NodeStates> nodes) {
        Set<TableId> tableIds = new TreeSet<>();
        for (NodeStates node : nodes) {
            NodeState state = node.after();
            long timeoutMillis = Math.max(
                    TRUNCATE_TIMEOUT_MILLIS, state.getCoordinatedTruncations().getTimeoutMillis());
            state.getTruncationsList().stream()
                    .filter(truncation -> computeAgeMillis(state, truncation) < timeoutMillis)
                    .forEach(truncation -> tableIds.add(TableId.fromBytes(truncation.getTableId())));
        }
        return tableIds;
    }

    /** Returns the newest record of each table that one of {@code states} has, in the order of the tables' IDs. */
    static List<TableTruncation> listNewestRecords(List<NodeState> states) {
        Map<TableId, Long> millisByTable = new TreeMap<>();
        states.stream()
                .map(NodeState::getTruncationsList)
                .flatMap(List::stream)
                .forEach(truncation -> millisByTable.merge(
                        TableId.fromBytes(truncation.getTableId()), truncation.getTruncatedAtMillis(), Math::max));
        return millisByTable.entrySet().stream()
                .map(entry -> TableTruncation.newBuilder()
                        .setTableId(entry.getKey().toBytes())
                        .setTruncatedAtMillis(entry.getValue())
                        .build())
                .toList();
    }

    /** Returns the tables whose current records one statement has caused on all of {@code nodes}. */
    static Set<TableId> findFinishedTruncations(List<NodeStates> nodes) {
        return nodes.stream()
                .map(node -> findCauses(node.after()))
                .reduce((common, next) -> Sets.intersection(common, next).immutableCopy())
                .orElse(Set.of())
                .stream()
                .map(cause -> TableId.fromBytes(cause.getKey()))
                .collect(Collectors.toSet());
    }

    /** Returns pairs of a table's ID and the statement of its current record. */
    private static Set<Map.Entry<ByteString, String>> findCauses(NodeState state) {
        Set<Map.Entry<ByteString, Long>> records = state.getTruncationsList().stream()
                .map(truncation -> Map.entry(truncation.getTableId(), truncation.getTruncatedAtMillis()))
                .collect(Collectors.toSet());
        return state.getCoordinatedTruncations().getAnsweredList().stream()
                .filter(answer -> records.contains(Map.entry(answer.getTableId(), answer.getTruncatedAtMillis())))
                .map(answer -> Map.entry(answer.getTableId(), answer.getStatement()))
                .collect(Collectors.toSet());
    }

    private static long computeAgeMillis(NodeState state, TruncationRecord truncation) {
        return Math.abs(state.getClockMillis() - truncation.getTruncatedAtMillis());
    }

    private static Set<TableId> findChangedRecords(NodeState earlier, NodeState later) {
        if (earlier.getTruncationsList().equals(later.getTruncationsList())) {
            return Set.of();
        }
        Set<TruncationRecord> earlierRecords = new HashSet<>(earlier.getTruncationsList());
        return later.getTruncationsList().stream()
                .filter(truncation -> !earlierRecords.contains(truncation))
                .map(truncation -> TableId.fromBytes(truncation.getTableId()))
                .collect(Collectors.toSet());
    }

    /**
     * Returns the tables that one node has recently truncated while another may not have done so yet, which no node's
     * own records reveal. Another node's record is taken for an earlier statement's as long as it precedes the newest
     * record by more than that record's age. Ages come from each node's own clock, so skew does not matter.
     */
    static Set<TableId> findPendingTruncations(List<NodeStates> nodes) {
        return findPendingTruncations(nodes, TRUNCATE_TIMEOUT_MILLIS);
    }

    /** Also takes records for different statements if their ages differ by more than {@code maxSpreadMillis}. */
    static Set<TableId> findPendingTruncations(List<NodeStates> nodes, long maxSpreadMillis) {
        Map<ByteString, List<Long>> recentAges = new HashMap<>();
        for (NodeStates node : nodes) {
            for (TruncationRecord truncation : node.after().getTruncationsList()) {
                long ageMillis = computeAgeMillis(node.after(), truncation);
                if (ageMillis < 2 * TRUNCATE_TIMEOUT_MILLIS) {
                    recentAges
                            .computeIfAbsent(truncation.getTableId(), tableId -> new ArrayList<>())
                            .add(ageMillis);
                }
            }
        }
        Set<TableId> tableIds = new TreeSet<>();
        recentAges.forEach((tableId, ages) -> {
            long newestAge = Collections.min(ages);
            if (newestAge < TRUNCATE_TIMEOUT_MILLIS
                    && (ages.size() < nodes.size()
                            || Collections.max(ages) - newestAge > Math.min(newestAge, maxSpreadMillis))) {
                tableIds.add(TableId.fromBytes(tableId));
            }
        });
        return tableIds;
    }
}
