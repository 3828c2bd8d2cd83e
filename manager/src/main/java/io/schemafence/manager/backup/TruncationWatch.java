package io.schemafence.manager.backup;

import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Reads the nodes' truncation records after the last snapshot, until {@link TruncationCheck} can decide every table. */
final class TruncationWatch {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** Bounds the wait when the statements of different tables keep overlapping. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(90);

    sealed interface Verdict {}

    /** The round has ended, because a node that it had left out may be coordinating a statement, and must be asked. */
    record NodesRecalled() implements Verdict {}

    /**
     * The tables whose snapshots may be a mix of before and after a truncation.
     *
     * @param emptiedTables those that every node has truncated since the request, so that the backup needs none of
     *     their rows
     * @param mixedTables the others
     * @param lastStates the states from which this was decided, all read after the last snapshot
     */
    record Result(Set<TableId> emptiedTables, Set<TableId> mixedTables, List<NodeState> lastStates)
            implements Verdict {}

    private final BackupContext context;
    private final NodeGroup nodes;
    private final PurgeCheck purges;

    private TruncationWatch(BackupContext context, NodeGroup nodes, PurgeCheck purges) {
        this.context = context;
        this.nodes = nodes;
        this.purges = purges;
    }

    /** Sends the first reads, which overlap with the barrier. Each read also asks about {@code purges}. */
    static TruncationWatch start(BackupContext context, NodeGroup nodes, PurgeCheck purges) {
        nodes.requestStates(purges);
        return new TruncationWatch(context, nodes, purges);
    }

    /** Waits for any {@code TRUNCATE} of a selected table that only some nodes have applied, or a node only in part. */
    Verdict awaitResult(CapturedMetadata metadata) throws InterruptedException {
        EventLoop loop = context.loop;
        Duration startTime = loop.getTime();
        List<TruncationCheck.NodeStates> states = nodes.awaitStates();
        RunningTruncations statements = RunningTruncations.findStatements(states);
        for (Duration delay = Duration.ZERO; ; delay = POLL_INTERVAL) {
            Set<TableId> pendingTables = retainSelectedTables(statements.findPendingTables(states), metadata);
            Set<TableId> affectedTables = Sets.union(
                    retainSelectedTables(TruncationCheck.findTruncatedTables(states), metadata), pendingTables);
            Set<TableId> emptiedTables = Sets.intersection(affectedTables, TruncationCheck.findEmptiedTables(states));
            if ((emptiedTables.containsAll(pendingTables) && statements.areAllRecorded(states))
                    || loop.hasElapsed(MAX_WAIT, startTime)) {
                return new Result(
                        emptiedTables,
                        Sets.difference(affectedTables, emptiedTables),
                        states.stream().map(TruncationCheck.NodeStates::after).toList());
            }
            if (statements.awaitsTimeout(states) && nodes.recallNodes()) {
                return new NodesRecalled();
            }
            Duration pollTime = loop.getTime().plus(delay);
            loop.runUntil(() -> loop.hasElapsed(Duration.ZERO, pollTime));
            statements = statements.removeAnswered(states);
            nodes.requestStates(purges);
            states = nodes.awaitStates();
        }
    }

    /** Without a captured schema, any table may be selected. */
    private Set<TableId> retainSelectedTables(Set<TableId> tableIds, CapturedMetadata metadata) {
        return tableIds.isEmpty() || !metadata.hasSchema()
                ? tableIds
                : tableIds.stream()
                        .filter(tableId -> metadata.findTable(tableId.toBytes(), context.parameters.selection())
                                .isPresent())
                        .collect(Collectors.toCollection(TreeSet::new));
    }
}
