package io.schemafence.agent.restore;

import com.google.protobuf.Empty;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ReadSavedGrantsRequest;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.Grants;

/** Serves the data path of restores on this node. restore.proto states the contract of each call. */
public final class NodeRestoreService extends NodeRestoreGrpc.NodeRestoreImplBase {
    private final NodeStaging staging;

    public NodeRestoreService(NodeStaging staging) {
        this.staging = staging;
    }

    @Override
    public void estimateRestore(StagingPlan plan, StreamObserver<RestoreEstimate> observer) {
        CallErrors.answerCall(observer, () -> staging.estimateRestore(plan));
    }

    @Override
    public void readSavedGrants(ReadSavedGrantsRequest request, StreamObserver<Grants> observer) {
        CallErrors.answerCall(observer, () -> staging.readSavedGrants(request));
    }

    @Override
    public void readKeyStrings(StagingPlan plan, StreamObserver<KeyStrings> observer) {
        CallErrors.answerCall(observer, () -> staging.readKeyStrings(plan));
    }

    @Override
    public void stageTables(StagingPlan plan, StreamObserver<Empty> observer) {
        CallErrors.answerCall(observer, () -> {
            staging.startJob(plan);
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void importTables(ImportTablesRequest request, StreamObserver<Empty> observer) {
        CallErrors.answerCall(observer, () -> {
            getJob(request.getRestoreId()).releaseTables(request);
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void awaitRestore(AwaitRestoreRequest request, StreamObserver<NodeRestoreProgress> observer) {
        CallErrors.answerCall(observer, () -> getJob(request.getRestoreId()).awaitMilestone(request));
    }

    @Override
    public void endRestore(EndRestoreRequest request, StreamObserver<Empty> observer) {
        CallErrors.answerCall(observer, () -> {
            staging.endRestore(new RestoreId(request.getRestoreId()));
            return Empty.getDefaultInstance();
        });
    }

    private RestoreJob getJob(String restoreId) {
        return staging.findJob(new RestoreId(restoreId))
                .orElseThrow(() -> Status.NOT_FOUND
                        .withDescription(restoreId + " is not running on this agent")
                        .asRuntimeException());
    }
}
