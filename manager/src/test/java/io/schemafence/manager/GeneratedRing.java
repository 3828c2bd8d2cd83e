package io.schemafence.manager;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.PlacementHistory;
import io.schemafence.protocol.plugin.RangeReplicas;
import io.schemafence.protocol.plugin.ReplicaPlacement;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;

/** The metadata of a ring with 16 tokens per node and three replicas, as a plugin would describe it. */
public final class GeneratedRing {
    static final long EPOCH = 100;
    private static final int TOKENS_PER_NODE = 16;
    private static final int TABLES_PER_KEYSPACE = 30;

    private GeneratedRing() {}

    public static CaptureSchemaResponse generateMetadata(String address, int nodeCount, int tableCount) {
        CaptureSchemaResponse.Builder metadata =
                CaptureSchemaResponse.newBuilder().setEpoch(EPOCH);
        PlacementHistory.Builder history = metadata.getPlacementHistoryBuilder().setComplete(true);
        for (int index = 0; index < nodeCount; index++) {
            ByteString hostId = new HostId(new UUID(0, index)).toBytes();
            metadata.addMembersBuilder()
                    .setHostId(hostId)
                    .setAddress(address)
                    .setState("JOINED")
                    .setAlive(true);
            history.addNodesBuilder().setHostId(hostId);
        }
        ReplicaPlacement.Builder placement = history.addPlacementsBuilder().putReplicationFactors("", 3);
        long start = Long.MIN_VALUE;
        for (long token : LongStream.concat(
                        new Random(1)
                                .longs((long) nodeCount * TOKENS_PER_NODE - 1)
                                .sorted(),
                        LongStream.of(Long.MAX_VALUE))
                .toArray()) {
            int owner = placement.getRangesCount() % nodeCount;
            metadata.getMembersBuilder(owner).addTokens(token);
            placement.addRanges(RangeReplicas.newBuilder()
                    .setRange(TokenRange.newBuilder().setStart(start).setEnd(token))
                    .addAllNodeIndexes(List.of(owner, (owner + 1) % nodeCount, (owner + 2) % nodeCount)));
            start = token;
        }
        ClusterSchema schema = generateSchema(tableCount);
        schema.getKeyspacesList().forEach(keyspace -> placement.addKeyspaces(keyspace.getName()));
        return metadata.setSchemaDifference(IndexedSchema.of(schema).describeDifference(ByteString.EMPTY))
                .build();
    }

    private static ClusterSchema generateSchema(int tableCount) {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder().setEpoch(EPOCH);
        for (int index = 0; index < tableCount; index++) {
            String keyspace = "keyspace" + (1_000 + index / TABLES_PER_KEYSPACE);
            if (index % TABLES_PER_KEYSPACE == 0) {
                schema.addKeyspacesBuilder().setName(keyspace);
            }
            schema.addTablesBuilder()
                    .setId(new TableId(new UUID(1, index)).toBytes())
                    .setKeyspace(keyspace)
                    .setName("table" + (100_000 + index))
                    .addColumnsBuilder()
                    .setName("id")
                    .setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY)
                    .setType(DataType.newBuilder().setKind(DataType.Kind.NATIVE).setName("int"));
        }
        return schema.build();
    }
}
