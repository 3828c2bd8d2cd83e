package io.schemafence.agent.base;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Selects the tables for the refreshes of one {@link RefreshKind}, and runs these one at a time. For one thread. */
final class RefreshTask {
    private static final Duration INELIGIBLE_INTERVAL = Duration.ofSeconds(5);

    /** Bounds the time for which a snapshot pins files, and the work that a failure loses. */
    private static final int MAX_BATCH_TABLE_COUNT = 1024;

    private final RefreshKind kind;
    private final BaseContext context;
    private final BaseRefresher refresher;
    private final RefreshBatches batches;
    private final RefreshDeadlines deadlines;
    private final RefreshBackoff backoff = new RefreshBackoff();
    private PinnedSnapshot storedSnapshot = PinnedSnapshot.getDefaultInstance();

    /** The ineligible tables that the current pass over all of them has not stored. */
    private List<TableId> passIds = List.of();

    private long nextPassNanos;

    RefreshTask(RefreshKind kind, BaseContext context, BaseRefresher refresher) {
        this.kind = kind;
        this.context = context;
        this.refresher = refresher;
        deadlines = refresher.getDeadlines(kind);
        // One snapshot of all ineligible tables shows whether any has a new SSTable.
        batches = new RefreshBatches(kind == RefreshKind.INELIGIBLE_TABLES ? Integer.MAX_VALUE : MAX_BATCH_TABLE_COUNT);
    }

    /** Runs a refresh if one is due, and returns the delay before the next call. */
    Duration refreshTables() throws InterruptedException {
        ConfigureLogRequest configuration = refresher.getConfiguration();
        Duration maxAge = Duration.ofMillis(configuration.getMaxBaseAgeMillis());
        Optional<TableSurvey> found = configuration.getSessionId().isEmpty() ? Optional.empty() : surveyTables(maxAge);
        if (found.isEmpty()) {
            deadlines.clearTables();
            return TableSurvey.MIN_POLL_INTERVAL;
        }
        TableSurvey survey = found.get();
        Duration timeout = RefreshPolicy.computeUploadTimeout(kind, maxAge);
        return switch (kind) {
            case MISSING_BASES -> storeBases(survey, survey.listTablesWithoutBase(), maxAge);
            case BASE_RENEWAL ->
                storeBases(
                        survey,
                        survey.listDueTables(
                                context.log().getTableUsage(survey.state().listReplayPositions()), maxAge),
                        maxAge);
            case EXPIRING_BASES -> storeBases(survey, survey.listExpiringTables(), maxAge);
            case ADDED_SSTABLES ->
                Comparators.max(
                        survey.computePollInterval(kind), storeAddedSstables(survey.listExtendedTables(), timeout));
            case INELIGIBLE_TABLES ->
                Comparators.max(
                        survey.computePollInterval(kind), storeSstables(survey.listIneligibleTables(), timeout));
        };
    }

    private Optional<TableSurvey> surveyTables(Duration maxAge) {
        try (StoredBases.Lease lease = context.bases().leaseBases()) {
            Optional<TableSurvey> survey = TableSurvey.read(lease, context, false);
            survey.ifPresent(found -> lease.saveState(found.pruneState(maxAge)));
            return survey;
        }
    }

    private Duration storeBases(TableSurvey survey, List<TableId> dueIds, Duration maxAge) throws InterruptedException {
        long nowNanos = context.ticker().read();
        deadlines.setDueTables(dueIds, nowNanos, RefreshPolicy.computeUploadTimeout(kind, maxAge));
        List<TableId> readyIds = new ArrayList<>(backoff.selectReadyTables(dueIds, nowNanos));
        List<TableId> batch = batches.selectBatch(readyIds);
        Duration timeout =
                deadlines.computeBatchTimeout(batch, tableId -> survey.state().getTableSize(tableId), nowNanos);
        if (storeBatch(batch, timeout, PinnedSnapshot.getDefaultInstance()).isEmpty()) {
            return survey.computePollInterval(kind);
        }
        deadlines.recordStoredTables(batch);
        backoff.recordRenewals(batch, context.ticker().read(), RefreshPolicy.computeMaxBackoff(maxAge));
        readyIds.removeAll(Set.copyOf(batch));
        return readyIds.isEmpty() ? survey.computePollInterval(kind) : Duration.ZERO;
    }

    private Duration storeAddedSstables(List<TableId> tableIds, Duration timeout) throws InterruptedException {
        var unused = storeBatch(batches.selectBatch(tableIds), timeout, PinnedSnapshot.getDefaultInstance());
        return Duration.ZERO;
    }

    private Duration storeSstables(List<TableId> tableIds, Duration timeout) throws InterruptedException {
        if (passIds.isEmpty()
                || (batches.areAllFailing(passIds) && context.ticker().read() - nextPassNanos >= 0)) {
            passIds = new ArrayList<>(tableIds);
        }
        passIds.retainAll(Set.copyOf(tableIds));
        List<TableId> batch = batches.selectBatch(passIds);
        Optional<Refresh.Result> result = storeBatch(batch, timeout, storedSnapshot);
        if (result.isEmpty()) {
            return Duration.ZERO;
        }
        passIds.removeAll(Set.copyOf(batch));
        storedSnapshot = result.get().snapshot();
        nextPassNanos = context.ticker().read() + INELIGIBLE_INTERVAL.toNanos();
        return passIds.isEmpty() ? INELIGIBLE_INTERVAL : Duration.ZERO;
    }

    private Optional<Refresh.Result> storeBatch(List<TableId> batch, Duration timeout, PinnedSnapshot previous)
            throws InterruptedException {
        try {
            Optional<Refresh.Result> result = refresher.runRefresh(kind, batch, timeout, previous);
            result.ifPresent(unused -> batches.recordSuccess(batch));
            return result;
        } catch (RuntimeException e) {
            batches.recordFailure(batch);
            throw e;
        }
    }
}
