package io.schemafence.testkit.checker;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The result of comparing a restored cluster with a history. The counts are of what the cluster returned. */
public record CheckReport(int tableCount, long rowCount, List<Violation> violations) {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 20;

    public CheckReport {
        violations = List.copyOf(violations);
    }

    /** Returns this report, or throws if it has a violation. */
    public CheckReport requireNoViolation() {
        checkState(violations.isEmpty(), "the restored data differs from the history: %s", this);
        return this;
    }

    @Override
    public String toString() {
        return String.format(
                        Locale.ROOT, "%,d rows in %,d tables, %,d violations", rowCount, tableCount, violations.size())
                + violations.stream()
                        .limit(MAX_PRINTED_VIOLATION_COUNT)
                        .map(violation -> "\n  " + violation)
                        .collect(Collectors.joining());
    }
}
