package io.schemafence.plugin.ddl;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.WriteBlock;
import io.schemafence.protocol.schema.SchemaChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Limits the time from the manager's last check of a table's {@link WriteBlock} to the table's drop. Thread-safe. */
public final class DropLeases {
    private static final Map<ByteString, Long> START_NANOS_BY_TABLE_ID = new ConcurrentHashMap<>();

    private DropLeases() {}

    /** Must precede the manager's reads of all nodes' block IDs. */
    public static void renewLeases(List<ByteString> tableIds) {
        START_NANOS_BY_TABLE_ID.values().removeIf(DropLeases::isExpired);
        tableIds.forEach(tableId -> START_NANOS_BY_TABLE_ID.put(tableId, System.nanoTime()));
    }

    /** Returns whether {@code change} is the drop of a blocked table, and this node has no valid lease for it. */
    static boolean lacksLease(SchemaChange change) {
        if (!WriteBlock.isGuardedDrop(change)) {
            return false;
        }
        Long startNanos = START_NANOS_BY_TABLE_ID.get(change.getTableId());
        return startNanos == null || isExpired(startNanos);
    }

    private static boolean isExpired(long startNanos) {
        return System.nanoTime() - startNanos > WriteBlock.DROP_LEASE_DURATION.toNanos();
    }
}
