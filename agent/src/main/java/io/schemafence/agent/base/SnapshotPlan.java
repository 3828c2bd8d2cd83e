package io.schemafence.agent.base;

import io.schemafence.agent.rate.Throttle;
import io.schemafence.agent.source.SnapshotSource;
import io.schemafence.agent.upload.UploadCounters;
import io.schemafence.agent.upload.UploadResult;
import io.schemafence.protocol.log.CutRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** What one attempt requests of the plugin, and how it stores the result. One thread calls the methods, in their order. */
public interface SnapshotPlan extends AutoCloseable {
    /** Returns empty for a plain snapshot. */
    Optional<CutRequest> findCutRequest();

    /** Starts the work that {@code snapshot} permits, and waits for any listing that the audit requires. */
    void prepareUpload(PinnedSnapshot snapshot) throws ExecutionException, InterruptedException;

    UploadResult uploadSnapshot(
            PinnedSnapshot snapshot, SnapshotSource source, Throttle throttle, UploadCounters counters)
            throws IOException, ExecutionException, InterruptedException;

    @Override
    void close();
}
