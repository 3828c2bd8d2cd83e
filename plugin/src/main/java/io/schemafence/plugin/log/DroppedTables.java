package io.schemafence.plugin.log;

import com.google.common.collect.LinkedListMultimap;
import java.io.IOException;
import java.time.Duration;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.jspecify.annotations.Nullable;

/** The last definitions of the dropped tables whose updates may still be read. Thread-safe. */
final class DroppedTables {
    private static final int MAX_TABLE_COUNT = 2_000;

    /** A write that races with the drop is logged after it. */
    private static final Duration LATE_WRITE_TIMEOUT = Duration.ofMinutes(1);

    private static final class Drop {
        final TableMetadata table;
        final long epoch;
        final long droppedAtNanos = System.nanoTime();
        long lastPosition = Long.MAX_VALUE;

        Drop(TableMetadata table, long epoch) {
            this.table = table;
            this.epoch = epoch;
        }
    }

    /** In ascending order of epoch. A table can be created again with its old ID and another name or definition. */
    private final LinkedListMultimap<TableId, Drop> drops = LinkedListMultimap.create();

    /** Records the tables that {@code epoch} drops. A repeated call restarts their timeout. */
    synchronized void recordDrops(DistributedSchema previous, DistributedSchema next, long epoch) throws IOException {
        drops.values().removeIf(drop -> drop.epoch == epoch);
        for (KeyspaceMetadata keyspace : previous.getKeyspaces()) {
            for (TableMetadata table : keyspace.tablesAndViews()) {
                TableMetadata successor = next.getKeyspaces().getTableOrViewNullable(table.id);
                if (successor == null) {
                    drops.put(table.id, new Drop(table, epoch));
                } else if (!successor.keyspace.equals(table.keyspace) || !successor.name.equals(table.name)) {
                    // The node has caught up from a metadata snapshot, so the epoch of the drop is unknown.
                    throw new IOException("Table %s has the ID of %s at epoch %d".formatted(successor, table, epoch));
                }
            }
        }
        if (drops.size() > MAX_TABLE_COUNT) {
            throw new IOException("The log needs the definitions of %d dropped tables; the limit is %d"
                    .formatted(drops.size(), MAX_TABLE_COUNT));
        }
    }

    /** Returns the table that had {@code id} at {@code definitionEpoch}, if it has been dropped since. */
    synchronized @Nullable TableMetadata findTable(TableId id, long definitionEpoch) {
        for (Drop drop : drops.get(id)) {
            if (definitionEpoch < drop.epoch) {
                return drop.table;
            }
        }
        return null;
    }

    synchronized void releaseTables(long storedPosition, long endPosition) {
        for (Drop drop : drops.values()) {
            if (System.nanoTime() - drop.droppedAtNanos > LATE_WRITE_TIMEOUT.toNanos()) {
                drop.lastPosition = Math.min(drop.lastPosition, endPosition);
            }
        }
        drops.values().removeIf(drop -> drop.lastPosition <= storedPosition);
    }
}
