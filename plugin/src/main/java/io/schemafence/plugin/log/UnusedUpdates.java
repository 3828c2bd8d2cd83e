package io.schemafence.plugin.log;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.cassandra.schema.TableId;

/**
 * Finds the updates that no restore can use: those that were logged and read during one period in which their table could
 * have no base. A cut from before the period has a lower position, and a base from after it holds their rows. Not thread-safe.
 */
public final class UnusedUpdates {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
    private static final int MAX_TABLE_COUNT = 32_768;

    /** Tells whether a table can have no base. */
    @FunctionalInterface
    public interface Probe {
        /** Returns empty, or a condition that is true only while the table has been ineligible ever since this call. */
        Optional<BooleanSupplier> observeIneligibility(TableId tableId);
    }

    private static final class Table {
        Optional<BooleanSupplier> isIneligible = Optional.empty();
        long omittedAfter = Long.MAX_VALUE;
        long probedAtNanos;
        long checkedReadIndex;
    }

    private final Map<TableId, Table> tables = new HashMap<>();
    private final LongSupplier logEnd;
    private final LongSupplier nanoClock;
    private long readIndex;

    UnusedUpdates(LongSupplier logEnd, LongSupplier nanoClock) {
        this.logEnd = logEnd;
        this.nanoClock = nanoClock;
    }

    /** Returns the filter for one read, whose end must have been determined before this call. */
    RecordBatch.UpdateFilter startRead(Probe probe) {
        readIndex++;
        if (tables.size() > MAX_TABLE_COUNT) {
            tables.clear();
        }
        long nowNanos = nanoClock.getAsLong();
        return (tableId, position) -> {
            Table table = tables.computeIfAbsent(tableId, unused -> new Table());
            if (table.checkedReadIndex != readIndex) {
                checkTable(tableId, table, probe, nowNanos);
                table.checkedReadIndex = readIndex;
            }
            return position > table.omittedAfter;
        };
    }

    private void checkTable(TableId tableId, Table table, Probe probe, long nowNanos) {
        boolean needsProbe = table.isIneligible.isPresent()
                ? !table.isIneligible.get().getAsBoolean()
                : table.checkedReadIndex == 0 || nowNanos - table.probedAtNanos >= PROBE_INTERVAL_NANOS;
        if (needsProbe) {
            table.probedAtNanos = nowNanos;
            table.isIneligible = probe.observeIneligibility(tableId);
            // Read after the probe, so that it is at or after the position of each cut that found the table eligible.
            table.omittedAfter = table.isIneligible.isPresent() ? logEnd.getAsLong() : Long.MAX_VALUE;
        }
    }
}
