package io.schemafence.testkit.dataset;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Collects the differences between a cluster and the client's record. Equal differences have equal texts. Thread-safe. */
public final class Differences {
    private static final int MAX_KEPT_COUNT = 100_000;
    private static final int MAX_REPORTED_COUNT = 20;

    private final Set<String> sourceDifferences;
    private final List<String> descriptions = new ArrayList<>();
    private long count;
    private long sourceCount;

    public Differences() {
        this(Set.of());
    }

    /** Only counts the {@code sourceDifferences}, which an earlier check has found in the cluster that was backed up. */
    public Differences(Set<String> sourceDifferences) {
        this.sourceDifferences = Set.copyOf(sourceDifferences);
    }

    @FormatMethod
    synchronized void addDifference(String format, Object... values) {
        String description = String.format(format, values);
        if (sourceDifferences.contains(description)) {
            sourceCount++;
        } else if (count++ < MAX_KEPT_COUNT) {
            descriptions.add(description);
        }
    }

    /** Returns the first 100,000 differences that the source did not have. */
    public synchronized List<String> listDifferences() {
        return List.copyOf(descriptions);
    }

    public synchronized long countSourceDifferences() {
        return sourceCount;
    }

    /** Throws if there is a difference that the source did not have. */
    public synchronized void requireNone() {
        if (count > 0) {
            throw new IllegalStateException(count + " differences from the acknowledged requests:\n"
                    + String.join("\n", descriptions.subList(0, (int) Math.min(count, MAX_REPORTED_COUNT))));
        }
    }
}
