package io.schemafence.agent.backup;

import com.google.protobuf.ByteString;
import io.schemafence.agent.source.NodeSnapshot;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.repository.pack.Blobs;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.util.stream.Collectors;

/** Checks an uploaded snapshot against a schema and writes its node manifest. Thread-safe. */
final class AttemptFinisher {
    private final ObjectStore store;

    private final SchemaCheck schemaCheck;
    private final Uploader uploader;
    private final ManifestAuditor auditor;

    AttemptFinisher(ObjectStore store, SnapshotClient snapshots, Uploader uploader, ManifestAuditor auditor) {
        this.uploader = uploader;
        this.store = store;

        schemaCheck = new SchemaCheck(store, snapshots);
        this.auditor = auditor;
    }

    /** Waits for the upload first, so that its buffers and the schema are not needed at the same time. */
    FinishAttemptResponse finishAttempt(Attempt attempt, FinishAttemptRequest request) throws IOException {
        NodeSnapshot snapshot = attempt.awaitSnapshot();
        NodeManifest.Builder manifest = describeSnapshot(attempt, snapshot);
        UploadResult uploaded = attempt.awaitUpload();
        if (!schemaCheck.checkSnapshot(
                attempt, request, snapshot.pinned(), uploaded.entries().listHeaderGroups(), manifest)) {
            return FinishAttemptResponse.newBuilder().setSchemaUnknown(true).build();
        }
        UploadResult result = uploaded.omitTables(SchemaCheck.listOmittedIds(request, snapshot.pinned()).stream()
                .map(TableId::fromBytes)
                .collect(Collectors.toSet()));
        long uploadedBytes = manifest.getUploadedBytes() + result.uploadedBytes();
        NodeManifest finished = manifest.mergeFrom(result.toManifest())
                .setUploadedBytes(uploadedBytes)
                .build();
        return writeManifest(attempt, finished);
    }

    private FinishAttemptResponse writeManifest(Attempt attempt, NodeManifest finished) {
        byte[] content = NodeManifests.encodeManifest(finished);
        BlobReference reference;
        if (content.length <= attempt.getMaxEmbeddedManifestBytes()
                && !uploader.getAudit().needsWitness(finished)) {
            reference = Blobs.createReference("", 0, content);
            if (attempt.findPointSeries().isEmpty()) {
                uploader.cacheManifest(reference, finished);
            }
        } else {
            reference = attempt.findPointSeries()
                    .map(seriesId -> NodeManifests.writeForPoint(store, seriesId, finished))
                    .orElseGet(() -> uploader.writeManifest(finished));
        }
        auditor.recordManifest(reference, finished);
        return FinishAttemptResponse.newBuilder()
                .setManifest(reference)
                .setManifestContent(ByteString.copyFrom(content))
                .build();
    }

    private static NodeManifest.Builder describeSnapshot(Attempt attempt, NodeSnapshot snapshot) {
        PinnedSnapshot pinned = snapshot.pinned();
        NodeManifest.Builder manifest = NodeManifest.newBuilder()
                .setBackupId(attempt.getBackupId().value())
                .setAttemptId(attempt.getId().value())
                .setHostId(attempt.getScope().hostId().toBytes())
                .setCassandraVersion(snapshot.stateBefore().getCassandraVersion())
                .setStartEpoch(pinned.getStartEpoch())
                .setSnapshotEpoch(pinned.getEpoch())
                .addAllUnsavedTableIds(pinned.getCutResult().getUnsavedTableIdsList())
                .addAllViewSizes(pinned.getViewSizesList())
                .setNodeReady(pinned.getReady());
        pinned.getFillingTablesList()
                .forEach(table -> manifest.addFillingTables(
                        TableFinding.newBuilder().setTableId(table.getTableId()).setDetail(table.getRestoreId())));
        return manifest;
    }
}
