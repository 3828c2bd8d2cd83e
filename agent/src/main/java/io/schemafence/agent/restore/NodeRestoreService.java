package io.schemafence.agent.restore;

import com.google.protobuf.Empty;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.schemafence.agent.backup.CallErrors;
import io.schemafence.agent.rate.CpuPriority;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.CheckPeersRequest;
import io.schemafence.protocol.agent.CheckPeersResponse;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.FreeSpace;
import io.schemafence.protocol.agent.FreeSpaceRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.ReadSavedGrantsRequest;
import io.schemafence.protocol.agent.SizeRatios;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.pack.Blobs;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Serves the data path of restores on this node. restore.proto states the contract of each call. */
public final class NodeRestoreService extends NodeRestoreGrpc.NodeRestoreImplBase {
    private final NodeStaging staging;
    private final CpuPriority priority;

    public NodeRestoreService(NodeStaging staging, CpuPriority priority) {
        this.priority = priority;
        this.staging = staging;
    }

    @Override
    public void describeSource(DescribeSourceRequest request, StreamObserver<SourceDescription> observer) {
        answerUntilCancelled(observer, () -> staging.describeSource(request));
    }

    @Override
    public void measureSizeRatios(StagingPlan plan, StreamObserver<SizeRatios> observer) {
        answerUntilCancelled(observer, () -> staging.measureSizeRatios(expandDefinitions(plan)));
    }

    @Override
    public void measureFreeSpace(FreeSpaceRequest request, StreamObserver<FreeSpace> observer) {
        answerUntilCancelled(observer, () -> staging.measureFreeSpace(request));
    }

    @Override
    public void checkPeers(CheckPeersRequest request, StreamObserver<CheckPeersResponse> observer) {
        CallErrors.answerCall(observer, () -> staging.checkPeers(request));
    }

    @Override
    public void readSavedGrants(ReadSavedGrantsRequest request, StreamObserver<Grants> observer) {
        answerUntilCancelled(observer, () -> staging.readSavedGrants(request));
    }

    @Override
    public void readKeyStrings(StagingPlan plan, StreamObserver<KeyStrings> observer) {
        answerUntilCancelled(observer, () -> staging.readKeyStrings(plan));
    }

    @Override
    public void stageTables(StagingPlan plan, StreamObserver<Empty> observer) {
        CallErrors.answerCall(observer, () -> {
            staging.startJob(expandDefinitions(plan));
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
        if (request.getYieldsProcessor()) {
            priority.yieldRestore();
        }
        CallErrors.answerCall(observer, () -> getJob(request.getRestoreId()).awaitMilestone(request));
    }

    @Override
    public void endRestore(EndRestoreRequest request, StreamObserver<Empty> observer) {
        CallErrors.answerCall(observer, () -> {
            staging.endRestore(new RestoreId(request.getRestoreId()), request.getStagingKey());
            return Empty.getDefaultInstance();
        });
    }

    private static StagingPlan expandDefinitions(StagingPlan plan) {
        StagingPlan.Builder expanded = plan.toBuilder();
        for (KeyspaceStagingPlan.Builder keyspace : expanded.getKeyspacesBuilderList()) {
            if (!keyspace.getCompressedDefinitions().isEmpty()) {
                keyspace.mergeFrom(Blobs.parseMessage(
                                "compressed_definitions",
                                keyspace.getCompressedDefinitions().toByteArray(),
                                KeyspaceStagingPlan.parser()))
                        .clearCompressedDefinitions();
            }
        }
        return expanded.build();
    }

    /** Interrupts {@code handler} once the manager cancels the call, or loses its connection. */
    private static <T> void answerUntilCancelled(StreamObserver<T> observer, Callable<T> handler) {
        FutureTask<T> task = new FutureTask<>(handler);
        Context.current().addListener(context -> task.cancel(true), Runnable::run);
        task.run();
        CallErrors.answerCall(observer, task::get);
    }

    private RestoreJob getJob(String restoreId) {
        return staging.findJob(new RestoreId(restoreId))
                .orElseThrow(() -> Status.NOT_FOUND
                        .withDescription(restoreId + " is not running on this agent")
                        .asRuntimeException());
    }
}
