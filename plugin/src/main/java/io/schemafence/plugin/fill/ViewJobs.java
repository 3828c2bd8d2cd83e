package io.schemafence.plugin.fill;

import io.schemafence.plugin.metadata.LogCatchUp;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.protocol.fill.WriteViewRowsRequest;
import io.schemafence.protocol.fill.WriteViewRowsResponse;
import io.schemafence.protocol.plugin.CallStatus;
import io.schemafence.protocol.plugin.PluginException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Runs one {@link ViewWriter} at a time. A restore's newest request stops its earlier ones. Thread-safe. */
final class ViewJobs implements AutoCloseable {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
    private static final long WAIT_MILLIS = 2_000;

    private record Job(WriteViewRowsRequest request, ViewWriter writer, Future<WriteViewRowsResponse> result) {}

    private final ExecutorService executor = new ThreadPoolExecutor(
            0, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), PluginThreads.createFactory("views"));
    private final Map<String, Job> jobs = new ConcurrentHashMap<>();

    WriteViewRowsResponse writeViewRows(WriteViewRowsRequest request) throws InterruptedException {
        ClusterMetadata metadata = LogCatchUp.awaitEpoch(request.getMinimumEpoch(), CATCH_UP_TIMEOUT);
        Job job = obtainJob(request, metadata);
        try {
            WriteViewRowsResponse response = job.result().get(WAIT_MILLIS, TimeUnit.MILLISECONDS);
            jobs.remove(request.getRestoreId(), job);
            return response;
        } catch (TimeoutException e) {
            return WriteViewRowsResponse.getDefaultInstance();
        } catch (ExecutionException e) {
            jobs.remove(request.getRestoreId(), job);
            throw new PluginException(CallStatus.Code.UNAVAILABLE, "Cannot write view rows: " + e.getCause(), e);
        }
    }

    /** Interrupts no job, because that would close a file of Cassandra that it is reading. */
    @Override
    public void close() {
        executor.shutdown();
        jobs.values().forEach(job -> job.writer().stopWriting());
    }

    private synchronized Job obtainJob(WriteViewRowsRequest request, ClusterMetadata metadata) {
        Job earlier = jobs.get(request.getRestoreId());
        if (earlier != null) {
            if (earlier.request().equals(request)) {
                return earlier;
            }
            earlier.writer().stopWriting();
        }
        ViewWriter writer = new ViewWriter(request, metadata);
        Job job = new Job(request, writer, executor.submit(writer::writeViewRows));
        jobs.put(request.getRestoreId(), job);
        return job;
    }
}
