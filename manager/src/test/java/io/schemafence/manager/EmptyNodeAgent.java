package io.schemafence.manager;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.agent.AuditRequest;
import io.schemafence.protocol.agent.AuditResponse;
import io.schemafence.protocol.agent.AwaitProgressRequest;
import io.schemafence.protocol.agent.EndBackupRequest;
import io.schemafence.protocol.agent.EndBackupResponse;
import io.schemafence.protocol.agent.FinishAttemptRequest;
import io.schemafence.protocol.agent.FinishAttemptResponse;
import io.schemafence.protocol.agent.NodeBackupGrpc;
import io.schemafence.protocol.agent.StartAttemptRequest;
import io.schemafence.protocol.agent.StartAttemptResponse;
import io.schemafence.protocol.agent.UploadProgress;
import io.schemafence.protocol.fill.RestoreProtocol;
import io.schemafence.protocol.format.DataGapReport;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.plugin.BackupProtocol;
import io.schemafence.protocol.plugin.CaptureSchemaRequest;
import io.schemafence.protocol.plugin.CaptureSchemaResponse;
import io.schemafence.protocol.plugin.ClusterMember;
import io.schemafence.protocol.plugin.NodeState;
import io.schemafence.protocol.plugin.NodeStateRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesRequest;
import io.schemafence.protocol.schema.ApplySchemaChangesResponse;
import io.schemafence.protocol.schema.NodeSchemaChangesGrpc;
import io.schemafence.repository.manifest.NodeManifests;
import io.schemafence.store.ObjectStore;
import java.util.List;
import java.util.function.Supplier;

/** The agent service of a node without data. It answers at once, so a backup's time is the manager's. */
final class EmptyNodeAgent extends NodeBackupGrpc.NodeBackupImplBase {
    private final CaptureSchemaResponse metadata;
    private final Supplier<IndexedSchema> schema;
    private final ByteString hostId;
    private final String address;
    private final ObjectStore store;

    EmptyNodeAgent(CaptureSchemaResponse metadata, ClusterMember member, ObjectStore store) {
        this.metadata = metadata;
        schema = Suppliers.memoize(
                () -> IndexedSchema.of(metadata.getSchemaDifference().getSchema()));
        hostId = member.getHostId();
        address = member.getAddress();
        this.store = store;
    }

    @Override
    public void getNodeState(NodeStateRequest request, StreamObserver<NodeState> observer) {
        sendResponse(observer, getState(request));
    }

    private NodeState getState(NodeStateRequest request) {
        return NodeState.newBuilder()
                .setAgentBackupProtocolVersion(BackupProtocol.VERSION)
                .setPluginBackupProtocolVersion(BackupProtocol.VERSION)
                .setHostId(hostId)
                .setAddress(address)
                .setNodeFingerprint(hostId)
                .setReady(true)
                .setPluginProtocolVersion(RestoreProtocol.VERSION)
                .setDataGaps(DataGapReport.newBuilder().setEpoch(metadata.getEpoch()))
                .setEpoch(GeneratedRing.EPOCH)
                .addAllMembers(request.getIncludeMembers() ? metadata.getMembersList() : List.of())
                .build();
    }

    @Override
    public void captureSchema(CaptureSchemaRequest request, StreamObserver<CaptureSchemaResponse> observer) {
        sendResponse(
                observer,
                metadata.toBuilder()
                        .setBarrierEpoch(GeneratedRing.EPOCH)
                        .setSchemaDifference(schema.get().describeDifference(request.getKnownBucketDigests()))
                        .build());
    }

    @Override
    public void startAttempt(StartAttemptRequest request, StreamObserver<StartAttemptResponse> observer) {
        sendResponse(
                observer,
                StartAttemptResponse.newBuilder()
                        .setStateBefore(getState(NodeStateRequest.getDefaultInstance()))
                        .setSnapshotEpoch(GeneratedRing.EPOCH)
                        .build());
    }

    @Override
    public void awaitProgress(AwaitProgressRequest request, StreamObserver<UploadProgress> observer) {
        sendResponse(
                observer,
                UploadProgress.newBuilder()
                        .setState(UploadProgress.State.UPLOADED)
                        .build());
    }

    @Override
    public void finishAttempt(FinishAttemptRequest request, StreamObserver<FinishAttemptResponse> observer) {
        NodeManifest manifest = NodeManifest.newBuilder()
                .setFormatVersion(NodeManifests.FORMAT_VERSION)
                .setBackupId(request.getBackupId())
                .setAttemptId(request.getAttemptId())
                .setHostId(hostId)
                .setNodeReady(true)
                .setSnapshotEpoch(GeneratedRing.EPOCH)
                .setCheckedSchema(request.getSchema())
                .build();
        sendResponse(
                observer,
                FinishAttemptResponse.newBuilder()
                        .setManifest(NodeManifests.write(store, manifest))
                        .setManifestContent(ByteString.copyFrom(NodeManifests.encodeManifest(manifest)))
                        .build());
    }

    @Override
    public void audit(AuditRequest request, StreamObserver<AuditResponse> observer) {
        sendResponse(
                observer,
                AuditResponse.newBuilder()
                        .setLacksRoot(store.findSize(request.getRootKey()).isEmpty())
                        .build());
    }

    @Override
    public void endBackup(EndBackupRequest request, StreamObserver<EndBackupResponse> observer) {
        sendResponse(observer, EndBackupResponse.getDefaultInstance());
    }

    private static <T> void sendResponse(StreamObserver<T> observer, T response) {
        observer.onNext(response);
        observer.onCompleted();
    }

    /** Accepts every definition. */
    static final class SchemaService extends NodeSchemaChangesGrpc.NodeSchemaChangesImplBase {
        @Override
        public void applySchemaChanges(
                ApplySchemaChangesRequest request, StreamObserver<ApplySchemaChangesResponse> observer) {
            observer.onNext(ApplySchemaChangesResponse.getDefaultInstance());
            observer.onCompleted();
        }
    }
}
