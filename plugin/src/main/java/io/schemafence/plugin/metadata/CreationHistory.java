package io.schemafence.plugin.metadata;

import com.google.common.collect.Streams;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.TableCreation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Epoch;

/**
 * Keeps the epochs at which tables were recently created. A table that changed in entries that the node has skipped, or before
 * this plugin started, may have been created there, and gets an uncertain creation. Not thread-safe.
 */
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
        List<TableCreation> added = new ArrayList<>();
        for (KeyspaceMetadata keyspace : metadata.schema.getKeyspaces()) {
            if (keyspace == lastSchema.getKeyspaces().getNullable(keyspace.name)) {
                continue;
            }
            for (TableMetadata table : keyspace.tablesAndViews()) {
                if (isNextEntry ? lastSchema.getTableMetadata(table.id) == null : table.epoch.getEpoch() > lastEpoch) {
                    added.add(TableCreation.newBuilder()
                            .setTableId(SchemaConverter.convertId(table.id))
                            .setEpoch(isNextEntry ? epoch : table.epoch.getEpoch())
                            .setUncertain(!isNextEntry)
                            .build());
                }
            }
        }
        added.sort(Comparator.comparingLong(TableCreation::getEpoch));
        creations.addAll(added);
        while (creations.size() > MAX_CREATION_COUNT) {
            creations.removeFirst();
        }
        lastSchema = metadata.schema;
        lastEpoch = epoch;
    }

    /** Returns the creations that may lie after {@code previousEpoch}, up to {@code maxEpoch}. */
    List<TableCreation> listCreations(long previousEpoch, long maxEpoch) {
        return Streams.stream(creations.descendingIterator())
                .takeWhile(creation -> creation.getEpoch() > previousEpoch)
                .filter(creation -> creation.getEpoch() <= maxEpoch || creation.getUncertain())
                .map(creation -> creation.toBuilder()
                        .setEpoch(Math.min(creation.getEpoch(), maxEpoch))
                        .build())
                .toList();
    }
}
