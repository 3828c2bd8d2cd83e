package io.schemafence.plugin.metadata;

import com.google.common.collect.Streams;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.TableCreation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;

/** Keeps the epochs at which tables were recently created. It lacks those of the entries that the node has skipped. Not thread-safe. */
final class CreationHistory {
    private static final int MAX_CREATION_COUNT = 20_000;

    private final Deque<TableCreation> creations = new ArrayDeque<>();
    private DistributedSchema lastSchema = DistributedSchema.empty();
    private long lastEpoch = Long.MIN_VALUE;

    /** Takes metadata in ascending order of epochs. */
    @SuppressWarnings("ReferenceEquality") // Epochs share their unchanged keyspaces.
    void recordMetadata(ClusterMetadata metadata) {
        long epoch = metadata.epoch.getEpoch();
        // The entry after the first imports the tables of Cassandra 5, with their rows.
        boolean isNextEntry = epoch == lastEpoch + 1 && lastEpoch > Epoch.FIRST.getEpoch();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            if (!isNextEntry || keyspace == lastSchema.getKeyspaces().getNullable(keyspace.name)) {
                continue;
            }
            for (TableMetadata table : keyspace.tablesAndViews()) {
                if (lastSchema.getTableMetadata(table.id) == null) {
                    creations.add(TableCreation.newBuilder()
                            .setTableId(SchemaConverter.convertId(table.id))
                            .setEpoch(epoch)
                            .build());
                }
            }
        }
        while (creations.size() > MAX_CREATION_COUNT) {
            creations.removeFirst();
        }
        lastSchema = metadata.schema;
        lastEpoch = epoch;
    }

    /** Returns the known creations after {@code previousEpoch}, up to {@code maxEpoch}. */
    List<TableCreation> listCreations(long previousEpoch, long maxEpoch) {
        return Streams.stream(creations.descendingIterator())
                .takeWhile(creation -> creation.getEpoch() > previousEpoch)
                .filter(creation -> creation.getEpoch() <= maxEpoch)
                .toList();
    }
}
