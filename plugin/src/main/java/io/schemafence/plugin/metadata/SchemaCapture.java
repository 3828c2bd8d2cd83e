package io.schemafence.plugin.metadata;

import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.plugin.schema.SchemaIndexer;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import java.io.IOException;
import java.time.Duration;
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
                .addAllTableCreations(
                        placements.listCreations(request.getOldestSnapshotEpoch(), request.getMinimumEpoch()))
                .setSchemaDifference(indexer.indexSchema(metadata).describeDifference(request.getKnownBucketDigests()))
                .addAllMembers(ClusterMembers.listMembersWithTokens(metadata))
                .build();
    }
}
