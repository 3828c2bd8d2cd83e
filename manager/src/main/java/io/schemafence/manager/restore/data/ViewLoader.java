package io.schemafence.manager.restore.data;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.WriteViewRowsRequest;
import io.schemafence.protocol.fill.WriteViewRowsResponse;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the filled nodes derive the rows of views from the imported base rows, and write them to each other. */
public final class ViewLoader {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(3);
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final TargetNodes nodes;
    private final DataLoader data;
    private final RestoreId id;
    private final boolean replicasDiffer;

    public ViewLoader(TargetNodes nodes, DataLoader data, RestoreId id, boolean replicasDiffer) {
        this.nodes = nodes;
        this.data = data;
        this.id = id;
        this.replicasDiffer = replicasDiffer;
    }

    /**
     * Fills the views that {@code tables} have at {@code epoch}, and marks each node that took no part as unfilled. The
     * result holds only if the ring has not changed meanwhile.
     */
    public void loadViews(List<TablePlan> tables, Epoch epoch) throws InterruptedException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            nodes.getLoop().runUntil(data::isImported);
            Set<HostId> participants = Sets.intersection(
                            data.getFilledRanges().getFilledNodes(), nodes.getAwaitedNodes())
                    .immutableCopy();
            WriteViewRowsRequest request = WriteViewRowsRequest.newBuilder()
                    .setRestoreId(id.value())
                    .setAttemptId(nodes.getLoop().getTime().toNanos())
                    .setMinimumEpoch(epoch.value())
                    .addAllBaseTableIds(tables.stream()
                            .map(table -> table.getTarget().getId())
                            .toList())
                    .addAllHostIds(participants.stream().map(HostId::toBytes).toList())
                    .setReplicasDiffer(replicasDiffer)
                    .build();
            if (runAttempt(request, participants)) {
                Sets.difference(nodes.getMembers(), participants).forEach(data.getFilledRanges()::markUnfilled);
                return;
            }
            LoopFutures.awaitDelay(nodes.getLoop(), RETRY_DELAY);
        }
        throw new AgentException(
                AgentException.Kind.REFUSED,
                "The rows of the views could not be written in " + MAX_ATTEMPT_COUNT + " attempts"
                        + nodes.describeErrors());
    }

    /** Returns false as soon as one node fails, because each node writes rows that the others need. */
    private boolean runAttempt(WriteViewRowsRequest request, Set<HostId> participants) throws InterruptedException {
        Set<HostId> remaining = participants;
        while (!remaining.isEmpty()) {
            Map<HostId, WriteViewRowsResponse> answers = nodes.tryNodes(
                    remaining, (hostId, endpoint) -> nodes.getAgents().writeViewRows(endpoint, request));
            if (answers.size() < remaining.size()) {
                return false;
            }
            data.getReport().addChange();
            remaining =
                    Maps.filterValues(answers, answer -> !answer.getFinished()).keySet();
        }
        return true;
    }
}
