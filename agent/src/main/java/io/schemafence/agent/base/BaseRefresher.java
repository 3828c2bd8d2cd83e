package io.schemafence.agent.base;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.log.ConfigureLogRequest;
import io.schemafence.protocol.plugin.PinnedSnapshot;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Runs each {@link Refresh} that the configuration and the running backups permit. Thread-safe. */
final class BaseRefresher {
    private final BaseContext context;
    private final Set<Refresh> running = new HashSet<>();
    private final Map<RefreshKind, RefreshDeadlines> deadlines =
            Maps.toMap(EnumSet.allOf(RefreshKind.class), kind -> new RefreshDeadlines());
    private ConfigureLogRequest configuration = ConfigureLogRequest.getDefaultInstance();
    private int suspensionCount;
    private long resumeNanos;
    private long uploadedBytes;

    BaseRefresher(BaseContext context) {
        this.context = context;
        resumeNanos = context.ticker().read();
    }

    /** Cancels the running refreshes that {@code request} no longer permits. */
    synchronized void setConfiguration(ConfigureLogRequest request) {
        boolean hasNewSelections = !request.getSelectionsList().equals(configuration.getSelectionsList());
        if (!isEnabled()) {
            // The time without renewals does not count, or all tables would be uploaded at the highest rate after it.
            deadlines.values().forEach(RefreshDeadlines::clearTables);
        }
        configuration = request;
        running.stream()
                .filter(refresh -> !isEnabled()
                        || hasNewSelections
                        || !request.getOpenSessionIdsList().contains(refresh.getSessionId()))
                .forEach(Refresh::cancelUpload);
    }

    synchronized ConfigureLogRequest getConfiguration() {
        return configuration;
    }

    /** Starts no refresh until {@link #resumeRefreshes}. */
    synchronized void suspendRefreshes() {
        suspensionCount++;
    }

    synchronized void resumeRefreshes(Duration delay) {
        suspensionCount--;
        resumeNanos = context.ticker().read() + delay.toNanos();
    }

    /** Cancels each running refresh of only such tables as a backup has uploaded. Those of {@code completedIds} lack no added SSTable. */
    synchronized void cancelRedundantRefreshes(Set<TableId> pinnedIds, Set<TableId> completedIds) {
        running.stream()
                .filter(refresh ->
                        (refresh.extendsBases() ? completedIds : pinnedIds).containsAll(refresh.getTableIds()))
                .forEach(Refresh::cancelUpload);
    }

    synchronized List<String> listWritingSessions() {
        return running.stream().map(Refresh::getSessionId).toList();
    }

    synchronized long getUploadedBytes() {
        return uploadedBytes
                + running.stream().mapToLong(Refresh::getUploadedBytes).sum();
    }

    RefreshDeadlines getDeadlines(RefreshKind kind) {
        return requireNonNull(deadlines.get(kind));
    }

    synchronized int countLateBases() {
        long nowNanos = context.ticker().read();
        return isEnabled()
                ? (int) deadlines.values().stream()
                        .flatMap(due -> due.listLateTables(nowNanos).stream())
                        .distinct()
                        .count()
                : 0;
    }

    /** Returns empty if the refresh is not permitted or is cancelled. See {@link Refresh} for {@code previous}. */
    Optional<Refresh.Result> runRefresh(
            RefreshKind kind, List<TableId> tableIds, Duration timeout, PinnedSnapshot previous)
            throws InterruptedException {
        Refresh refresh;
        synchronized (this) {
            if (tableIds.isEmpty()
                    || !isEnabled()
                    || suspensionCount > 0
                    || context.ticker().read() - resumeNanos < 0) {
                return Optional.empty();
            }
            refresh = new Refresh(context, configuration, kind, tableIds, timeout, previous);
            running.add(refresh);
        }
        try {
            return refresh.runToEnd();
        } finally {
            synchronized (this) {
                uploadedBytes += refresh.getUploadedBytes();
                running.remove(refresh);
            }
        }
    }

    private boolean isEnabled() {
        return !configuration.getSessionId().isEmpty() && !configuration.getPaused();
    }
}
