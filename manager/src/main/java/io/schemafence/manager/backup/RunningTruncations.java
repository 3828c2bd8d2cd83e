package io.schemafence.manager.backup;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.backup.TruncationCheck.NodeStates;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.TruncationRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The {@code TRUNCATE} statements that their coordinators were running after the last snapshot. Nodes are not read at
 * one instant, so a round of states shows an answered request's record only if an earlier round showed the answer.
 *
 * @param requests those to nodes with a snapshot that were unanswered in the previous round, or else in the first
 * @param firstRound whether no round precedes the states that the methods receive
 */
record RunningTruncations(Set<TruncationRequest> requests, boolean firstRound) {
    /** While a coordinator cannot be asked, records further apart than this are awaited until the statement times out, unless they name one statement. */
    private static final long MAX_UNCONFIRMED_SPREAD_MILLIS = 1000;

    static RunningTruncations findStatements(List<NodeStates> nodes) {
        return new RunningTruncations(findRequests(nodes), true);
    }

    /** Returns what is known to the round after {@code nodes}. */
    RunningTruncations removeAnswered(List<NodeStates> nodes) {
        return new RunningTruncations(
                Sets.intersection(requests, findRequests(nodes)).immutableCopy(), false);
    }

    /** Returns the tables whose truncation some of {@code nodes} have recorded and others may still apply. */
    Set<TableId> findPendingTables(List<NodeStates> nodes) {
        if (firstRound || !requests.isEmpty()) {
            return TruncationCheck.findRecentTruncations(nodes);
        }
        Set<TableId> distantTables = hasUnobservedCoordinator(nodes)
                ? TruncationCheck.findPendingTruncations(nodes, MAX_UNCONFIRMED_SPREAD_MILLIS)
                : TruncationCheck.findPendingTruncations(nodes);
        return distantTables.isEmpty()
                ? distantTables
                : Sets.difference(distantTables, TruncationCheck.findFinishedTruncations(nodes));
    }

    /** Returns whether only its timeout can show that a pending statement has ended, because its coordinator may not be among {@code nodes}. */
    boolean awaitsTimeout(List<NodeStates> nodes) {
        return !firstRound && requests.isEmpty() && hasUnobservedCoordinator(nodes);
    }

    /**
     * Returns whether each statement has a record in {@code nodes}, which names its table. Without durable writes and
     * snapshots, a node discards the memtable before it writes the record.
     */
    boolean areAllRecorded(List<NodeStates> nodes) {
        return requests.stream()
                .map(TruncationRequest::getStatementId)
                .collect(ImmutableMultiset.toImmutableMultiset())
                .entrySet()
                .stream()
                .allMatch(statement -> !firstRound && statement.getCount() < nodes.size());
    }

    private static Set<TruncationRequest> findRequests(List<NodeStates> nodes) {
        Set<ByteString> hostIds =
                nodes.stream().map(node -> node.after().getHostId()).collect(Collectors.toSet());
        return nodes.stream()
                .flatMap(node -> node.after().getCoordinatedTruncations().getRequestsList().stream())
                .filter(request -> hostIds.contains(request.getTargetHostId()))
                .collect(Collectors.toSet());
    }

    private static boolean hasUnobservedCoordinator(List<NodeStates> nodes) {
        return nodes.stream()
                .map(NodeStates::after)
                .anyMatch(state -> !state.hasCoordinatedTruncations()
                        || state.getCoordinatedTruncations().getLiveNodeCount() > nodes.size());
    }
}
