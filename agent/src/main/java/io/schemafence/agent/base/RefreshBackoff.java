package io.schemafence.agent.base;

import com.google.common.collect.Comparators;
import io.schemafence.protocol.id.TableId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Delays the renewals of a table that needs one again and again, as during a cleanup. Not thread-safe. */
final class RefreshBackoff {
    private static final Duration MIN_DELAY = Duration.ofSeconds(1);

    /** A table that has needed no renewal for this long after its delay starts with the minimum again. */
    private static final Duration RESET_INTERVAL = Duration.ofSeconds(15);

    private final Map<TableId, Delay> delays = new HashMap<>();

    private record Delay(Duration length, long endNanos) {}

    /** Returns those of {@code dueIds} whose delay has ended. */
    List<TableId> selectReadyTables(List<TableId> dueIds, long nowNanos) {
        Set<TableId> due = Set.copyOf(dueIds);
        delays.entrySet()
                .removeIf(delay -> !due.contains(delay.getKey())
                        && nowNanos - delay.getValue().endNanos() > RESET_INTERVAL.toNanos());
        return dueIds.stream()
                .filter(tableId -> !delays.containsKey(tableId)
                        || nowNanos - delays.get(tableId).endNanos() >= 0)
                .toList();
    }

    void recordRenewals(List<TableId> tableIds, long nowNanos, Duration maxDelay) {
        for (TableId tableId : tableIds) {
            Delay previous = delays.get(tableId);
            Duration length = Comparators.min(
                    previous == null ? MIN_DELAY : previous.length().multipliedBy(2), maxDelay);
            delays.put(tableId, new Delay(length, nowNanos + length.toNanos()));
        }
    }
}
