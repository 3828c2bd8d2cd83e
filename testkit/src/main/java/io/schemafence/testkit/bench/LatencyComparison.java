package io.schemafence.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.dataset.Traffic.RequestKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Compares the requests that end while a backup runs with those of the control windows between backups. */
public final class LatencyComparison {
    private final Map<String, Histogram> pooledLatencies = new HashMap<>();
    private final Traffic traffic;
    private final Report report;
    private final Consumer<Histogram> windowListener;

    /** {@code windowListener} receives the latencies of each window in nanoseconds, with a tag such as {@code READ-control}. */
    public LatencyComparison(Traffic traffic, Report report, Consumer<Histogram> windowListener) {
        this.windowListener = windowListener;
        this.traffic = traffic;
        this.report = report;
    }

    /** Runs one warm-up and {@code runCount} measured backups. {@code backup} receives the name of its figure. */
    public void compareWindows(int runCount, Duration window, Consumer<String> backup) {
        Uninterruptibles.sleepUninterruptibly(window);
        backup.accept("warm-up backup");
        recordLatencies("warm-up");
        for (int run = 0; run < runCount; run++) {
            Uninterruptibles.sleepUninterruptibly(window);
            recordLatencies("control");
            backup.accept("backup under load");
            recordLatencies("backup");
        }
        // Latency drifts as the data grows, so every backup has a control window on both sides.
        Uninterruptibles.sleepUninterruptibly(window);
        recordLatencies("control");
        for (RequestKind kind : RequestKind.values()) {
            Histogram duringBackups = getPooledLatencies(kind, "backup");
            report.addSample(kind + " requests during backups", (double) duringBackups.getTotalCount());
            if (duringBackups.getTotalCount() > 0) {
                report.addSample(
                        kind + " pooled p99 ratio",
                        getP99Millis(duringBackups) / getP99Millis(getPooledLatencies(kind, "control")));
            }
        }
    }

    private void recordLatencies(String window) {
        for (RequestKind kind : RequestKind.values()) {
            Histogram latencies = traffic.drainLatencies(kind);
            latencies.setTag(kind + "-" + window);
            windowListener.accept(latencies);
            getPooledLatencies(kind, window).add(latencies);
            if (latencies.getTotalCount() > 0) {
                report.addSample(kind + " p99 in " + window + " window ms", getP99Millis(latencies));
            }
        }
    }

    private Histogram getPooledLatencies(RequestKind kind, String window) {
        return pooledLatencies.computeIfAbsent(kind + window, key -> new Histogram(3));
    }

    private static double getP99Millis(Histogram latencies) {
        return latencies.getValueAtPercentile(99) / 1e6;
    }
}
