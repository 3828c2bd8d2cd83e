package io.schemafence.plugin.fill;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.protocol.fill.DescribeRingRequest;
import io.schemafence.protocol.fill.KeyspacePlacement;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.RangeReplicas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.AbstractReplicationStrategy;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.MultiStepOperation;

/** Computes the replicas of keyspaces that need not exist yet, now and after the range movements in progress. */
final class RingReader {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);
    private static final Set<MultiStepOperation.Kind> RANGE_MOVEMENTS = Set.of(
            MultiStepOperation.Kind.JOIN,
            MultiStepOperation.Kind.MOVE,
            MultiStepOperation.Kind.REPLACE,
            MultiStepOperation.Kind.LEAVE,
            MultiStepOperation.Kind.REMOVE);

    private RingReader() {}

    static RingDescription describeRing(DescribeRingRequest request) {
        ClusterMetadata metadata = LogCatchUp.awaitEpoch(request.getMinimumEpoch(), CATCH_UP_TIMEOUT);
        List<ClusterMember> members = ClusterMembers.listMembersWithTokens(metadata);
        Map<ReplicationParams, List<String>> keyspaces = groupByReplication(request, metadata);
        List<ClusterMetadata> rings = listRings(metadata);
        RingDescription.Builder description = RingDescription.newBuilder()
                .setEpoch(metadata.epoch.getEpoch())
                .setPlacementVersion(computeVersion(rings, keyspaces));
        Map<ByteString, Integer> memberIndexes = new HashMap<>();
        for (ClusterMember member : members) {
            memberIndexes.put(member.getHostId(), description.getMembersCount());
            description.addMembers(member.toBuilder().clearTokens());
        }
        if (!description.getPlacementVersion().equals(request.getKnownPlacementVersion())) {
            keyspaces.forEach((replication, names) -> {
                KeyspacePlacement.Builder placement =
                        description.addPlacementsBuilder().addAllKeyspaces(names);
                for (int index = 0; index < rings.size(); index++) {
                    List<RangeReplicas> ranges = computeReplicas(rings.get(index), replication, memberIndexes);
                    placement.addAllRanges(ranges).setFutureRangeCount(index == 0 ? 0 : ranges.size());
                }
            });
        }
        return description.build();
    }

    private static Map<ReplicationParams, List<String>> groupByReplication(
            DescribeRingRequest request, ClusterMetadata metadata) {
        Map<ReplicationParams, List<String>> keyspaces = new LinkedHashMap<>();
        for (DescribeRingRequest.Keyspace keyspace : request.getKeyspacesList()) {
            KeyspaceMetadata existing = metadata.schema.getKeyspaces().getNullable(keyspace.getName());
            if (existing != null || keyspace.getPlannedReplicationCount() > 0) {
                ReplicationParams replication = existing == null
                        ? ReplicationParams.fromMap(keyspace.getPlannedReplicationMap())
                        : existing.params.replication;
                keyspaces.computeIfAbsent(replication, key -> new ArrayList<>()).add(keyspace.getName());
            }
        }
        return keyspaces;
    }

    /** Returns {@code metadata}, and what it becomes after the range movements in progress, if there are any. */
    private static List<ClusterMetadata> listRings(ClusterMetadata metadata) {
        List<MultiStepOperation<?>> movements = Streams.stream(metadata.inProgressSequences)
                .filter(operation -> RANGE_MOVEMENTS.contains(operation.kind()))
                .toList();
        ClusterMetadata settled = metadata;
        for (MultiStepOperation<?> movement : movements) {
            settled = movement.applyTo(settled).success().metadata;
        }
        return movements.isEmpty() ? List.of(metadata) : List.of(metadata, settled);
    }

    private static String computeVersion(List<ClusterMetadata> rings, Map<ReplicationParams, List<String>> keyspaces) {
        Hasher hasher = Hashing.sha256().newHasher().putUnencodedChars(keyspaces.toString());
        for (ClusterMetadata ring : rings) {
            ClusterMembers.listMembersWithTokens(ring)
                    .forEach(member -> hasher.putBytes(
                            member.toBuilder().clearAlive().build().toByteArray()));
        }
        return hasher.hash().toString();
    }

    private static List<RangeReplicas> computeReplicas(
            ClusterMetadata ring, ReplicationParams replication, Map<ByteString, Integer> memberIndexes) {
        List<RangeReplicas> ranges = new ArrayList<>();
        AbstractReplicationStrategy.createReplicationStrategy("restore", replication)
                .calculateDataPlacement(ring.epoch, ring.tokenMap.toRanges(), ring)
                .reads
                .forEach((range, replicas) -> {
                    List<Integer> indexes = replicas.get().stream()
                            .map(replica -> ClusterMembers.getHostId(ring, ring.directory.peerId(replica.endpoint())))
                            .map(hostId -> requireNonNull(memberIndexes.get(hostId)))
                            .toList();
                    for (Range<Token> part : range.unwrap()) {
                        ranges.add(RangeReplicas.newBuilder()
                                .setRange(TokenRange.newBuilder()
                                        .setStart(part.left.getLongValue())
                                        .setEnd(part.right.isMinimum() ? Long.MAX_VALUE : part.right.getLongValue()))
                                .addAllNodeIndexes(indexes)
                                .build());
                    }
                });
        return ranges;
    }
}
