package io.schemafence.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import com.google.errorprone.annotations.FormatMethod;
import io.schemafence.testkit.bench.MachineSample.Counter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Formats, as Markdown tables, where the time of a series of backups went. */
public final class TimeBreakdown {
    private static final int SERIAL_REQUEST_COUNT = 6;
    private static final int SLOWEST_BACKUP_COUNT = 5;

    private final List<TimedBackup> backups;
    private final List<String> steps;
    private final List<String> lines = new ArrayList<>();

    private TimeBreakdown(List<TimedBackup> backups) {
        this.backups = backups;
        steps = backups.get(0).listSteps().stream()
                .filter(step ->
                        backups.stream().allMatch(timed -> timed.listSteps().contains(step)))
                .toList();
    }

    /** Each element of {@code machines} holds one machine's samples. Without any, their table is omitted. */
    public static String formatTables(List<TimedBackup> backups, List<List<MachineSample>> machines) {
        TimeBreakdown breakdown = new TimeBreakdown(backups);
        breakdown.addTotal();
        if (!breakdown.steps.isEmpty()) {
            breakdown.addPhases();
            breakdown.addDurations();
            breakdown.addManagerSteps();
            if (!machines.isEmpty()) {
                breakdown.addMachineUsage(machines);
            }
            breakdown.addLastNodes();
        }
        breakdown.addMissingNodes();
        return String.join("\n", breakdown.lines);
    }

    private void addTotal() {
        double requestSeconds = backups.get(0).storeRequestSeconds();
        addLine(
                "%d backups took %s s: median (worst). %d had all nodes. The limit is %.2f s: %d serial store requests of %.0f ms.",
                backups.size(),
                summarizeBackups(TimedBackup::seconds),
                backups.stream()
                        .filter(timed -> timed.backup().path("missing_nodes").isEmpty())
                        .count(),
                SERIAL_REQUEST_COUNT * requestSeconds,
                SERIAL_REQUEST_COUNT,
                requestSeconds * 1e3);
    }

    private void addPhases() {
        addHeader("Seconds until a step has ended: median backup (worst)", "Half of the nodes", "90%", "Last");
        for (String step : steps) {
            addLine(
                    "| %s | %s | %s | %s |",
                    step,
                    summarizeBackups(timed -> timed.getEndSeconds(step, 50)),
                    summarizeBackups(timed -> timed.getEndSeconds(step, 90)),
                    summarizeBackups(timed -> timed.getEndSeconds(step, 100)));
        }
        addLine("| restorable | | | %s |", summarizeBackups(TimedBackup::seconds));
    }

    private void addDurations() {
        addHeader("Seconds of one node in a step", "Mean", "Median", "p99");
        for (String step : steps) {
            List<Double> durations = backups.stream()
                    .flatMap(timed -> timed.listNodes().stream().map(node -> timed.getDurationSeconds(node, step)))
                    .toList();
            addLine(
                    "| %s | %.2f | %.2f | %.2f |",
                    step,
                    Stats.meanOf(durations),
                    Quantiles.median().compute(durations),
                    Quantiles.percentiles().index(99).compute(durations));
        }
    }

    private void addManagerSteps() {
        addHeader("Seconds of the manager in a step", "Median backup (worst)");
        backups.stream()
                .flatMap(timed -> timed.backup().path("step_millis").propertyStream())
                .map(Map.Entry::getKey)
                .distinct()
                .forEach(step -> addLine(
                        "| %s | %s |",
                        step,
                        summarizeBackups(timed ->
                                timed.backup().path("step_millis").path(step).asDouble() / 1e3)));
    }

