package io.schemafence.manager.restore.fill;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.manager.cluster.RestoreAgentClient;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.ring.RangeAssignment;
import io.schemafence.manager.restore.schema.GrantClient;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.FillRecord;
import io.schemafence.protocol.fill.KeyspaceStream;
import io.schemafence.protocol.fill.KeyspaceTables;
import io.schemafence.protocol.fill.StreamRangesRequest;
import io.schemafence.protocol.fill.StreamRangesResponse;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.Epoch;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.schema.GrantGuard;
import io.schemafence.protocol.schema.InspectTablesRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances one {@link FillRecord} as far as the available nodes allow. Several managers may do so at once: every version
 * of a record is true, so a lost update only repeats a stream.
 */
final class FillPass {
    private static final Logger LOGGER = LoggerFactory.getLogger(FillPass.class);

    private final Map<String, KeyspaceTables> tablesByKeyspace = new TreeMap<>();
    private final TargetNodes nodes;
    private final RestoreAgentClient agents;
    private final SchemaClient schema;
    private final FillRecord stored;
    private final FillRecord.Builder record;

    FillPass(TargetNodes nodes, SchemaClient schema, FillRecord stored) {
        this.nodes = nodes;
        this.schema = schema;
        this.stored = stored;
        agents = nodes.getAgents();
        record = stored.toBuilder();
        stored.getGroupsList().stream()
                .flatMap(group -> group.getKeyspacesList().stream())
                .forEach(tables -> tablesByKeyspace.put(tables.getKeyspace(), tables));
    }

    /** Returns the record after this pass, with a higher version if it has changed.  */
    FillRecord advanceRecord() throws InterruptedException {
        nodes.watchKeyspaces(
                tablesByKeyspace.keySet().stream()
                        .map(name -> DescribeRingRequest.Keyspace.newBuilder()
                                .setName(name)
                                .build())
                        .toList(),
                new Epoch(stored.getEpoch()));
        FilledRanges filled = FilledRanges.decodeGroups(stored.getGroupsList(), nodes.getRing());
        nodes.updateFilledRanges(filled);
        Set<HostId> confirmed = new HashSet<>();
        if (filled.getPendingNodes().isEmpty()) {
            confirmed.addAll(Sets.difference(
                    filled.getRing().getReplicas(),
                    FillRecordFormat.decodeHostIds(stored.getUnconfirmedHostIdsList())));
            confirmed.addAll(nodes.getAvailableNodes());
        }
        streamMissingRanges(filled);
        advanceGrants();
        if (filled.getPendingNodes().isEmpty() && stored.getGroupsCount() > 0) {
            // A range movement that began before the last node was filled may have streamed from that node.
            nodes.refreshRing(schema.readLatestEpoch());
            nodes.updateFilledRanges(filled);
        }
        FillRecordFormat.setFilledRanges(record, filled, tablesByKeyspace, confirmed);
        if (!record.build().equals(stored)) {
            record.getSummaryBuilder().setVersion(stored.getSummary().getVersion() + 1);
        }
        return record.build();
    }

    private void streamMissingRanges(FilledRanges filled) throws InterruptedException {
        Set<HostId> available = nodes.getAvailableNodes();
        Map<HostId, List<FilledRanges.Transfer>> transfers = new TreeMap<>();
        Map<HostId, NodeState> states = new HashMap<>();
        for (HostId hostId : Sets.intersection(filled.getPendingNodes(), available)) {
            transfers.put(hostId, filled.planTransfers(hostId, available, stored.getReplicasDiffer()));
            states.put(hostId, nodes.getState(hostId));
        }
        transfers.values().removeIf(List::isEmpty);
        Map<HostId, Boolean> results = nodes.tryNodes(
                transfers.keySet(),
                (hostId, endpoint) -> streamRanges(endpoint, requireNonNull(transfers.get(hostId))));
        Set<HostId> streamedNodes =
                Maps.filterValues(results, Boolean::booleanValue).keySet();
        if (streamedNodes.isEmpty()
                || !new ViewSync(nodes, schema, stored.getSummary().getRestoreId(), tablesByKeyspace)
                        .syncViews(streamedNodes, filled)) {
            return;
        }
        transfers.forEach((hostId, nodeTransfers) -> {
            if (streamedNodes.contains(hostId)) {
                NodeState state = requireNonNull(states.get(hostId));
                filled.markFilled(
                        hostId,
                        state.getNodeFingerprint(),
                        new RangeAssignment(nodeTransfers.stream()
                                .map(transfer -> new RangeAssignment.Part(transfer.keyspaces(), transfer.ranges()))
                                .toList()));
                LOGGER.info(
                        "Node {} has streamed the tables of {}",
                        state.getAddress(),
                        stored.getSummary().getRestoreId());
            }
        });
    }

    private CompletableFuture<Boolean> streamRanges(String endpoint, List<FilledRanges.Transfer> transfers) {
        StreamRangesRequest.Builder request = StreamRangesRequest.newBuilder()
                .setRestoreId(stored.getSummary().getRestoreId())
                .setMinimumEpoch(stored.getEpoch());

        for (FilledRanges.Transfer transfer : transfers) {
            KeyspaceStream.Builder stream = KeyspaceStream.newBuilder();
            transfer.sources()
                    .forEach((source, ranges) -> stream.addSources(KeyspaceStream.Source.newBuilder()
                            .setHostId(source.toBytes())
                            .addAllRanges(TokenRanges.toRanges(ranges))));
            for (String keyspace : transfer.keyspaces()) {
                request.addStreams(stream.setTables(requireNonNull(tablesByKeyspace.get(keyspace))));
            }
        }
        return agents.streamRanges(endpoint, request.build()).thenApply(StreamRangesResponse::getFinished);
    }

    private void advanceGrants() throws InterruptedException {
        Set<HostId> lagging = FillRecordFormat.decodeHostIds(stored.getLaggingHostIdsList());
        lagging.retainAll(nodes.getMembers());
        InspectTablesRequest request = InspectTablesRequest.newBuilder()
                .setMinimumEpoch(stored.getEpoch())
                .build();
        lagging.removeAll(nodes.tryNodes(
                        Sets.intersection(lagging, nodes.getAvailableNodes()),
                        (hostId, endpoint) -> agents.inspectTables(endpoint, request))
                .keySet());
        GrantClient grants = new GrantClient(nodes, schema);
        record.clearLaggingHostIds().addAllLaggingHostIds(FillRecordFormat.encodeHostIds(lagging));
        GrantGuard guard = stored.getGrants().getGuard();
        if (!stored.getGrantsUnwritten()) {
            if (lagging.isEmpty() && stored.getGrants().hasGuard() && grants.tryRemoveGuard(guard)) {
                record.clearGrants();
            }
        } else if (lagging.size() < stored.getLaggingHostIdsCount()) {
            // That node's drop met no guard, so its tombstones may be newer. The timestamp is stored before it is used.
            record.getGrantsBuilder().setGuard(grants.renewTimestamp(guard));
        } else if (grants.tryWriteGrants(stored.getGrants())) {
            record.clearGrantsUnwritten();
        }
    }
}
