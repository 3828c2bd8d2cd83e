package io.schemafence.testkit.bench;

import com.google.common.math.Quantiles;
import io.schemafence.testkit.dataset.Traffic.RequestKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Divides pooled p99 latencies by those of the control windows, with 90% bootstrap intervals. */
public final class LatencyRatios {
    static final String CONTROL = "control";
    static final String CATCH_UP = "catch-up";
    static final String BACKGROUND = "background";
    static final String BACKUP = "backup";

    private static final int RESAMPLE_COUNT = 400;

    /** Resampling fewer pairs gives an interval that is much too narrow. */
    private static final int MIN_INTERVAL_PAIR_COUNT = 4;

    private record WindowPair(Histogram control, Histogram treatment) {}

    private LatencyRatios() {}

    static String formatTag(RequestKind kind, String window) {
        return kind + "-" + window;
    }

    /** Reports the ratios of {@code windows}, which are the tagged histograms of one or more runs, each run in order. */
    public static void reportRatios(List<Histogram> windows, Report report) {
        for (RequestKind kind : RequestKind.values()) {
            String backupTag = formatTag(kind, BACKUP);
            String backgroundTag = formatTag(kind, BACKGROUND);
            List<WindowPair> backups = pairWindows(windows, kind, Set.of(backupTag));
            report.addSample(kind + " requests during backups", (double)
                    poolWindows(backups).treatment().getTotalCount());
            reportRatio(kind + " pooled", backups, report);
            if (windows.stream().anyMatch(window -> window.getTag().equals(backgroundTag))) {
                reportRatio(kind + " overall", pairWindows(windows, kind, Set.of(backupTag, backgroundTag)), report);
                reportRatio(kind + " background", pairWindows(windows, kind, Set.of(backgroundTag)), report);
                reportRatio(kind + " catch-up", pairWindows(windows, kind, Set.of(formatTag(kind, CATCH_UP))), report);
            }
            List<WindowPair> controls = IntStream.range(0, backups.size() / 2)
                    .mapToObj(index -> new WindowPair(
                            backups.get(2 * index).control(),
                            backups.get(2 * index + 1).control()))
                    .toList();
            reportRatio(kind + " control-to-control", controls, report);
        }
    }

    /** Pairs each control window with the sum of the windows up to the next one that have one of {@code tags}. */
    private static List<WindowPair> pairWindows(List<Histogram> windows, RequestKind kind, Set<String> tags) {
        List<WindowPair> pairs = new ArrayList<>();
        for (Histogram window : windows) {
            if (window.getTag().equals(formatTag(kind, CONTROL))) {
                pairs.add(new WindowPair(window, new Histogram(3)));
            } else if (tags.contains(window.getTag())) {
                pairs.get(pairs.size() - 1).treatment().add(window);
            }
        }
        return pairs;
    }

    private static void reportRatio(String name, List<WindowPair> pairs, Report report) {
        double ratio = computeRatio(pairs);
        if (Double.isNaN(ratio)) {
            return;
        }
        report.addSample(name + " p99 ms", getP99Millis(poolWindows(pairs).treatment()));
        report.addSample(name + " p99 ratio", ratio);
        if (pairs.size() >= MIN_INTERVAL_PAIR_COUNT) {
            reportInterval(name, pairs, report);
        }
    }

    private static void reportInterval(String name, List<WindowPair> pairs, Report report) {
        SplittableRandom random = new SplittableRandom(0);
        double[] resampledRatios = DoubleStream.generate(() -> computeRatio(random.ints(pairs.size(), 0, pairs.size())
                        .mapToObj(pairs::get)
                        .toList()))
                .filter(value -> !Double.isNaN(value))
                .limit(RESAMPLE_COUNT)
                .toArray();
        report.addSample(
                name + " p99 ratio lower bound",
                Quantiles.percentiles().index(5).compute(resampledRatios));
        report.addSample(
                name + " p99 ratio upper bound",
                Quantiles.percentiles().index(95).compute(resampledRatios));
    }

    /** Returns NaN if either side has no request. */
    private static double computeRatio(List<WindowPair> pairs) {
        WindowPair pooled = poolWindows(pairs);
        return getP99Millis(pooled.treatment()) / getP99Millis(pooled.control());
    }

    private static WindowPair poolWindows(List<WindowPair> pairs) {
        WindowPair pooled = new WindowPair(new Histogram(3), new Histogram(3));
        for (WindowPair pair : pairs) {
            pooled.control().add(pair.control());
            pooled.treatment().add(pair.treatment());
        }
        return pooled;
    }

    static double getP99Millis(Histogram latencies) {
        return latencies.getTotalCount() == 0 ? Double.NaN : latencies.getValueAtPercentile(99) / 1e6;
    }
}
