package io.schemafence.plugin.replica;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Streams;
import io.schemafence.protocol.format.TokenRanges;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.NetworkTopologyStrategy;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.ReplicationParams;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ownership.VersionedEndpoints;
import org.apache.cassandra.utils.FBUtilities;

/** The keyspaces whose gaps are tracked, and this node's ranges of them. */
final class LocalReplica {
    private LocalReplica() {}

    /** Returns the user keyspaces and system_auth. */
    static Stream<KeyspaceMetadata> streamKeyspaces(ClusterMetadata metadata) {
        return metadata.schema.getKeyspaces().stream()
                .filter(keyspace -> !SchemaConstants.isSystemKeyspace(keyspace.name)
                        || keyspace.name.equals(SchemaConstants.AUTH_KEYSPACE_NAME));
    }

    static Stream<TableMetadata> streamTables(ClusterMetadata metadata) {
        return streamKeyspaces(metadata).flatMap(keyspace -> Streams.stream(keyspace.tablesAndViews()));
    }

    /** Returns a cached lookup, by keyspace name, of the ranges that this node shares with another replica. A sole replica has whatever the cluster has, and Cassandra does not repair it. */
    static Function<String, ImmutableRangeSet<Long>> indexSharedRanges(ClusterMetadata metadata) {
        return indexRanges(metadata, 2);
    }

    /** Returns a cached lookup, by keyspace name, of this node's ranges that have at least {@code minReplicaCount} replicas. */
    static Function<String, ImmutableRangeSet<Long>> indexRanges(ClusterMetadata metadata, int minReplicaCount) {
        Map<ReplicationParams, ImmutableRangeSet<Long>> cache = new HashMap<>();
        return keyspace -> cache.computeIfAbsent(
                metadata.schema.getKeyspaceMetadata(keyspace).params.replication,
                replication -> findRanges(
                        metadata.placement(replication).writes.endpoints.stream()
                                .filter(replicas -> replicas.size() >= minReplicaCount),
                        FBUtilities.getBroadcastAddressAndPort()));
    }

    /**
     * Selects the nodes that coverage counts in one quorum with this one: those of its datacenter under
     * NetworkTopologyStrategy, and otherwise all. A former member is selected too.
     */
    static Predicate<InetAddressAndPort> selectQuorumPeers(ClusterMetadata metadata, ReplicationParams replication) {
        String datacenter = metadata.directory.location(metadata.myNodeId()).datacenter;
        return endpoint -> !replication.klass.equals(NetworkTopologyStrategy.class)
                || Optional.ofNullable(metadata.directory.peerId(endpoint))
                        .map(id -> metadata.directory.location(id).datacenter.equals(datacenter))
                        .orElse(true);
    }

    static ImmutableRangeSet<Long> findRanges(Stream<VersionedEndpoints.ForRange> groups, InetAddressAndPort endpoint) {
        return toTokenSet(groups.filter(replicas -> replicas.endpoints().contains(endpoint))
                .map(replicas -> replicas.range())
                .toList());
    }

    static ImmutableRangeSet<Long> toTokenSet(Collection<Range<Token>> ranges) {
        return TokenRanges.toRangeSet(ranges.stream()
                .map(range -> TokenRanges.createRange(range.left.getLongValue(), range.right.getLongValue()))
                .toList());
    }
}
