package io.schemafence.plugin.worker;

import static io.schemafence.plugin.worker.IndexCheck.requireMatch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.Downsampling;
import org.apache.cassandra.io.sstable.IndexInfo;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.sstable.format.big.IndexSummaryComponent;
import org.apache.cassandra.io.sstable.indexsummary.IndexSummary;
import org.apache.cassandra.io.sstable.indexsummary.IndexSummaryBuilder;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Checks every field of Index.db, and writes Summary.db from it. */
final class BigIndexCheck implements IndexCheck {
    private final Descriptor descriptor;
    private final PartitionDecoder decoder;
    private final FileInput index;
    private final IndexInfo.Serializer blockSerializer;
    private final IndexSummaryBuilder summary;

    BigIndexCheck(Descriptor descriptor, SstableSource source, FileInput index, int minIndexInterval) {
        this.descriptor = descriptor;
        this.decoder = source.getDecoder();
        this.index = index;
        blockSerializer = IndexInfo.serializer(descriptor.version, decoder.getHeader());
        summary =
                new IndexSummaryBuilder(source.getPartitionCount(), minIndexInterval, Downsampling.BASE_SAMPLING_LEVEL);
    }

    @Override
    public void checkPartition(DecoratedKey key, long offset, PositionedInput data) throws IOException {
        summary.maybeAddEntry(key, index.getOffset());
        requireMatch(ByteBufferUtil.readWithShortLength(index).equals(key.getKey()), "key");
        requireMatch(index.readUnsignedVInt() == offset, "partition offset");
        int rowIndexLength = index.readUnsignedVInt32();
        if (rowIndexLength == 0) {
            decoder.skipPartition(data);
            return;
        }
        long entryEnd = index.getOffset() + rowIndexLength;
        UnfilteredRowIterator partition = decoder.readPartition(key, data);
        requireMatch(index.readUnsignedVInt() == data.getOffset() - offset, "header length");
        requireMatch(decoder.readDeletion(index).equals(partition.partitionLevelDeletion()), "partition deletion");
        checkBlocks(partition, () -> data.getOffset() - offset);
        requireMatch(index.getOffset() == entryEnd, "entry length");
    }

    private void checkBlocks(UnfilteredRowIterator partition, LongSupplier offsetInPartition) throws IOException {
        int blockCount = index.readUnsignedVInt32();
        long firstBlockOffset = index.getOffset();
        List<Long> blockOffsets = new ArrayList<>();
        DeletionTime openDeletion = null;
        while (blockOffsets.size() < blockCount) {
            blockOffsets.add(index.getOffset() - firstBlockOffset);
            IndexInfo block = blockSerializer.deserialize(index);
            requireMatch(block.offset == offsetInPartition.getAsLong(), "block offset");
            Unfiltered row = partition.next();
            requireMatch(row.clustering().equals(block.firstName), "first clustering");
            openDeletion = IndexCheck.updateOpenDeletion(openDeletion, row);
            while (offsetInPartition.getAsLong() < block.offset + block.width && partition.hasNext()) {
                row = partition.next();
                openDeletion = IndexCheck.updateOpenDeletion(openDeletion, row);
            }
            requireMatch(offsetInPartition.getAsLong() == block.offset + block.width, "block width");
            requireMatch(row.clustering().equals(block.lastName), "last clustering");
            requireMatch(Objects.equals(openDeletion, block.endOpenMarker), "open range deletion");
        }
        requireMatch(!partition.hasNext(), "block count");
        for (long blockOffset : blockOffsets) {
            requireMatch(index.readInt() == blockOffset, "table of block offsets");
        }
    }

    @Override
    public void finishCheck(DecoratedKey firstKey, DecoratedKey lastKey) throws IOException {
        requireMatch(index.isAtEnd(), "partition count");
        try (IndexSummary samples = summary.build(Murmur3Partitioner.instance)) {
            new IndexSummaryComponent(samples, firstKey, lastKey)
                    .save(descriptor.fileFor(BigFormat.Components.SUMMARY), false);
        }
    }

    @Override
    public void close() {
        summary.close();
    }
}
