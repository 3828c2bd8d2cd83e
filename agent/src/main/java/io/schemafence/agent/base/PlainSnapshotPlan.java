package io.schemafence.agent.base;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.reuse.ReuseIndex;
import io.schemafence.agent.reuse.ReuseScope;
import io.schemafence.agent.reuse.SavedObjects;
import io.schemafence.agent.source.NodeSnapshot;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.upload.BaseEntries;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.agent.upload.Uploader;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** A snapshot of every selected table, which neither uses nor yields bases. */
public final class PlainSnapshotPlan implements SnapshotPlan {
    private final Uploader uploader;
    private final ReuseScope scope;
    private final Future<ReuseIndex> reuseIndex;

    /** Starts to load the index. */
    public PlainSnapshotPlan(Uploader uploader, ReuseScope scope, ExecutorService executor) {
        this.uploader = uploader;
        this.scope = scope;
        this.reuseIndex = executor.submit(() -> uploader.loadReuseIndex(scope, SavedObjects.NONE));
    }

    @Override
    public NodeSnapshot createSnapshot(
            SnapshotClient snapshots, CreateSnapshotRequest.Builder request, long maxPinBytes) throws IOException {
        return snapshots.createSnapshot(scope.hostId(), request);
    }

    @Override
    public void prepareUpload(PinnedSnapshot snapshot) throws ExecutionException, InterruptedException {
        reuseIndex.get();
    }

    @Override
    public UploadResult uploadSnapshot(
            PinnedSnapshot snapshot, SnapshotSource source, Throttle throttle, UploadCounters counters)
            throws IOException, ExecutionException, InterruptedException {
        return uploader.uploadSnapshot(scope, reuseIndex.get(), source, BaseEntries.NONE, throttle, counters);
    }

    @Override
    public void close() {
        reuseIndex.cancel(false);
    }
}
