package io.schemafence.plugin.metadata;

import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.schema.SchemaIndexer;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ChangedTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Runs the barrier, and then describes one immutable cluster metadata by its difference from the caller's. Thread-safe. */
public final class SchemaCapture {
    private final SchemaIndexer indexer;
    private final PlacementLog placements;
    private final DecidedMetadata decided;

    public SchemaCapture(SchemaConverter converter, PlacementLog placements) {
        this.placements = placements;
        indexer = new SchemaIndexer(converter);
        decided = new DecidedMetadata(placements::recordMetadata);
    }

    public CaptureSchemaResponse captureSchema(CaptureSchemaRequest request) throws IOException, InterruptedException {
        long barrierEpoch = request.getRunBarrier() ? SchemaBarrier.readBarrier(decided) : 0;
        ClusterMetadata metadata = decided.resolveEpoch(
                Math.max(barrierEpoch, request.getMinimumEpoch()), Duration.ofMillis(request.getTimeoutMillis()));
        long epoch = metadata.epoch.getEpoch();
        long fromEpoch = request.getPlacementHistoryFromEpoch();
        return placements
                .describeHistory(fromEpoch == 0 ? epoch : Math.min(fromEpoch, epoch), metadata)
                .setEpoch(epoch)
                .setBarrierEpoch(barrierEpoch)
                .setChangedAfterEpoch(request.getChangedAfterEpoch())
                .addAllChangedTables(listChangedTables(metadata, request.getChangedAfterEpoch()))
                .addAllTableCreations(
                        placements.listCreations(request.getOldestSnapshotEpoch(), request.getMinimumEpoch()))
                .setSchemaDifference(indexer.indexSchema(metadata).describeDifference(request.getKnownBucketDigests()))
                .addAllMembers(ClusterMembers.listMembersWithTokens(metadata))
                .build();
    }

    private static List<ChangedTable> listChangedTables(ClusterMetadata metadata, long afterEpoch) {
        List<ChangedTable> tables = new ArrayList<>();
        for (KeyspaceMetadata keyspace : afterEpoch == 0 ? Keyspaces.NONE : metadata.schema.getKeyspaces()) {
            for (TableMetadata table : keyspace.tables) {
                if (table.epoch.getEpoch() > afterEpoch) {
                    tables.add(ChangedTable.newBuilder()
                            .setTableId(new TableId(table.id.asUUID()).toBytes())
                            .setEpoch(table.epoch.getEpoch())
                            .build());
                }
            }
        }
        return tables;
    }
}
