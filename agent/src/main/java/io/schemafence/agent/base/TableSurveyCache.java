package io.schemafence.agent.base;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Shares the last {@link TableSurvey}, because each one sends every base to the plugin. Thread-safe. */
final class TableSurveyCache {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL_PER_TABLE = Duration.ofMillis(1);

    /** While one task polls, its surveys serve all other callers. */
    private static final int MAX_AGE_IN_POLL_INTERVALS = 2;

    private final BaseContext context;
    private volatile @Nullable Entry last;

    private record Entry(TableSurvey survey, long expiryNanos) {}

    TableSurveyCache(BaseContext context) {
        this.context = context;
    }

    static Duration computePollInterval(SavedState state) {
        return MIN_POLL_INTERVAL.plus(POLL_INTERVAL_PER_TABLE.multipliedBy(state.countBases()));
    }

    /** Calls {@link TableSurvey#read}, and caches the result. */
    Optional<TableSurvey> readSurvey(StoredBases.Lease lease) {
        long expiryNanos = context.ticker().read()
                + MAX_AGE_IN_POLL_INTERVALS
                        * computePollInterval(lease.getState()).toNanos();
        Optional<TableSurvey> survey = TableSurvey.read(lease, context.snapshots());
        last = survey.map(found -> new Entry(found, expiryNanos)).orElse(null);
        return survey;
    }

    /** Returns the cached survey if it is recent and of the state of {@code lease}, and otherwise a new one. */
    Optional<TableSurvey> getRecentSurvey(StoredBases.Lease lease) {
        Entry entry = last;
        return entry != null
                        && context.ticker().read() - entry.expiryNanos() < 0
                        && lease.findRuns().isPresent()
                        && entry.survey().state().equals(lease.getState())
                ? Optional.of(entry.survey())
                : readSurvey(lease);
    }
}
