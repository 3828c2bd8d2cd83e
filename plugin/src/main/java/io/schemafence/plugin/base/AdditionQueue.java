package io.schemafence.plugin.base;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Counts a table's additions, and retains those that a base may lack. A base is identified by the count of the additions
 * that it has. An early release invalidates the bases that lack the addition, so it costs no data. Not thread-safe.
 */
final class AdditionQueue<T> {
    /** The agent's calls are concurrent, so a cut can offer an older base than the last report. */
    static final Duration RELEASE_DELAY = Duration.ofMinutes(1);

    private final Consumer<T> releaser;
    private final Deque<Retained<T>> retained = new ArrayDeque<>(0);
    private final List<Long> uploadingCounts = new ArrayList<>();
    private long count;
    private long storedCount;

    private static final class Retained<T> {
        private final T addition;
        private long neededAtNanos;

        private Retained(T addition, long neededAtNanos) {
            this.addition = addition;
            this.neededAtNanos = neededAtNanos;
        }
    }

    AdditionQueue(Consumer<T> releaser) {
        this.releaser = releaser;
    }

    long getCount() {
        return count;
    }

    long getStoredCount() {
        return storedCount;
    }

    void retainAddition(T addition, long nowNanos) {
        retained.add(new Retained<>(addition, nowNanos));
        count++;
    }

    /** Counts an addition that no earlier base can obtain. */
    void skipAddition() {
        releaseAll();
        count++;
    }

    List<T> listRetained() {
        return retained.stream().map(element -> element.addition).toList();
    }

    /** Returns every addition after the first {@code baseCount}, or empty unless all of them are retained. */
    Optional<List<T>> findAdditionsAfter(long baseCount) {
        long releasedCount = count - retained.size();
        return baseCount < releasedCount || baseCount > count
                ? Optional.empty()
                : Optional.of(listRetained().subList((int) (baseCount - releasedCount), retained.size()));
    }

    /** Notes the base that the agent has stored. Without a valid one, it needs no present addition. */
    void recordStoredBase(Optional<Long> baseCount) {
        storedCount =
                baseCount.filter(value -> findAdditionsAfter(value).isPresent()).orElse(count);
    }

    void startUpload(long baseCount) {
        uploadingCounts.add(baseCount);
    }

    /** The base counts as stored until the agent's next report. */
    void endUpload(long baseCount) {
        uploadingCounts.remove(Long.valueOf(baseCount));
        storedCount = Math.min(storedCount, baseCount);
    }

    /** Releases the additions that no call in the last {@link #RELEASE_DELAY} has found needed. */
    void releaseUnneeded(long nowNanos) {
        long oldestCount = uploadingCounts.stream().reduce(storedCount, Math::min);
        retained.stream()
                .skip(Math.max(0, oldestCount - (count - retained.size())))
                .forEach(element -> element.neededAtNanos = nowNanos);
        while (!retained.isEmpty() && nowNanos - retained.getFirst().neededAtNanos > RELEASE_DELAY.toNanos()) {
            releaser.accept(retained.removeFirst().addition);
        }
    }

    void releaseAll() {
        while (!retained.isEmpty()) {
            releaser.accept(retained.removeFirst().addition);
        }
    }
}
