package io.schemafence.plugin.node;

import com.google.common.primitives.Longs;
import io.schemafence.protocol.plugin.ClientLatencySample;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.metrics.ClientRequestsMetricsHolder;
import org.apache.cassandra.utils.EstimatedHistogram;

/** Reads the node's latency histograms of coordinated requests. */
public final class ClientLatency {
    private ClientLatency() {}

    /** Counts the requests that the node coordinated, and those that it executed as a replica. */
    public static long countRequests() {
        return ClientRequestsMetricsHolder.readMetrics.latency.getCount()
                + ClientRequestsMetricsHolder.writeMetrics.latency.getCount()
                + countReplicaRequests();
    }

    private static long countReplicaRequests() {
        return Stage.READ.executor().getCompletedTaskCount()
                + Stage.MUTATION.executor().getCompletedTaskCount();
    }

    public static ClientLatencySample readSample() {
        long[] readCounts =
                ClientRequestsMetricsHolder.readMetrics.latency.getSnapshot().getValues();
        long[] writeCounts =
                ClientRequestsMetricsHolder.writeMetrics.latency.getSnapshot().getValues();
        return ClientLatencySample.newBuilder()
                .addAllBucketUpperBoundsMicros(
                        Longs.asList(EstimatedHistogram.newOffsets(readCounts.length - 1, false)))
                .addAllReadCounts(Longs.asList(readCounts))
                .addAllWriteCounts(Longs.asList(writeCounts))
                .setReplicaRequestCount(countReplicaRequests())
                .build();
    }
}
