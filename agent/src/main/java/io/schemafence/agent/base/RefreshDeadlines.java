package io.schemafence.agent.base;

import io.schemafence.protocol.id.TableId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** The times by which the due tables of one {@link RefreshKind} should be stored. Thread-safe. See journal/base-deadlines.md. */
final class RefreshDeadlines {
    /** With a low base_age, the polls and the snapshot alone can take longer than the timeout. */
    static final Duration LATE_AFTER = Duration.ofMinutes(1);

    private final Map<TableId, Long> deadlineNanos = new HashMap<>();

    /** Gives each table that has become due {@code timeout} from now, and forgets those that no longer are. */
    synchronized void setDueTables(List<TableId> dueIds, long nowNanos, Duration timeout) {
        deadlineNanos.keySet().retainAll(Set.copyOf(dueIds));
        dueIds.forEach(tableId -> deadlineNanos.putIfAbsent(tableId, nowNanos + timeout.toNanos()));
    }

    synchronized void recordStoredTables(List<TableId> tableIds) {
        tableIds.forEach(deadlineNanos::remove);
    }

    synchronized void clearTables() {
        deadlineNanos.clear();
    }

    /**
     * Returns the part of the time until its earliest deadline that {@code batch} may take, so that all due tables meet it.
     * A table's new bytes are known only from its snapshot, so half of the time is divided by table and half by {@code savedBytes}.
     */
    synchronized Duration computeBatchTimeout(List<TableId> batch, ToLongFunction<TableId> savedBytes, long nowNanos) {
        long remainingNanos = batch.stream()
                .mapToLong(tableId -> deadlineNanos.getOrDefault(tableId, nowNanos) - nowNanos)
                .min()
                .orElse(0);
        if (remainingNanos <= 0) {
            return Duration.ZERO;
        }
        double countShare = (double) batch.size() / deadlineNanos.size();
        double dueBytes =
                (double) deadlineNanos.keySet().stream().mapToLong(savedBytes).sum();
        double byteShare = dueBytes == 0
                ? countShare
                : (double) batch.stream().mapToLong(savedBytes).sum() / dueBytes;
        return Duration.ofNanos((long) ((double) remainingNanos * (countShare + byteShare) / 2));
    }

    synchronized List<TableId> listLateTables(long nowNanos) {
        return deadlineNanos.entrySet().stream()
                .filter(deadline -> nowNanos - deadline.getValue() > LATE_AFTER.toNanos())
                .map(Map.Entry::getKey)
                .toList();
    }
}
