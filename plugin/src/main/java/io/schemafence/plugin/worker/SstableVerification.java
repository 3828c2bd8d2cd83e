package io.schemafence.plugin.worker;

import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.FilterComponent;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.schema.TableParams;
import org.apache.cassandra.utils.FilterFactory;
import org.apache.cassandra.utils.IFilter;

/**
 * Verifies a downloaded SSTable against its Data.db. Only that file and Statistics.db have checksums, and one wrong bit
 * in an index or a Bloom filter hides rows.
 */
final class SstableVerification {
    private SstableVerification() {}

    /**
     * Reads the whole SSTable, and writes a new Bloom filter and index summary for {@code descriptor}.
     *
     * @return the components that it has written
     * @throws IOException if a component is corrupt, or a partition lies outside the input's ranges
     */
    static Set<Component> verifySstable(
            InputFiles files, MergeInput input, SstableSource source, Descriptor descriptor, TableParams params)
            throws IOException {
        if (!input.containsFiles(SstableComponents.COMPRESSION_INFO)) {
            verifyChecksums(files, input);
        }
        boolean bigFormat = BigFormat.is(descriptor.getFormat());
        try (IFilter filter = FilterFactory.getFilter(
                        source.getPartitionCount(), source.getStatistics().validationMetadata().bloomFilterFPChance);
                IndexCheck index = bigFormat
                        ? new BigIndexCheck(
                                descriptor,
                                source,
                                FileInput.openForScan(files, input.getFilesOrThrow(SstableComponents.INDEX), 0),
                                params.minIndexInterval)
                        : new BtiIndexCheck(
                                files,
                                source,
                                input.getFilesOrThrow(SstableComponents.PARTITIONS),
                                input.getFilesOrThrow(SstableComponents.ROWS))) {
            scanPartitions(source.openData(0), input.getRangesList(), index, filter);
            if (source.getDecoder().hasNegativeDeletion()) {
                throw new IOException("A partition deletion has a negative timestamp");
            }
            FilterComponent.save(filter, descriptor, false);
        }
        return bigFormat
                ? Set.of(SSTableFormat.Components.FILTER, BigFormat.Components.SUMMARY)
                : Set.of(SSTableFormat.Components.FILTER);
    }

    private static void scanPartitions(PositionedInput data, List<TokenRange> ranges, IndexCheck index, IFilter filter)
            throws IOException {
        DecoratedKey firstKey = null;
        DecoratedKey key;
        int rangeIndex = 0;
        do {
            long offset = data.getOffset();
            key = PartitionDecoder.readKey(data);
            firstKey = firstKey == null ? key : firstKey;
            long token = key.getToken().getLongValue();
            while (rangeIndex < ranges.size() && token > ranges.get(rangeIndex).getEnd()) {
                rangeIndex++;
            }
            if (rangeIndex == ranges.size() || token <= ranges.get(rangeIndex).getStart()) {
                throw new IOException("The token " + token + " lies outside the ranges to restore");
            }
            filter.add(key);
            index.checkPartition(key, offset, data);
        } while (!data.isAtEnd());
        index.finishCheck(firstKey, key);
    }

    /** CRC.db holds a chunk length, and the CRC-32 of each chunk of an uncompressed Data.db. */
    private static void verifyChecksums(InputFiles files, MergeInput input) throws IOException {
        InputFile dataFile = input.getFilesOrThrow(SstableComponents.DATA);
        FileInput data = FileInput.openForScan(files, dataFile, 0);
        FileInput checksums = FileInput.openForScan(files, input.getFilesOrThrow(SstableComponents.CRC), 0);
        byte[] chunk = new byte[CompressedData.checkChunkLength(checksums.readInt())];
        while (!data.isAtEnd()) {
            int length = (int) Math.min(chunk.length, dataFile.getSize() - data.getOffset());
            data.readFully(chunk, 0, length);
            if (checksums.readInt() != CompressedData.computeChecksum(chunk, length)) {
                throw new IOException("CRC.db does not match the chunk that ends at offset " + data.getOffset());
            }
        }
    }
}
