package io.schemafence.agent.restore;

import com.google.protobuf.Empty;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.agent.AwaitRestoreRequest;
import io.schemafence.protocol.agent.EndRestoreRequest;
import io.schemafence.protocol.agent.ImportTablesRequest;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.NodeRestoreProgress;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.PluginClient;
import io.schemafence.repository.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;

/** Serves the data path of restores on this node. restore.proto states the contract of each call. */
public final class NodeRestoreService extends NodeRestoreGrpc.NodeRestoreImplBase implements Closeable {
    private static final int MANIFEST_THREAD_COUNT = 8;

    private final ObjectStore store;
    private final StagingClient plugin;
    private final ExecutorService manifestReaders =
            StagingPipeline.createThreadPool("restore-manifest", MANIFEST_THREAD_COUNT);
    private final Map<RestoreId, RestoreJob> jobs = new ConcurrentHashMap<>();

    public NodeRestoreService(ObjectStore store, PluginClient plugin, Path pluginSocket) {
        this.store = store;
        this.plugin = new StagingClient(plugin, pluginSocket);
    }

    @Override
    public void estimateRestore(StagingPlan plan, StreamObserver<RestoreEstimate> observer) {
        sendReply(
                observer,
                () -> NodePlan.resolvePlan(plan, store, plugin, manifestReaders).estimateSize());
    }

    @Override
    public void stageTables(StagingPlan plan, StreamObserver<Empty> observer) {
        sendReply(observer, () -> startJob(plan));
    }

    @Override
    public void importTables(ImportTablesRequest request, StreamObserver<Empty> observer) {
        sendReply(observer, () -> {
            getJob(request.getRestoreId()).releaseTables(request);
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public void awaitRestore(AwaitRestoreRequest request, StreamObserver<NodeRestoreProgress> observer) {
        sendReply(observer, () -> getJob(request.getRestoreId()).awaitMilestone(request));
    }

    @Override
    public void endRestore(EndRestoreRequest request, StreamObserver<Empty> observer) {
        sendReply(observer, () -> endJob(new RestoreId(request.getRestoreId())));
    }

    /** Stops all restores and keeps their staging areas, so that they resume after a restart. */
    @Override
    public synchronized void close() throws IOException {
        for (RestoreJob job : jobs.values()) {
            job.close();
        }
        manifestReaders.shutdownNow();
    }

    private synchronized Empty startJob(StagingPlan plan) throws IOException {
        RestoreId restoreId = new RestoreId(plan.getRestoreId());
        RestoreJob job = jobs.get(restoreId);
        if (job == null || job.hasFailed()) {
            stopJob(restoreId);
            jobs.put(
                    restoreId,
                    new RestoreJob(
                            restoreId, NodePlan.resolvePlan(plan, store, plugin, manifestReaders), store, plugin));
        }
        return Empty.getDefaultInstance();
    }

    private synchronized Empty endJob(RestoreId restoreId) throws IOException {
        stopJob(restoreId);

        StagingArea.deleteArea(NodePlan.getDataDirectories(plugin.getTarget(List.of())), restoreId);
        return Empty.getDefaultInstance();
    }

    private void stopJob(RestoreId restoreId) throws IOException {
        RestoreJob job = jobs.remove(restoreId);
        if (job != null) {
            job.close();
        }
    }

    private RestoreJob getJob(String restoreId) {
        RestoreJob job = jobs.get(new RestoreId(restoreId));
        if (job == null) {
            throw Status.NOT_FOUND
                    .withDescription(restoreId + " is not running on this agent")
                    .asRuntimeException();
        }
        return job;
    }

    private static <T> void sendReply(StreamObserver<T> observer, Callable<T> handler) {
        try {
            observer.onNext(handler.call());
            observer.onCompleted();
        } catch (StatusRuntimeException e) {
            observer.onError(e);
        } catch (Exception e) {
            Status status = StagingClient.isRetryable(e) ? Status.UNAVAILABLE : Status.FAILED_PRECONDITION;
            observer.onError(status.withDescription(TableRestoreException.describeFailure(e))
                    .asRuntimeException());
        }
    }
}
