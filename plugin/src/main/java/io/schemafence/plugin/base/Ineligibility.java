package io.schemafence.plugin.base;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.schemafence.plugin.log.UnusedUpdates;
import io.schemafence.plugin.node.TableStores;
import io.schemafence.protocol.log.FallbackCause;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;

/** Shows that a table is ineligible without interruption, by one immutable cause that cannot return once it has gone. */
public final class Ineligibility {
    private Ineligibility() {}

    /** See {@link UnusedUpdates.Probe}. The cause is one version of the table's definition, or a counter table's SSTable with a tombstone. */
    public static Optional<BooleanSupplier> observeIneligibility(TableId tableId) {
        DistributedSchema schema = ClusterMetadata.current().schema;
        TableMetadata table = schema.getTableMetadata(tableId);
        if (table == null) {
            return Optional.empty();
        }
        // The keyspace's durable_writes can change without the definition, and such a table has no records.
        if (BaseRules.findIneligibility(schema.getKeyspaceMetadata(table.keyspace), table)
                .filter(cause -> cause != FallbackCause.FALLBACK_CAUSE_NOT_DURABLE)
                .isPresent()) {
            return Optional.of(
                    () -> Optional.ofNullable(ClusterMetadata.current().schema.getTableMetadata(tableId))
                            .filter(current -> current.epoch.equals(table.epoch))
                            .isPresent());
        }
        return Streams.stream(table.isCounter() ? listSstables(table.keyspace, tableId) : List.of())
                .filter(sstable -> CounterTombstones.mayBeInSstables(List.of(sstable)))
                .findAny()
                .map(sstable -> observeSstable(table.keyspace, tableId, sstable.descriptor));
    }

    private static BooleanSupplier observeSstable(String keyspace, TableId tableId, Descriptor descriptor) {
        return () -> Iterables.any(
                listSstables(keyspace, tableId),
                sstable ->
                        sstable.descriptor.equals(descriptor) && CounterTombstones.mayBeInSstables(List.of(sstable)));
    }

    private static Iterable<SSTableReader> listSstables(String keyspace, TableId tableId) {
        ColumnFamilyStore store = TableStores.findStore(keyspace, tableId);
        return store == null ? List.of() : store.getSSTables(SSTableSet.CANONICAL);
    }
}
