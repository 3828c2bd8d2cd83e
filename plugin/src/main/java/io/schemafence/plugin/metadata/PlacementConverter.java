package io.schemafence.plugin.metadata;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.PlacementNode;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.locator.Replica;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.membership.NodeId;

/** Converts Cassandra's read placements, and numbers the nodes that they name. Not thread-safe. */
final class PlacementConverter {
    private final Map<PlacementNode, Integer> nodeIndexes = new LinkedHashMap<>();
    private final Interner<ByteString> serializedPlacements = Interners.newWeakInterner();

    /** Returns the keyspaces of each placement. A key is a serialized {@link ReplicaPlacement}, which is compact. */
    Map<ByteString, List<String>> convertPlacements(ClusterMetadata metadata) {
        Map<ReplicationParams, ByteString> placements = new HashMap<>();
        Map<ByteString, List<String>> keyspaces = new HashMap<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            ReplicationParams replication = keyspace.params.replication;
            if (!replication.isMeta() && !replication.isLocal()) {
                ByteString placement = placements.computeIfAbsent(
                        replication,
                        key -> serializedPlacements.intern(
                                convertPlacement(metadata, keyspace).toByteString()));
                keyspaces.computeIfAbsent(placement, key -> new ArrayList<>()).add(keyspace.name);
            }
        }
        return keyspaces;
    }

    List<PlacementNode> getNodes() {
        return List.copyOf(nodeIndexes.keySet());
    }

    private ReplicaPlacement convertPlacement(ClusterMetadata metadata, KeyspaceMetadata keyspace) {
        ReplicaPlacement.Builder placement = ReplicaPlacement.newBuilder();
        if (keyspace.replicationStrategy instanceof NetworkTopologyStrategy strategy) {
            strategy.getDatacenters()
                    .forEach(datacenter -> placement.putReplicationFactors(
                            datacenter, strategy.getReplicationFactor(datacenter).allReplicas));
        } else {
            placement.putReplicationFactors("", keyspace.replicationStrategy.getReplicationFactor().allReplicas);
        }
        List<RangeReplicas> ranges = new ArrayList<>();
        metadata.placement(keyspace.params.replication).reads.forEach((range, replicas) -> {
            List<Integer> indexes = replicas.get().stream()
                    .filter(Replica::isFull)
                    .map(replica -> metadata.directory.peerId(replica.endpoint()))
                    .filter(Objects::nonNull)
                    .map(id -> getNodeIndex(metadata, id))
                    .sorted()
                    .toList();
            for (Range<Token> part : range.unwrap()) {
                ranges.add(RangeReplicas.newBuilder()
                        .setRange(convertRange(part))
                        .addAllNodeIndexes(indexes)
                        .build());
            }
        });
        ranges.sort(Comparator.comparingLong(range -> range.getRange().getStart()));
        return placement.addAllRanges(ranges).build();
    }

    private static TokenRange convertRange(Range<Token> range) {
        return TokenRange.newBuilder()
                .setStart(range.left.getLongValue())
                .setEnd(range.right.isMinimum() ? Long.MAX_VALUE : range.right.getLongValue())
                .build();
    }

    private int getNodeIndex(ClusterMetadata metadata, NodeId id) {
        PlacementNode node = PlacementNode.newBuilder()
                .setHostId(ClusterMembers.getHostId(metadata, id))
                .setDatacenter(metadata.directory.location(id).datacenter)
                .build();
        return nodeIndexes.computeIfAbsent(node, key -> nodeIndexes.size());
    }
}
