package io.schemafence.plugin.worker;

import static io.schemafence.plugin.worker.IndexCheck.requireMatch;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.cassandra.db.BufferClusteringBound;
import org.apache.cassandra.db.ClusteringComparator;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.compress.BufferType;
import org.apache.cassandra.io.sstable.format.bti.PartitionIndex;
import org.apache.cassandra.io.sstable.format.bti.RowIndexReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.io.util.FileHandle;
import org.apache.cassandra.io.util.PageAware;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Looks up every partition in Partitions.db, and every row of an indexed partition in Rows.db. */
final class BtiIndexCheck implements IndexCheck {
    private final InputFiles files;
    private final InputFile rowsFile;
    private final SstableSource source;
    private final PartitionIndex partitions;
    private final PartitionIndex.Reader reader;
    private final FileHandle rows;
    private long partitionCount;

    /** Opens the two local files. */
    BtiIndexCheck(InputFiles files, SstableSource source, InputFile partitionsFile, InputFile rowsFile)
            throws IOException {
        this.files = files;
        this.source = source;
        this.rowsFile = rowsFile;
        partitions = PartitionIndex.load(describeFile(partitionsFile), Murmur3Partitioner.instance, false);
        try {
            reader = partitions.openReader();
            rows = describeFile(rowsFile).complete();
        } catch (RuntimeException e) {
            partitions.close();
            throw e;
        }
    }

    @Override
    public void checkPartition(DecoratedKey key, long offset, PositionedInput data) throws IOException {
        partitionCount++;
        long position = reader.exactCandidate(key);
        if (position < 0) {
            requireMatch(~position == offset, "partition offset");
            source.getDecoder().skipPartition(data);
            return;
        }
        FileInput entry = new FileInput(files, rowsFile, position, FileInput.LOOKUP_BUFFER_SIZE);
        requireMatch(ByteBufferUtil.readWithShortLength(entry).equals(key.getKey()), "key");
        long basePosition = entry.getOffset();
        requireMatch(entry.readUnsignedVInt() == offset, "partition offset");
        long root = basePosition + entry.readVInt();
        requireMatch(entry.readUnsignedVInt32() > 1, "block count");
        UnfilteredRowIterator partition = source.getDecoder().readPartition(key, data);
        requireMatch(
                source.getDecoder().readDeletion(entry).equals(partition.partitionLevelDeletion()),
                "partition deletion");
        new SavedTrie(files, rowsFile, root).checkAcyclic();
        try (RowIndexReader blocks = new RowIndexReader(rows, root, source.getVersion())) {
            checkRows(blocks, partition, () -> data.getOffset() - offset);
        }
    }

    private static void checkRows(
            RowIndexReader blocks, UnfilteredRowIterator partition, LongSupplier offsetInPartition) throws IOException {
        ClusteringComparator comparator = partition.metadata().comparator;
        long blockOffset = -1;
        long rowOffset = offsetInPartition.getAsLong();
        DeletionTime openDeletion = null;
        while (partition.hasNext()) {
            Unfiltered row = partition.next();
            RowIndexReader.IndexInfo block = blocks.separatorFloor(comparator.asByteComparable(row.clustering()));
            if (block.offset != blockOffset) {
                blockOffset = block.offset;
                requireMatch(blockOffset == rowOffset, "block offset");
                requireMatch(Objects.equals(openDeletion, block.openDeletion), "open range deletion");
            }
            openDeletion = IndexCheck.updateOpenDeletion(openDeletion, row);
            rowOffset = offsetInPartition.getAsLong();
        }
        long lastOffset = blocks.separatorFloor(comparator.asByteComparable(BufferClusteringBound.TOP)).offset;
        requireMatch(lastOffset == blockOffset || lastOffset == rowOffset, "end offset");
    }

    @Override
    public void finishCheck(DecoratedKey firstKey, DecoratedKey lastKey) throws IOException {
        requireMatch(partitions.size() == partitionCount, "partition count");
        requireMatch(
                partitions.firstKey().equals(firstKey) && partitions.lastKey().equals(lastKey), "key range");
    }

    @Override
    public void close() {
        reader.close();
        partitions.close();
        rows.close();
    }

    private static FileHandle.Builder describeFile(InputFile file) {
        return new FileHandle.Builder(new File(file.getPath()))
                .bufferSize(PageAware.PAGE_SIZE)
                .bufferType(BufferType.ON_HEAP);
    }
}
