package io.schemafence.testkit.bench;

import java.util.EnumSet;
import java.util.Locale;

/** The benchmarks that run on one machine, with their default sizes. */
public enum Scenario {
    SMALL(new Shape(1, 1000, 322_000_000, 100, 10_000_000, 1000, "2g")),
    MANY_TABLES(new Shape(1, 9000, 322_000_000, 3000, 10_000_000, 1000, "6g")),
    LARGE_FILES(new Shape(1, 4, 20_000_000_000L, 4, 600_000_000, 65_536, "4g")),
    LOADED(new Shape(3, 100, 500_000_000, 100, 0, 500, "4g")),
    CLIENT_LATENCY(new Shape(3, 100, 100_000_000, 100, 0, 500, "4g")),
    CRASH(new Shape(3, 100, 1_000_000_000, 100, 0, 500, "4g")),
    FAULTS(new Shape(3, 100, 100_000_000, 100, 0, 500, "4g")),
    RESTORE(new Shape(1, 1000, 322_000_000, 100, 0, 1000, "6g")),
    LARGE_RESTORE(new Shape(6, 4, 6_700_000_000L, 4, 3_300_000_000L, 4000, "4g")),
    LARGE_NODE(new Shape(1, 9000, 100_000_000, 1000, 0, 230, "22g")),
    SLOW_STORE(new Shape(3, 1000, 500_000_000, 300, 0, 500, "4g")),
    DIFFICULT(new Shape(3, 10, 10_000_000, 10, 0, 500, "2g"));

    @SuppressWarnings("ImmutableEnumChecker") // A record of numbers and a string.
    private final Shape defaultShape;

    Scenario(Shape defaultShape) {
        this.defaultShape = defaultShape;
    }

    public Shape getDefaultShape() {
        return defaultShape;
    }

    /** Returns whether the scenario has the mixed workload and continuous backup. */
    boolean hasTraffic() {
        return EnumSet.of(LARGE_RESTORE, LOADED, CLIENT_LATENCY, CRASH, FAULTS, LARGE_NODE, SLOW_STORE, DIFFICULT)
                .contains(this);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
