package io.schemafence.testkit.bench;

import com.google.common.math.Quantiles;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects the samples of named figures, and logs each as it arrives. */
public final class Report {
    private final Map<String, List<Double>> samplesByFigure = new LinkedHashMap<>();
    private final PrintWriter log;

    public Report(PrintWriter log) {
        this.log = log;
    }

    public synchronized void addSample(String figure, double value) {
        samplesByFigure.computeIfAbsent(figure, key -> new ArrayList<>()).add(value);
        log.printf(Locale.ROOT, "%s: %.3f%n", figure, value).flush();
    }

    synchronized double getLastSample(String figure) {
        List<Double> samples = samplesByFigure.getOrDefault(figure, List.of());
        return samples.get(samples.size() - 1);
    }

    /** Runs {@code action} and records its wall time as the figure {@code name + " s"}. */
    public void measureSeconds(String name, Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        addSample(name + " s", (System.nanoTime() - startNanos) / 1e9);
    }

    /** The median and range of one figure. */
    public record Summary(String figure, double median, double minimum, double maximum, List<Double> samples) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%s: median %.3f (%.3f to %.3f, n=%d)",
                    figure,
                    median,
                    minimum,
                    maximum,
                    samples.size());
        }
    }

    /** Summarizes every figure, with {@code mainFigure} last. */
    public synchronized List<Summary> summarizeFigures(String mainFigure) {
        List<Summary> summaries = new ArrayList<>();
        samplesByFigure.forEach((figure, samples) -> summaries.add(new Summary(
                figure,
                Quantiles.median().compute(samples),
                Collections.min(samples),
                Collections.max(samples),
                samples)));
        summaries.sort(Comparator.comparing(summary -> summary.figure().equals(mainFigure)));
        return summaries;
    }
}
