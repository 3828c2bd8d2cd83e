package io.schemafence.agent.base;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.NodeSnapshot;
import io.schemafence.agent.source.SnapshotClient;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.plugin.CreateSnapshotRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.io.IOException;
import java.util.concurrent.ExecutionException;

/** What one attempt requests of the plugin, and how it stores the result. One thread calls the methods, in their order. */
public interface SnapshotPlan extends AutoCloseable {
    /** Takes the snapshot of {@code request}. See {@code CutRequest.max_pin_bytes}, which a plain snapshot ignores. */
    NodeSnapshot createSnapshot(SnapshotClient snapshots, CreateSnapshotRequest.Builder request, long maxPinBytes)
            throws IOException;

    /** Starts the work that {@code snapshot} permits, and waits for any listing that the audit requires. */
    void prepareUpload(PinnedSnapshot snapshot) throws ExecutionException, InterruptedException;

    UploadResult uploadSnapshot(
            PinnedSnapshot snapshot, SnapshotSource source, Throttle throttle, UploadCounters counters)
            throws IOException, ExecutionException, InterruptedException;

    @Override
    void close();
}
