package io.schemafence.manager.restore;

import io.schemafence.manager.restore.data.LoadCounters;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** Derives a restore's rate and remaining time from the last minute of its counters. Not thread-safe. */
final class TransferRates {
    private static final Duration WINDOW = Duration.ofMinutes(1);

    private record Sample(Duration time, LoadCounters counters) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** The steps overlap, so the remaining time is that of the slowest one that is advancing. */
    TransferProgress addSample(Duration time, LoadCounters counters) {
        samples.addLast(new Sample(time, counters));
        while (time.minus(samples.getFirst().time()).compareTo(WINDOW) > 0) {
            samples.removeFirst();
        }
        List<Function<LoadCounters, LoadCounters.Counter>> steps =
                List.of(LoadCounters::downloadedBytes, LoadCounters::stagedBytes, LoadCounters::importedTables);
        OptionalLong remainingSeconds = steps.stream()
                .filter(step -> step.apply(counters).remaining() > 0 && computeRate(step) > 0)
                .mapToLong(
                        step -> (long) Math.ceil((double) step.apply(counters).remaining() / computeRate(step)))
                .max();
        return new TransferProgress(
                counters.downloadedBytes().getTotal(),
                counters.stagedBytes().value(),
                counters.stagedBytes().getTotal(),
                Math.round(computeRate(LoadCounters::downloadedBytes)),
                remainingSeconds.isPresent() ? remainingSeconds.getAsLong() : null);
    }

    /** Forgets the samples, when a node's first report adds work that was done before. */
    void clearSamples() {
        samples.clear();
    }

    private double computeRate(Function<LoadCounters, LoadCounters.Counter> step) {
        // The time before a step has begun says nothing about its rate.
        Sample first = samples.getFirst();
        for (Sample sample : samples) {
            first = step.apply(sample.counters()).value() == 0 ? sample : first;
        }
        long millis = samples.getLast().time().minus(first.time()).toMillis();
        long increase = step.apply(samples.getLast().counters()).value()
                - step.apply(first.counters()).value();
        return millis == 0 ? 0 : 1000.0 * (double) Math.max(0, increase) / (double) millis;
    }
}
