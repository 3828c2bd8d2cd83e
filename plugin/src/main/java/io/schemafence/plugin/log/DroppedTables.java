package io.schemafence.plugin.log;

import com.google.common.collect.LinkedListMultimap;
import io.schemafence.plugin.metadata.DecodableMetadata;
import io.schemafence.plugin.metadata.MetadataEncoding;
import io.schemafence.protocol.log.SealedDrop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.KeyspaceParams;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Tables;
import org.apache.cassandra.schema.Types;
import org.apache.cassandra.schema.UserFunctions;
import org.apache.cassandra.schema.Views;
import org.jspecify.annotations.Nullable;

/** The last definitions of the dropped tables whose updates may still be read. Thread-safe. */
final class DroppedTables {
    private static final int MAX_TABLE_COUNT = 2_000;

    /** A write that races with the drop is logged after it. */
    private static final Duration LATE_WRITE_TIMEOUT = Duration.ofMinutes(1);

    private static final class Drop {
        final TableMetadata table;
        final Types types;
        final UserFunctions functions;
        final long epoch;
        final long droppedAtNanos = System.nanoTime();
        long lastPosition = Long.MAX_VALUE;

        Drop(KeyspaceMetadata keyspace, TableMetadata table, long epoch) {
            this.table = table;
            this.epoch = epoch;
            types = keyspace.types;
            functions = keyspace.userFunctions;
        }

        SealedDrop sealDrop() throws IOException {
            KeyspaceMetadata keyspace = KeyspaceMetadata.create(
                    table.keyspace, KeyspaceParams.simple(1), Tables.of(table), Views.none(), types, functions);
            return SealedDrop.newBuilder()
                    .setEpoch(epoch)
                    .setKeyspace(MetadataEncoding.encodeValue(
                            KeyspaceMetadata.serializer, DecodableMetadata.reduceKeyspace(keyspace)))
                    .build();
        }
    }

    /** In ascending order of epoch. A table can be created again with its old ID and another name or definition. */
    private final LinkedListMultimap<TableId, Drop> drops = LinkedListMultimap.create();

    /** Records the tables that {@code epoch} drops. A repeated call restarts their timeout. */
    @SuppressWarnings("ReferenceEquality") // Epochs share their unchanged keyspaces.
    synchronized void recordDrops(DistributedSchema previous, DistributedSchema next, long epoch) throws IOException {
        drops.values().removeIf(drop -> drop.epoch == epoch);
        for (KeyspaceMetadata keyspace : previous.getKeyspaces()) {
            if (next.getKeyspaces().getNullable(keyspace.name) == keyspace) {
                continue;
            }
            for (TableMetadata table : keyspace.tablesAndViews()) {
                TableMetadata successor = next.getKeyspaces().getTableOrViewNullable(table.id);
                if (successor == null) {
                    drops.put(table.id, new Drop(keyspace, table, epoch));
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

    synchronized List<SealedDrop> sealDrops() throws IOException {
        List<SealedDrop> sealed = new ArrayList<>();
        for (Drop drop : drops.values()) {
            sealed.add(drop.sealDrop());
        }
        return sealed;
    }

    synchronized void resumeDrops(List<SealedDrop> sealed) throws IOException {
        for (SealedDrop drop : sealed) {
            KeyspaceMetadata keyspace = MetadataEncoding.decodeValue(KeyspaceMetadata.serializer, drop.getKeyspace());
            keyspace.tables.forEach(table -> drops.put(table.id, new Drop(keyspace, table, drop.getEpoch())));
        }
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
