package io.schemafence.plugin.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.metrics.ClientRequestsMetricsHolder;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.SystemDistributedKeyspace;
import org.apache.cassandra.tracing.TraceKeyspace;

/** Tells whether the node has recently coordinated a write at a consistency level that need not be a quorum. Thread-safe. */
public final class WeakWrites {
    static final Duration PERIOD = Duration.ofHours(1);

    private static final int MAX_READ_COUNT = 3;

    private static final List<ConsistencyLevel> WEAK_LEVELS = List.of(
            ConsistencyLevel.ANY,
            ConsistencyLevel.ONE,
            ConsistencyLevel.LOCAL_ONE,
            ConsistencyLevel.TWO,
            ConsistencyLevel.THREE,
            ConsistencyLevel.NODE_LOCAL);

    /** Cassandra itself writes these at ANY or ONE, during each repair, view build and trace, and counts that with the clients' writes. */
    private static final List<Map.Entry<String, String>> INTERNAL_TABLES = List.of(
            Map.entry(SchemaConstants.DISTRIBUTED_KEYSPACE_NAME, SystemDistributedKeyspace.REPAIR_HISTORY),
            Map.entry(SchemaConstants.DISTRIBUTED_KEYSPACE_NAME, SystemDistributedKeyspace.PARENT_REPAIR_HISTORY),
            Map.entry(SchemaConstants.DISTRIBUTED_KEYSPACE_NAME, SystemDistributedKeyspace.VIEW_BUILD_STATUS),
            Map.entry(SchemaConstants.TRACE_KEYSPACE_NAME, TraceKeyspace.SESSIONS),
            Map.entry(SchemaConstants.TRACE_KEYSPACE_NAME, TraceKeyspace.EVENTS));

    private final LongSupplier writeCount;
    private long lastCount;
    private OptionalLong foundAtNanos = OptionalLong.empty();

    public WeakWrites() {
        this(WeakWrites::countWrites);
    }

    WeakWrites(LongSupplier writeCount) {
        this.writeCount = writeCount;
    }

    /** A write counts for {@link #PERIOD} from the first call after it, so rare calls err towards true. */
    public synchronized boolean hasRecentWrite(long nowNanos) {
        long count = writeCount.getAsLong();
        if (count > lastCount) {
            foundAtNanos = OptionalLong.of(nowNanos);
        }
        // It falls when a client writes to an internal table at a quorum.
        lastCount = count;
        return foundAtNanos.isPresent() && nowNanos - foundAtNanos.getAsLong() < PERIOD.toNanos();
    }

    /** Repeats the reads if an internal write has ended between them, which would look like a client's at the next call. */
    private static long countWrites() {
        for (int attempt = 1; ; attempt++) {
            long internalCount = countInternalWrites();
            long count = 0;
            for (ConsistencyLevel level : WEAK_LEVELS) {
                count += ClientRequestsMetricsHolder.writeMetricsForLevel(level)
                        .latency
                        .getCount();
            }
            if (internalCount == countInternalWrites() || attempt == MAX_READ_COUNT) {
                return count - internalCount;
            }
        }
    }

    private static long countInternalWrites() {
        long count = 0;
        for (Map.Entry<String, String> table : INTERNAL_TABLES) {
            ColumnFamilyStore store = ColumnFamilyStore.getIfExists(table.getKey(), table.getValue());
            count += store == null ? 0 : store.metric.coordinatorWriteLatency.getCount();
        }
        return count;
    }
}
