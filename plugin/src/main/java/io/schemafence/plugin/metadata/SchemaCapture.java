package io.schemafence.plugin.metadata;

import io.schemafence.plugin.node.ClusterMembers;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.SchemaLayers;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Describes one immutable cluster metadata, as a delta if the caller holds the previous capture. Thread-safe. */
public final class SchemaCapture {
    private final SchemaConverter converter;
    private final PlacementLog placements;
    private final AtomicReference<Capture> lastCapture =
            new AtomicReference<>(new Capture(ClusterSchema.getDefaultInstance()));

    private record Capture(String id, ClusterSchema schema) {
        Capture(ClusterSchema schema) {
            this(UUID.randomUUID().toString(), schema);
        }
    }

    public SchemaCapture(SchemaConverter converter, PlacementLog placements) {
        this.converter = converter;
        this.placements = placements;
    }

    public CaptureSchemaResponse captureSchema(CaptureSchemaRequest request) throws IOException {
        ClusterMetadata metadata = DecidedMetadata.resolveEpoch(
                request.getMinimumEpoch(), Duration.ofMillis(request.getTimeoutMillis()), placements::recordMetadata);
        long epoch = metadata.epoch.getEpoch();
        Capture capture = new Capture(converter.convertSchema(metadata));
        Capture previous = Objects.requireNonNull(lastCapture.getAndSet(capture));
        boolean isDelta = previous.id().equals(request.getKnownCaptureId());
        long fromEpoch = request.getPlacementHistoryFromEpoch();
        return placements
                .describeHistory(fromEpoch == 0 ? epoch : Math.min(fromEpoch, epoch), metadata)
                .setEpoch(epoch)
                .setCaptureId(capture.id())
                .setIsDelta(isDelta)
                .setSchemaLayer(SchemaLayers.computeDelta(
                        isDelta ? previous.schema() : ClusterSchema.getDefaultInstance(), capture.schema()))
                .addAllMembers(ClusterMembers.listMembersWithTokens(metadata))
                .build();
    }
}
