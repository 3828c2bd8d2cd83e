package io.schemafence.manager.restore.fill;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.schemafence.manager.restore.node.TargetNodes;
import io.schemafence.manager.restore.ring.FilledRanges;
import io.schemafence.manager.restore.schema.SchemaClient;
import io.schemafence.protocol.fill.KeyspaceStream;
import io.schemafence.protocol.fill.KeyspaceTables;
import io.schemafence.protocol.fill.StreamRangesRequest;
import io.schemafence.protocol.fill.StreamRangesResponse;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Makes the replicas of views exchange their rows after a fill of the base table. While a node lacked a base row, it derived
 * no view tombstone from a client's change of that row, so its paired view replica must get the tombstone from the others.
 */
final class ViewSync {
    private final TargetNodes nodes;
    private final SchemaClient schema;
    private final String restoreId;
    private final Map<String, KeyspaceTables> tablesByKeyspace;

    ViewSync(TargetNodes nodes, SchemaClient schema, String restoreId, Map<String, KeyspaceTables> tablesByKeyspace) {
        this.nodes = nodes;
        this.schema = schema;
        this.restoreId = restoreId;
        this.tablesByKeyspace = tablesByKeyspace;
    }

    /**
     * Advances the exchange that follows the streams of {@code streamedNodes}, and returns whether it has finished. An
     * unavailable replica of a view is then marked as unfilled, so that its return causes another exchange.
     */
    boolean syncViews(Set<HostId> streamedNodes, FilledRanges filled) throws InterruptedException {
        ClusterSchema current = schema.describeSchema(tablesByKeyspace.keySet()).getSchema();
        Set<ByteString> baseTableIds = current.getTablesList().stream()
                .filter(TableDefinition::hasView)
                .map(view -> view.getView().getBaseTableId())
                .collect(Collectors.toSet());
        List<KeyspaceTables> keyspaces = tablesByKeyspace.values().stream()
                .filter(tables -> tables.getTableIdsList().stream().anyMatch(baseTableIds::contains))
                .toList();
        Set<HostId> replicas = new TreeSet<>();
        keyspaces.forEach(tables -> replicas.addAll(nodes.getRing().getReplicas(tables.getKeyspace())));
        Set<HostId> participants = Sets.intersection(replicas, nodes.getAvailableNodes());
        Map<HostId, StreamRangesResponse> answers = nodes.tryNodes(participants, (hostId, endpoint) -> {
            StreamRangesRequest.Builder request =
                    StreamRangesRequest.newBuilder().setRestoreId(restoreId).setMinimumEpoch(current.getEpoch());
            keyspaces.forEach(tables -> request.addStreams(planStream(tables, hostId, participants)
                    .addAllViewSyncHostIds(FillRecordFormat.encodeHostIds(streamedNodes))));
            return nodes.getAgents().streamRanges(endpoint, request.build());
        });
        if (answers.values().stream().filter(StreamRangesResponse::getFinished).count() < participants.size()) {
            return false;
        }
        Sets.difference(replicas, participants).forEach(filled::markUnfilled);
        return true;
    }

    private KeyspaceStream.Builder planStream(KeyspaceTables tables, HostId target, Set<HostId> participants) {
        KeyspaceStream.Builder stream = KeyspaceStream.newBuilder().setTables(tables);
        for (HostId source : Sets.difference(participants, Set.of(target))) {
            ImmutableRangeSet<Long> ranges = nodes.getRing().getSharedRanges(tables.getKeyspace(), source, target);
            if (!ranges.isEmpty()) {
                stream.addSourcesBuilder().setHostId(source.toBytes()).addAllRanges(TokenRanges.toRanges(ranges));
            }
        }
        return stream;
    }
}
