package io.schemafence.agent.base;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Selects the tables for the refreshes of one {@link RefreshKind}, and runs these one at a time. For one thread. */
final class RefreshTask {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);

    /** A poll sends every base to the plugin. */
    private static final Duration POLL_INTERVAL_PER_TABLE = Duration.ofMillis(1);

    private static final Duration MIN_INELIGIBLE_INTERVAL = Duration.ofSeconds(5);

    /** Listings for ineligible tables take at most 1% of the time. */
    private static final int LISTING_INTERVAL_FACTOR = 100;

    /** Bounds the time for which a snapshot pins files, and the work that a failure loses. */
    private static final int MAX_BATCH_TABLE_COUNT = 1024;

    private final RefreshKind kind;
    private final BaseContext context;
    private final BaseRefresher refresher;
    private final RefreshBackoff backoff = new RefreshBackoff();
    private PinnedSnapshot storedSnapshot = PinnedSnapshot.getDefaultInstance();

    RefreshTask(RefreshKind kind, BaseContext context, BaseRefresher refresher) {
        this.kind = kind;
        this.context = context;
        this.refresher = refresher;
    }

    /** Runs a refresh if one is due, and returns the delay before the next call. */
    Duration refreshTables() throws InterruptedException {
        ConfigureLogRequest configuration = refresher.getConfiguration();
        Duration maxAge = Duration.ofMillis(configuration.getMaxBaseAgeMillis());
        Optional<TableSurvey> found = configuration.getSessionId().isEmpty() ? Optional.empty() : surveyTables(maxAge);
        if (found.isEmpty()) {
            return MIN_POLL_INTERVAL;
        }
        TableSurvey survey = found.get();
        Duration delay = switch (kind) {
            case MISSING_BASES -> storeBases(survey, survey.listTablesWithoutBase(), maxAge);
            case BASE_RENEWAL ->
                storeBases(
                        survey,
                        survey.listDueTables(
                                context.log().getTableUsage(survey.state().listReplayPositions()), maxAge),
                        maxAge);
            case INELIGIBLE_TABLES -> storeSstables(survey.listIneligibleTables());
        };
        return delay.plus(
                POLL_INTERVAL_PER_TABLE.multipliedBy(survey.state().tables().size()));
    }

    private Optional<TableSurvey> surveyTables(Duration maxAge) {
        try (StoredBases.Lease lease = context.bases().leaseBases()) {
            Optional<TableSurvey> survey = TableSurvey.read(lease, context.snapshots());
            survey.ifPresent(found -> lease.saveState(found.pruneState(maxAge)));
            return survey;
        }
    }

    private Duration storeBases(TableSurvey survey, List<TableId> dueIds, Duration maxAge) throws InterruptedException {
        List<TableId> readyIds =
                backoff.selectReadyTables(dueIds, context.ticker().read());
        List<TableId> batch = readyIds.subList(0, Math.min(readyIds.size(), MAX_BATCH_TABLE_COUNT));
        if (batch.isEmpty()
                || refresher
                        .runRefresh(batch, PinnedSnapshot.getDefaultInstance())
                        .isPresent()) {
            backoff.recordRenewals(batch, context.ticker().read(), maxAge.dividedBy(RefreshPolicy.SLOT_COUNT));
            if (kind == RefreshKind.MISSING_BASES && batch.size() == readyIds.size()) {
                refresher.recordFirstBases(survey.state().logId());
            }
        }
        return MIN_POLL_INTERVAL;
    }

    private Duration storeSstables(List<TableId> tableIds) throws InterruptedException {
        Optional<Refresh.Result> result = refresher.runRefresh(tableIds, storedSnapshot);
        if (result.isEmpty()) {
            return MIN_POLL_INTERVAL;
        }
        storedSnapshot = result.get().snapshot();
        return Comparators.max(
                MIN_INELIGIBLE_INTERVAL, result.get().listingTime().multipliedBy(LISTING_INTERVAL_FACTOR));
    }
}
