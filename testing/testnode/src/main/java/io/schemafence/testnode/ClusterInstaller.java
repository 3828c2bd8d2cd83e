package io.schemafence.testnode;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.statements.schema.CreateTableStatement;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Tables;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.Epoch;
import org.apache.cassandra.tcm.membership.Location;
import org.apache.cassandra.tcm.membership.NodeAddresses;
import org.apache.cassandra.tcm.membership.NodeId;
import org.apache.cassandra.tcm.membership.NodeVersion;
import org.apache.cassandra.tcm.ownership.DataPlacements;
import org.apache.cassandra.utils.FBUtilities;

/** Installs a whole ring or a whole schema with one entry in the cluster metadata log. */
public final class ClusterInstaller implements ClusterInstallerMBean {
    @Override
    public void installRing(
            List<String> endpoints, List<Integer> cqlPorts, List<String> racks, List<List<Long>> tokens) {
        ClusterMetadata.Transformer transformer = ClusterMetadata.current().transformer();
        for (int index = 0; index < endpoints.size(); index++) {
            InetAddressAndPort endpoint = InetAddressAndPort.getByNameUnchecked(endpoints.get(index));
            NodeAddresses addresses =
                    new NodeAddresses(UUID.randomUUID(), endpoint, endpoint, endpoint.withPort(cqlPorts.get(index)));
            NodeId nodeId = new NodeId(index + 2);
            transformer
                    .register(addresses, new Location(getDatacenter(), racks.get(index)), NodeVersion.CURRENT)
                    .proposeToken(
                            nodeId,
                            tokens.get(index).stream()
                                    .<Token>map(Murmur3Partitioner.LongToken::new)
                                    .toList())
                    .addToRackAndDC(nodeId)
                    .join(nodeId);
        }
        Keyspaces keyspaces = ClusterMetadata.current().schema.getKeyspaces();
        KeyspaceMetadata roles = keyspaces
                .getNullable(SchemaConstants.AUTH_KEYSPACE_NAME)
                .withSwapped(KeyspaceParams.nts(getDatacenter(), Math.min(3, endpoints.size() + 1)));
        commitWithPlacements(transformer
                .with(new DistributedSchema(keyspaces.withAddedOrUpdated(roles)))
                .build()
                .metadata);
    }

    @Override
    public void installSchema(Map<String, List<String>> statementsByKeyspace, int replicationFactor) {
        ClusterMetadata current = ClusterMetadata.current();
        Keyspaces keyspaces = current.schema.getKeyspaces();
        for (Map.Entry<String, List<String>> entry : statementsByKeyspace.entrySet()) {
            List<TableMetadata> tables = entry.getValue().stream()
                    .map(statement -> CreateTableStatement.parse(statement, entry.getKey())
                            .id(TableId.fromUUID(UUID.randomUUID()))
                            .epoch(current.nextEpoch())
                            .build())
                    .toList();
            keyspaces = keyspaces.with(KeyspaceMetadata.create(
                    entry.getKey(), KeyspaceParams.nts(getDatacenter(), replicationFactor), Tables.of(tables)));
        }
        commitWithPlacements(
                current.transformer().with(new DistributedSchema(keyspaces)).build().metadata);
    }

    @Override
    public void flushAndCompact(int maxSstableCount) {
        List<ColumnFamilyStore> tables = new ArrayList<>();
        ColumnFamilyStore.all().forEach(tables::add);
        tables.removeIf(table -> SchemaConstants.isSystemKeyspace(table.getKeyspaceName()));
        FBUtilities.waitOnFutures(tables.stream()
                .map(table -> table.forceFlush(ColumnFamilyStore.FlushReason.USER_FORCED))
                .toList());

        awaitCompactions();

        int excessCount = tables.stream()
                        .mapToInt(table -> table.getLiveSSTables().size())
                        .sum()
                - maxSstableCount;
        tables.sort(Comparator.comparingLong(table -> table.metric.liveDiskSpaceUsed.getCount()));
        List<ColumnFamilyStore> selected = new ArrayList<>();
        for (ColumnFamilyStore table : tables) {
            int removableCount = table.getLiveSSTables().size() - 1;
            if (excessCount > 0 && removableCount > 0) {
                selected.add(table);
                excessCount -= removableCount;
            }
        }
        selected.parallelStream().forEach(ColumnFamilyStore::forceMajorCompaction);
    }

    @Override
    public void installSstable(String qualifiedName, int streamId, int payloadBytes, List<long[]> rows) {
        String[] names = qualifiedName.split("\\.", 2);
        SstableInstaller.installSstable(
                ColumnFamilyStore.getIfExists(names[0], names[1]), streamId, payloadBytes, rows);
    }

    @Override
    public List<long[]> listReplicatedRanges(String keyspace) {
        return StorageService.instance.getLocalRanges(keyspace).stream()
                .flatMap(range -> range.unwrap().stream())
                .map(range -> new long[] {
                    range.left.getLongValue(), range.right.isMinimum() ? Long.MAX_VALUE : range.right.getLongValue()
                })
                .toList();
    }

    @Override
    public void executeLocally(List<Object[]> statements) {
        for (Object[] statement : statements) {
            QueryProcessor.executeInternal(
                    (String) statement[0],
                    Arrays.stream(statement, 1, statement.length)
                            .map(value -> value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value)
                            .toArray());
        }
    }

    @Override
    public long getEpoch() {
        return ClusterMetadata.current().epoch.getEpoch();
    }

    private static void awaitCompactions() {
        while (CompactionManager.instance.hasOngoingOrPendingTasks()) {
            Uninterruptibles.sleepUninterruptibly(200, TimeUnit.MILLISECONDS);
        }
    }

    private static void commitWithPlacements(ClusterMetadata next) {
        ClusterMetadataService service = ClusterMetadataService.instance();
        Epoch epoch = next.epoch;
        DataPlacements placements = service.placementProvider()
                .calculatePlacements(epoch, next.tokenMap.toRanges(), next, next.schema.getKeyspaces());
        service.forceSnapshot(
                next.transformer().with(placements).build().metadata.forceEpoch(epoch));
        service.triggerSnapshot();
    }

    private static String getDatacenter() {
        return DatabaseDescriptor.getLocator().local().datacenter;
    }
}
