package io.schemafence.agent.base;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Renews bases in the background, and stores the new SSTables of ineligible tables, one {@link Refresh} at a time. One
 * thread calls {@link #refreshTables}; the other methods are thread-safe.
 */
final class BaseRefresher {
    static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);

    /** A poll sends every base to the plugin. */
    private static final Duration POLL_INTERVAL_PER_TABLE = Duration.ofMillis(1);

    private static final Duration MIN_INELIGIBLE_INTERVAL = Duration.ofSeconds(5);

    /** Listings for ineligible tables take at most the inverse of this fraction of the time. */
    private static final int LISTING_INTERVAL_FACTOR = 100;

    /** Bounds the time for which a snapshot pins files, and the work that a failure loses. */
    private static final int MAX_BATCH_TABLE_COUNT = 1024;

    private final BaseContext context;
    private final RefreshBackoff backoff = new RefreshBackoff();
    private PinnedSnapshot ineligibleSnapshot = PinnedSnapshot.getDefaultInstance();
    private long nextIneligibleNanos;
    private volatile String completedLogId = "";

    private ConfigureLogRequest configuration = ConfigureLogRequest.getDefaultInstance();
    private Optional<Refresh> running = Optional.empty();
    private int suspensionCount;
    private long uploadedBytes;

    BaseRefresher(BaseContext context) {
        this.context = context;
        nextIneligibleNanos = context.ticker().read();
    }

    /** Cancels a running refresh that {@code request} no longer permits. */
    synchronized void setConfiguration(ConfigureLogRequest request) {
        boolean hasNewSelections = !request.getSelectionsList().equals(configuration.getSelectionsList());
        configuration = request;
        running.filter(refresh -> !isEnabled()
                        || hasNewSelections
                        || !request.getOpenSessionIdsList().contains(refresh.getSessionId()))
                .ifPresent(Refresh::cancelUpload);
    }

    synchronized ConfigureLogRequest getConfiguration() {
        return configuration;
    }

    /** Starts no refresh until {@link #resumeRefreshes}. */
    synchronized void suspendRefreshes() {
        suspensionCount++;
    }

    synchronized void resumeRefreshes() {
        suspensionCount--;
    }

    /** Cancels a running refresh of only such tables as a backup is about to upload. */
    synchronized void cancelRedundantRefresh(Set<TableId> pinnedIds) {
        running.filter(refresh -> pinnedIds.containsAll(refresh.getTableIds())).ifPresent(Refresh::cancelUpload);
    }

    synchronized Optional<String> findWritingSession() {
        return running.map(Refresh::getSessionId);
    }

    synchronized long getUploadedBytes() {
        return uploadedBytes + running.map(Refresh::getUploadedBytes).orElse(0L);
    }

    /** Returns whether the first bases of the log {@code logId} are still being stored. */
    synchronized boolean isStoringFirstBases(String logId) {
        return isEnabled() && !logId.equals(completedLogId);
    }

    /** Runs the refreshes that are due, and returns the delay before the next call. */
    Duration refreshTables() throws InterruptedException {
        Duration maxAge = Duration.ofMillis(getConfiguration().getMaxBaseAgeMillis());
        TableSurvey survey;
        try (StoredBases.Lease lease = context.bases().leaseBases()) {
            Optional<TableSurvey> found = TableSurvey.read(lease, context.snapshots());
            if (found.isEmpty() || maxAge.isZero()) {
                return MIN_POLL_INTERVAL;
            }
            survey = found.get();
            lease.saveState(survey.pruneState(maxAge));
        }
        List<TableId> readyIds = backoff.selectReadyTables(
                survey.listDueTables(context.log().getTableUsage(survey.state().listReplayPositions()), maxAge),
                context.ticker().read());
        List<TableId> batch = readyIds.subList(0, Math.min(readyIds.size(), MAX_BATCH_TABLE_COUNT));
        if (batch.isEmpty()
                || runRefresh(batch, PinnedSnapshot.getDefaultInstance()).isPresent()) {
            backoff.recordRenewals(batch, context.ticker().read(), maxAge.dividedBy(RefreshPolicy.SLOT_COUNT));
            if (batch.size() == readyIds.size()) {
                completedLogId = survey.state().logId();
            }
        }
        refreshIneligibleTables(survey.listIneligibleTables());
        return batch.size() < readyIds.size()
                ? MIN_POLL_INTERVAL
                : MIN_POLL_INTERVAL.plus(POLL_INTERVAL_PER_TABLE.multipliedBy(
                        survey.state().tables().size()));
    }

    private void refreshIneligibleTables(List<TableId> tableIds) throws InterruptedException {
        if (context.ticker().read() - nextIneligibleNanos >= 0) {
            runRefresh(tableIds, ineligibleSnapshot).ifPresent(result -> {
                ineligibleSnapshot = result.snapshot();
                nextIneligibleNanos = context.ticker().read()
                        + Comparators.max(
                                        MIN_INELIGIBLE_INTERVAL,
                                        result.listingTime().multipliedBy(LISTING_INTERVAL_FACTOR))
                                .toNanos();
            });
        }
    }

    private Optional<Refresh.Result> runRefresh(List<TableId> tableIds, PinnedSnapshot previous)
            throws InterruptedException {
        Refresh refresh;
        synchronized (this) {
            if (tableIds.isEmpty() || !isEnabled() || suspensionCount > 0) {
                return Optional.empty();
            }
            refresh = new Refresh(context, configuration, tableIds, previous);
            running = Optional.of(refresh);
        }
        try {
            return refresh.runToEnd();
        } finally {
            synchronized (this) {
                uploadedBytes += refresh.getUploadedBytes();
                running = Optional.empty();
            }
        }
    }

    private boolean isEnabled() {
        return !configuration.getSessionId().isEmpty() && !configuration.getPaused();
    }
}
