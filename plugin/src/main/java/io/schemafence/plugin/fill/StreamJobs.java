package io.schemafence.plugin.fill;

import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.fill.KeyspaceStream;
import io.schemafence.protocol.fill.StreamRangesRequest;
import io.schemafence.protocol.fill.StreamRangesResponse;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs the streams that managers ask for, one keyspace at a time, and remembers which have finished. Thread-safe. */
final class StreamJobs implements AutoCloseable {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
    private static final long WAIT_MILLIS = 2_000;

    private final ExecutorService executor = new ThreadPoolExecutor(
            0, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), PluginThreads.createFactory("fill"));
    private final Map<String, Set<KeyspaceStream>> finishedStreams = new ConcurrentHashMap<>();
    private final Map<String, Future<?>> jobs = new ConcurrentHashMap<>();

    StreamRangesResponse streamRanges(StreamRangesRequest request) throws InterruptedException {
        LogCatchUp.awaitEpoch(request.getMinimumEpoch(), CATCH_UP_TIMEOUT);
        String restoreId = request.getRestoreId();
        Set<KeyspaceStream> finished = finishedStreams.computeIfAbsent(restoreId, key -> ConcurrentHashMap.newKeySet());
        if (!finished.containsAll(request.getStreamsList())) {
            awaitJob(
                    restoreId,
                    jobs.computeIfAbsent(
                            restoreId,
                            key -> executor.submit(() -> {
                                for (KeyspaceStream stream : request.getStreamsList()) {
                                    if (!finished.contains(stream)) {
                                        KeyspaceStreamer.streamKeyspace(stream);
                                        finished.add(stream);
                                    }
                                }
                                return finished;
                            })));
        }
        return StreamRangesResponse.newBuilder()
                .setFinished(finished.containsAll(request.getStreamsList()))
                .build();
    }

    void forgetRestore(RestoreId id) {
        finishedStreams.remove(id.value());
        jobs.keySet().remove(id.value());
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void awaitJob(String restoreId, Future<?> job) throws InterruptedException {
        try {
            job.get(WAIT_MILLIS, TimeUnit.MILLISECONDS);
            jobs.remove(restoreId, job);
        } catch (TimeoutException e) {
            // The caller asks again.
        } catch (ExecutionException e) {
            jobs.remove(restoreId, job);
            throw e.getCause() instanceof PluginException failure
                    ? failure
                    : new PluginException(
                            CallStatus.Code.INTERNAL, "Streaming for " + restoreId + " failed: " + e.getCause(), e);
        }
    }
}
