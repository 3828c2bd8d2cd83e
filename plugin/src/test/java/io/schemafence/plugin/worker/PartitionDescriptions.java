package io.schemafence.plugin.worker;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.StagedSstable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.marshal.Int32Type;
import org.apache.cassandra.db.partitions.ImmutableBTreePartition;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.ComplexColumnData;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.sstable.metadata.StatsMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Converts partitions with one clustering column of type int to lines that tests can compare. */
final class PartitionDescriptions {
    private PartitionDescriptions() {}

    /** Returns the merged rows of all time windows, by repair time. */
    static Map<Long, List<String>> describeRows(BuildResult result, TableMetadata table) {
        Map<Long, ListMultimap<DecoratedKey, UnfilteredRowIterator>> versions = new TreeMap<>();
        for (StagedSstable sstable : result.getSstablesList()) {
            var stateVersions =
                    versions.computeIfAbsent(readStatistics(sstable).repairedAt, unused -> createVersionMap());
            LogFixture.scanPartitions(
                    BuildResult.newBuilder().addSstables(sstable).build(),
                    table,
                    partition -> stateVersions.put(
                            partition.partitionKey(),
                            ImmutableBTreePartition.create(partition).unfilteredIterator()));
        }
        Map<Long, List<String>> rows = new TreeMap<>();
        versions.forEach((repairedAt, partitions) -> {
            List<String> lines = rows.computeIfAbsent(repairedAt, unused -> new ArrayList<>());
            for (List<UnfilteredRowIterator> list : Multimaps.asMap(partitions).values()) {
                // A merge of two versions removes the rows that a deletion of the same version shadows.
                var partition = ImmutableBTreePartition.create(UnfilteredRowIterators.merge(list));
                describePartition(
                        UnfilteredRowIterators.merge(
                                List.of(partition.unfilteredIterator(), partition.unfilteredIterator())),
                        lines);
            }
        });
        return rows;
    }

    static StatsMetadata readStatistics(StagedSstable sstable) {
        return UnreadableInputException.readInput(0, () -> {
            try (InputFiles files = new InputFiles("")) {
                return SstableSource.readStatistics(files, LogFixture.describeSstable(sstable))
                        .statsMetadata();
            }
        });
    }

    static ListMultimap<DecoratedKey, UnfilteredRowIterator> createVersionMap() {
        return MultimapBuilder.treeKeys(DecoratedKey.comparator)
                .arrayListValues()
                .build();
    }

    static void describePartition(UnfilteredRowIterator partition, List<String> lines) {
        if (partition.isEmpty()) {
            return;
        }
        lines.add(partition.partitionKey() + " " + partition.partitionLevelDeletion());
        describeRow(partition.staticRow(), partition.partitionLevelDeletion(), lines);
        partition.forEachRemaining(unfiltered -> {
            if (unfiltered instanceof Row row) {
                describeRow(row, partition.partitionLevelDeletion(), lines);
            } else {
                lines.add(unfiltered.toString(partition.metadata()));
            }
        });
    }

    /** Leaves out what the row's own deletions shadow, which Cassandra's merge keeps only if the row has one version. */
    private static void describeRow(Row original, DeletionTime partitionDeletion, List<String> lines) {
        Row.Merger merger = new Row.Merger(2, true);
        merger.add(0, original);
        merger.add(1, original);
        Row row = merger.merge(partitionDeletion);
        if (row == null) {
            return;
        }
        lines.add(row.clustering().clusteringString(List.of(Int32Type.instance)) + " " + row.primaryKeyLivenessInfo()
                + " " + row.deletion());
        for (ColumnData data : row) {
            if (data instanceof ComplexColumnData complex) {
                lines.add(data.column() + " " + complex.complexDeletion());
            }
        }
        for (Cell<?> cell : row.cells()) {
            String path = cell.path() == null
                    ? ""
                    : ByteBufferUtil.bytesToHex(cell.path().get(0));
            lines.add(List.of(
                            cell.column(),
                            path,
                            cell.timestamp(),
                            cell.ttl(),
                            cell.localDeletionTime(),
                            ByteBufferUtil.bytesToHex(cell.buffer()))
                    .toString());
        }
    }
}
