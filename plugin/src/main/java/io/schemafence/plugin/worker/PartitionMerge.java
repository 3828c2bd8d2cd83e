package io.schemafence.plugin.worker;

import com.clearspring.analytics.stream.cardinality.CardinalityMergeException;
import com.clearspring.analytics.stream.cardinality.ICardinality;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;

/** Reconciles sources into one sequence of partitions. It purges nothing: every tombstone and expired cell that wins is kept. */
record PartitionMerge(List<MergeSource> sources) {
    private static final int MIN_SKETCHED_KEY_COUNT = 128;

    /** Keeps the comparisons of a partition with hundreds of versions linear. */
    private static final int MAX_COMPARISON_COUNT = 8;

    /** Receives partitions in token order, and consumes each before it returns. */
    interface PartitionConsumer {
        void appendPartition(UnfilteredRowIterator partition) throws IOException;
    }

    /**
     * Reads the sources, which can be done once.
     *
     * @throws UnreadableInputException if a source cannot be read
     */
    void mergePartitions(PartitionConsumer consumer) throws IOException {
        PriorityQueue<PartitionCursor> queue = new PriorityQueue<>(PartitionCursor.ORDER);
        sources.forEach(source -> queue.add(new PartitionCursor(source)));
        List<PartitionCursor> versions = new ArrayList<>();
        while (!queue.isEmpty()) {
            versions.clear();
            versions.add(queue.remove());
            if (versions.get(0).getKey() != null) {
                while (!queue.isEmpty() && PartitionCursor.ORDER.compare(queue.element(), versions.get(0)) == 0) {
                    versions.add(queue.remove());
                }
                try (UnfilteredRowIterator merged = UnfilteredRowIterators.merge(readDistinctVersions(versions))) {
                    consumer.appendPartition(merged);
                }
            }
            for (PartitionCursor cursor : versions) {
                if (cursor.moveToNext()) {
                    queue.add(cursor);
                } else {
                    cursor.finishReading();
                }
            }
        }
    }

    /** Merging a partition with itself changes nothing, except for the local shards of counters, which add up. */
    private static List<UnfilteredRowIterator> readDistinctVersions(List<PartitionCursor> versions) {
        List<UnfilteredRowIterator> partitions = new ArrayList<>(versions.size());
        partitions.add(versions.get(0).readPartition());
        boolean hasCounters = partitions.get(0).metadata().isCounter();
        for (int index = 1; index < versions.size(); index++) {
            PartitionCursor cursor = versions.get(index);
            boolean skipped = false;
            for (int earlier = 0;
                    earlier < Math.min(index, MAX_COMPARISON_COUNT) && !hasCounters && !skipped;
                    earlier++) {
                skipped = cursor.skipIfEqual(versions.get(earlier));
            }
            if (!skipped) {
                partitions.add(cursor.readPartition());
            }
        }
        return partitions;
    }

    /** Cassandra reads a minimum deletion time after 2038 as negative. Deltas from that would overflow for earlier times. */
    EncodingStats getEncodingStats() {
        EncodingStats stats =
                EncodingStats.merge(sources, input -> input.source().getEncodingStats());
        return new EncodingStats(
                stats.minTimestamp,
                Math.max(stats.minLocalDeletionTime, EncodingStats.NO_STATS.minLocalDeletionTime),
                stats.minTTL);
    }

    /** Returns the selected partitions of all sources, times the fraction of keys that are distinct. */
    long estimateKeyCount() throws IOException {
        double selectedCount = 0;
        long totalCount = 0;
        long distinctCount = 0;
        List<ICardinality> sketches = new ArrayList<>();
        for (MergeSource input : sources) {
            PartitionSource source = input.source();
            selectedCount += source.getPartitionCount() * input.selectedFraction();
            totalCount += source.getPartitionCount();
            source.getKeySketch().ifPresent(sketches::add);
            distinctCount += source.getKeySketch().isEmpty() ? source.getPartitionCount() : 0;
        }
        if (selectedCount <= MIN_SKETCHED_KEY_COUNT || sketches.isEmpty()) {
            return (long) selectedCount;
        }
        try {
            distinctCount += sketches.remove(0)
                    .merge(sketches.toArray(ICardinality[]::new))
                    .cardinality();
        } catch (CardinalityMergeException e) {
            throw new IOException("The key sketches in Statistics.db have different precisions", e);
        }
        return (long) (selectedCount * distinctCount / totalCount);
    }
}
