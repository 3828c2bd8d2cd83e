package io.schemafence.manager.restore.data;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.eventloop.LoopFutures;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.fill.StopViewBuildsRequest;
import io.schemafence.protocol.fill.WriteViewRowsRequest;
import io.schemafence.protocol.fill.WriteViewRowsResponse;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.NodeState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the filled nodes derive the rows of views from the imported base rows, and write them to each other. */
public final class ViewLoader {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(3);
    private static final int MAX_ATTEMPT_COUNT = 100;
    /** Counts the attempts in which every node answered, so that no restart caused the failure. */
    private static final int MAX_FINISHED_ATTEMPT_COUNT = 5;

    private final TargetNodes nodes;
    private final DataLoader data;
    private final RestoreId id;
    private final Map<TablePlan, String> failures = new LinkedHashMap<>();

    public ViewLoader(TargetNodes nodes, DataLoader data, RestoreId id) {
        this.nodes = nodes;
        this.data = data;
        this.id = id;
    }

    /** Stops the builds of the views of {@code replacedTables} and drains the batchlogs. Either can harm a node after the drop. */
    public void prepareDrops(List<TablePlan> replacedTables) throws InterruptedException {
        stopBuilds(nodes, replacedTables, StopViewBuildsRequest.newBuilder());
    }

    /** Undoes {@link #prepareDrops} for those of {@code replacedTables} that have not been dropped. */
    public static void resumeBuilds(TargetNodes nodes, List<TablePlan> replacedTables) throws InterruptedException {
        stopBuilds(
                nodes,
                replacedTables.stream().filter(TablePlan::getHadViews).toList(),
                StopViewBuildsRequest.newBuilder().setResume(true));
    }

    private static void stopBuilds(
            TargetNodes nodes, List<TablePlan> replacedTables, StopViewBuildsRequest.Builder builder)
            throws InterruptedException {
        StopViewBuildsRequest request = builder.addAllBaseTableIds(replacedTables.stream()
                        .filter(TablePlan::getHadViews)
                        .map(TablePlan::getReplacedId)
                        .toList())
                .build();
        if (!replacedTables.isEmpty()) {
            nodes.tryNodes(
                    nodes.getAvailableNodes(),
                    (hostId, endpoint) -> nodes.getAgents().stopViewBuilds(endpoint, request));
        }
    }

    /**
     * Fills the views that {@code tables} have at {@code epoch}, except those of {@link #getFailedTables}. Marks each node
     * that took no part as unfilled. The result holds only if the ring has not changed meanwhile.
     */
    public void loadViews(List<TablePlan> tables, Epoch epoch) throws InterruptedException {
        int finishedCount = runAttempt(tables, epoch) ? 1 : 0;
        for (int attemptCount = 1;
                !failures.isEmpty() && attemptCount < MAX_ATTEMPT_COUNT && finishedCount < MAX_FINISHED_ATTEMPT_COUNT;
                attemptCount++) {
            LoopFutures.awaitDelay(nodes.getLoop(), RETRY_DELAY);
            finishedCount += runAttempt(getFailedTables(), epoch) ? 1 : 0;
        }
    }

    /** Returns the tables whose views the last {@link #loadViews} could not fill. */
    public List<TablePlan> getFailedTables() {
        return List.copyOf(failures.keySet());
    }

    /** Returns an exception with the cause for the first of {@link #getFailedTables}, which must not be empty. */
    public AgentException createFailure() {
        TablePlan table = getFailedTables().get(0);
        return new AgentException(
                AgentException.Kind.REFUSED,
                "The views of table " + TableName.of(table.getTarget())
                        + (failures.size() > 1 ? ", and of " + (failures.size() - 1) + " more," : "")
                        + " could not be built" + failures.get(table));
    }

    /** Starts once every awaited replica is available, so that an outage uses up no further attempt. Returns whether all finished. */
    private boolean runAttempt(List<TablePlan> tables, Epoch epoch) throws InterruptedException {
        nodes.getLoop()
                .runUntil(() -> data.isImported() && nodes.getAvailableNodes().containsAll(listParticipants()));
        Set<HostId> participants = listParticipants();
        Sets.difference(nodes.getMembers(), participants).forEach(data.getFilledRanges()::markUnfilled);
        Map<ByteString, TablePlan> tablesById =
                Maps.uniqueIndex(tables, table -> table.getTarget().getId());
        WriteViewRowsRequest request = WriteViewRowsRequest.newBuilder()
                .setRestoreId(id.value())
                .setAttemptId(nodes.getLoop().getTime().toNanos())
                .setMinimumEpoch(epoch.value())
                .addAllBaseTableIds(tablesById.keySet())
                .addAllHostIds(participants.stream().map(HostId::toBytes).toList())
                .build();
        failures.clear();
        Map<HostId, Long> startTimesBefore = readProcessStartTimes(participants);
        if (!sendRequest(request, participants, tablesById)
                || !sendRequest(request.toBuilder().setFlushOnly(true).build(), participants, tablesById)) {
            return false;
        }
        if (!startTimesBefore.keySet().equals(participants)
                || !startTimesBefore.equals(readProcessStartTimes(participants))) {
            tables.forEach(table -> failures.put(table, ": a node may have restarted before it flushed its view rows"));
            return false;
        }
        return true;
    }

    private Map<HostId, Long> readProcessStartTimes(Set<HostId> hostIds) throws InterruptedException {
        return Map.copyOf(Maps.transformValues(
                Maps.filterKeys(nodes.refreshStates(), hostIds::contains), NodeState::getProcessStartMillis));
    }

    /** Repeats {@code request} until each of {@code participants} has finished it. Returns false if one fails to answer. */
    private boolean sendRequest(
            WriteViewRowsRequest request, Set<HostId> participants, Map<ByteString, TablePlan> tablesById)
            throws InterruptedException {
        Set<HostId> remaining = participants;
        while (!remaining.isEmpty()) {
            Map<HostId, WriteViewRowsResponse> answers = nodes.tryNodes(
                    remaining, (hostId, endpoint) -> nodes.getAgents().writeViewRows(endpoint, request));
            if (answers.size() < remaining.size()) {
                // Each node writes rows that the others need.
                String errors = nodes.describeErrors();
                tablesById.values().forEach(table -> failures.put(table, errors));
                return false;
            }
            answers.values().stream()
                    .flatMap(answer -> answer.getFailuresList().stream())
                    .forEach(failure -> failures.putIfAbsent(
                            requireNonNull(tablesById.get(failure.getBaseTableId())), ": " + failure.getCause()));
            data.getReport().addChange();
            remaining =
                    Maps.filterValues(answers, answer -> !answer.getFinished()).keySet();
        }
        return true;
    }

    private Set<HostId> listParticipants() {
        return Sets.intersection(data.getFilledRanges().getFilledNodes(), nodes.getAwaitedNodes())
                .immutableCopy();
    }
}
