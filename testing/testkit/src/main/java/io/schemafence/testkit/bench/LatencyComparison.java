package io.schemafence.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.dataset.Traffic.RequestKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Alternates backups with control windows, and assigns each request to the window in which it ends. */
public final class LatencyComparison {
    /** The name of a timed backup's figures. */
    public static final String MEASURED_BACKUP = "backup under load";

    private static final String WARM_UP = "warm-up";

    private final List<Histogram> windows = new ArrayList<>();
    private final Traffic traffic;
    private final Report report;
    private final Consumer<Histogram> windowListener;

    /** {@code windowListener} receives the latencies of each window in nanoseconds, with a tag such as {@code READ-control}. */
    public LatencyComparison(Traffic traffic, Report report, Consumer<Histogram> windowListener) {
        this.windowListener = windowListener;
        this.traffic = traffic;
        this.report = report;
    }

    /**
     * Runs one warm-up and {@code runCount} measured backups. {@code backup} receives the name of its figure. The
     * services run in the control windows, so the ratios omit the cost of their background work.
     */
    public void compareWindows(int runCount, Duration window, Consumer<String> backup) {
        runWarmUp(window, backup);
        recordLatencies(WARM_UP);
        for (int run = 0; run < runCount; run++) {
            recordWindow(LatencyRatios.CONTROL, window);
            recordBackup(backup);
        }
        // Latency drifts as the data grows, so every backup has a control window on both sides.
        recordWindow(LatencyRatios.CONTROL, window);
        LatencyRatios.reportRatios(windows, report);
    }

    /**
     * Like {@link #compareWindows}, but each control window is a {@code pause}. In the first half of the {@code window}
     * between a pause and a backup, the services work off the pause's backlog, so that half is reported separately.
     */
    public void compareWithPauses(int runCount, Duration window, Consumer<String> backup, ServicePause pause) {
        runWarmUp(window, backup);
        recordPause(WARM_UP, pause);
        for (int run = 0; run < runCount; run++) {
            recordWindow(LatencyRatios.CATCH_UP, window.dividedBy(2));
            recordWindow(LatencyRatios.BACKGROUND, window.dividedBy(2));
            recordBackup(backup);
            recordPause(LatencyRatios.BACKGROUND, pause);
        }
        LatencyRatios.reportRatios(windows, report);
    }

    private static void runWarmUp(Duration window, Consumer<String> backup) {
        Uninterruptibles.sleepUninterruptibly(window);
        backup.accept("warm-up backup");
    }

    private void recordBackup(Consumer<String> backup) {
        backup.accept(MEASURED_BACKUP);
        recordLatencies(LatencyRatios.BACKUP);
    }

    private void recordPause(String precedingWindow, ServicePause pause) {
        pause.awaitStart();
        recordLatencies(precedingWindow);
        pause.awaitEnd();
        recordLatencies(LatencyRatios.CONTROL);
    }

    private void recordWindow(String window, Duration duration) {
        Uninterruptibles.sleepUninterruptibly(duration);
        recordLatencies(window);
    }

    private void recordLatencies(String window) {
        for (RequestKind kind : RequestKind.values()) {
            Histogram latencies = traffic.drainLatencies(kind);
            latencies.setTag(LatencyRatios.formatTag(kind, window));
            windowListener.accept(latencies);
            windows.add(latencies);
            if (latencies.getTotalCount() > 0) {
                report.addSample(kind + " p99 in " + window + " window ms", LatencyRatios.getP99Millis(latencies));
            }
        }
    }
}
