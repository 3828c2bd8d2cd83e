package io.schemafence.plugin.ddl;

import com.google.common.collect.Maps;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.replica.PeerRoleReader;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import io.schemafence.protocol.schema.Grants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.cassandra.auth.AuthKeyspace;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.db.partitions.ImmutableBTreePartition;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterators;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.gms.FailureDetector;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;

/**
 * The permissions that {@code DROP ROLE} or {@code REVOKE} has taken from one role. The latter leaves a cell tombstone, whereas a drop deletes the
 * row. CQL shows neither, so this reads the replicas directly.
 */
final class RevokedPermissions {
    private final Map<String, Map<String, Long>> revocationMicrosByResource = new HashMap<>();
    private final long roleDropMicros;

    /** Reads the rows of {@code grants}. Fails with {@code UNAVAILABLE} unless a quorum of the replicas of {@code role} answers. */
    RevokedPermissions(String role, List<Grants.Grant> grants) {
        try (UnfilteredRowIterator partition = UnfilteredRowIterators.merge(readQuorum(role, grants))) {
            roleDropMicros = partition.partitionLevelDeletion().markedForDeleteAt();
            partition.forEachRemaining(item -> {
                if (item.isRow()) {
                    addTombstones((Row) item);
                }
            });
        }
    }

    /** {@code DROP ROLE} deletes the partition, and so revokes all of an earlier {@code grant}. */
    Set<String> getPermissions(Grants.Grant grant) {
        if (grant.getTimestampMicros() <= roleDropMicros) {
            return Set.copyOf(grant.getPermissionsList());
        }
        return grant.getUnlessRevoked()
                ? Maps.filterEntries(
                                revocationMicrosByResource.getOrDefault(grant.getResource(), Map.of()),
                                revocation -> revocation.getValue()
                                        >= grant.getPermissionTimestampsMicrosOrDefault(
                                                revocation.getKey(), grant.getTimestampMicros()))
                        .keySet()
                : Set.of();
    }

    private void addTombstones(Row row) {
        String resource = UTF8Type.instance.compose(row.clustering().bufferAt(0));
        for (Cell<?> cell : row.cells()) {
            if (cell.isTombstone()) {
                revocationMicrosByResource
                        .computeIfAbsent(resource, key -> new HashMap<>())
                        .put(UTF8Type.instance.compose(cell.path().get(0)), cell.timestamp());
            }
        }
    }

    private static List<UnfilteredRowIterator> readQuorum(String role, List<Grants.Grant> grants) {
        ClusterMetadata metadata = ClusterMetadata.current();
        KeyspaceMetadata keyspace = metadata.schema.getKeyspaceMetadata(SchemaConstants.AUTH_KEYSPACE_NAME);
        TableMetadata table = keyspace.tables.get(AuthKeyspace.ROLE_PERMISSIONS).orElseThrow();
        // Each dropped table leaves a tombstone, so the whole partition can exceed tombstone_failure_threshold.
        NavigableSet<Clustering<?>> resources = new TreeSet<>(table.comparator);
        grants.forEach(grant -> resources.add(table.comparator.make(grant.getResource())));
        SinglePartitionReadCommand command = SinglePartitionReadCommand.create(
                table,
                FBUtilities.nowInSeconds(),
                table.partitioner.decorateKey(UTF8Type.instance.decompose(role)),
                resources);
        Set<InetAddressAndPort> replicas = metadata.placement(keyspace.params.replication)
                .reads
                .forToken(command.partitionKey().getToken())
                .get()
                .endpoints();
        List<UnfilteredRowIterator> partitions = new ArrayList<>();
        for (InetAddressAndPort replica : replicas) {
            if (FailureDetector.instance.isAlive(replica)) {
                readPartition(replica, command).ifPresent(partitions::add);
            }
            if (partitions.size() > replicas.size() / 2) {
                return partitions;
            }
        }
        throw new PluginException(
                CallStatus.Code.UNAVAILABLE, "No quorum of " + replicas + " returns the permissions of role " + role);
    }

    private static Optional<UnfilteredRowIterator> readPartition(
            InetAddressAndPort replica, SinglePartitionReadCommand command) {
        try (UnfilteredPartitionIterator response =
                        PeerRoleReader.sendRead(replica, command).makeIterator(command);
                UnfilteredRowIterator rows = UnfilteredPartitionIterators.getOnlyElement(response, command)) {
            return Optional.of(ImmutableBTreePartition.create(rows).unfilteredIterator());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "The read of permissions was interrupted", e);
        } catch (ExecutionException | PluginException e) {
            PluginThreads.logFailure("Cannot read permissions from node " + replica, e);
            return Optional.empty();
        }
    }
}