    private void addMachineUsage(List<List<MachineSample>> machines) {
        addHeader("A machine, until 90% of the nodes had ended", "Mean", "Busiest", "Mean of the whole run");
        for (Counter counter : Counter.values()) {
            List<Double> rates = new ArrayList<>();
            List<Double> overallRates = new ArrayList<>();
            for (List<MachineSample> samples : machines) {
                NavigableMap<Long, Double> values = new TreeMap<>();
                samples.forEach(sample -> values.put(sample.unixMillis(), sample.getValue(counter)));
                rates.add(computeRateDuringBackups(values));
                overallRates.add(
                        (values.lastEntry().getValue() - values.firstEntry().getValue())
                                * 1e3
                                / (double) (values.lastKey() - values.firstKey()));
            }
            addLine(
                    "| %s | %.2f | %.2f | %.2f |",
                    counter.getRateLabel(), Stats.meanOf(rates), Collections.max(rates), Stats.meanOf(overallRates));
        }
    }

    private double computeRateDuringBackups(NavigableMap<Long, Double> values) {
        double increase = 0;
        double seconds = 0;
        for (TimedBackup timed : backups) {
            double durationSeconds = timed.getEndSeconds(steps.get(steps.size() - 1), 90);
            long startMillis = timed.requestUnixMillis();
            increase += interpolateValue(values, startMillis + Math.round(durationSeconds * 1e3))
                    - interpolateValue(values, startMillis);
            seconds += durationSeconds;
        }
        return increase / seconds;
    }

    private static double interpolateValue(NavigableMap<Long, Double> values, long unixMillis) {
        Map.Entry<Long, Double> before = values.floorEntry(unixMillis);
        Map.Entry<Long, Double> after = values.higherEntry(unixMillis);
        if (before == null || after == null) {
            throw new IllegalArgumentException("a machine has no samples around the Unix time " + unixMillis + " ms");
        }
        double fraction = (double) (unixMillis - before.getKey()) / (double) (after.getKey() - before.getKey());
        return before.getValue() + fraction * (after.getValue() - before.getValue());
    }

    private void addLastNodes() {
        addHeader("Slowest backups", "Seconds", "Step with the longest tail", "Its last node", "Its MB; median MB");
        backups.stream()
                .sorted(Comparator.comparingDouble(TimedBackup::seconds).reversed())
                .limit(SLOWEST_BACKUP_COUNT)
                .forEach(timed -> {
                    ToDoubleFunction<String> tail =
                            step -> timed.getEndSeconds(step, 100) - timed.getEndSeconds(step, 50);
                    String step = Collections.max(steps, Comparator.comparingDouble(tail));
                    JsonNode node = Collections.max(
                            timed.listNodes(),
                            Comparator.comparingDouble(other -> TimedBackup.getEndSeconds(other, step)));
                    addLine(
                            "| %s | %.2f | %s, %.2f s after the median | %s | %.1f; %.1f |",
                            timed.backup().path("id").asText(),
                            timed.seconds(),
                            step,
                            tail.applyAsDouble(step),
                            node.path("address").asText(),
                            getUploadedMegabytes(node),
                            Quantiles.median()
                                    .compute(timed.listNodes().stream()
                                            .map(TimeBreakdown::getUploadedMegabytes)
                                            .toList()));
                });
    }

    private void addMissingNodes() {
        Multiset<String> reasons = HashMultiset.create();
        backups.forEach(timed -> timed.backup()
                .path("missing_nodes")
                .forEach(node -> reasons.add(node.path("reason").asText().replaceAll("[0-9][0-9.:]*", "N"))));
        if (!reasons.isEmpty()) {
            addHeader("Why a node was left out", "Count");
            Multisets.copyHighestCountFirst(reasons)
                    .forEachEntry((reason, count) -> addLine("| %s | %d |", reason, count));
        }
    }

    private static double getUploadedMegabytes(JsonNode node) {
        return node.path("uploaded_bytes").asDouble() / 1e6;
    }

    private String summarizeBackups(ToDoubleFunction<TimedBackup> figure) {
        List<Double> values = backups.stream().map(figure::applyAsDouble).toList();
        return String.format(Locale.ROOT, "%.2f (%.2f)", Quantiles.median().compute(values), Collections.max(values));
    }

    private void addHeader(String... titles) {
        addLine("%n| %s |%n|%s", String.join(" | ", titles), " --- |".repeat(titles.length));
    }

    @FormatMethod
    private void addLine(String format, Object... values) {
        lines.add(String.format(Locale.ROOT, format, values));
    }
}
