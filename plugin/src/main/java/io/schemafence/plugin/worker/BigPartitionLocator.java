package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/** Finds a token in an SSTable of the BIG format by reading a few entries of Summary.db and Index.db. */
final class BigPartitionLocator implements PartitionLocator {
    private static final int SUMMARY_HEADER_LENGTH = 24;
    private static final int SAMPLE_BUFFER_SIZE = 256;

    private final InputFiles files;
    private final InputFile summaryFile;
    private final InputFile indexFile;

    BigPartitionLocator(InputFiles files, InputFile summaryFile, InputFile indexFile) {
        this.files = files;
        this.summaryFile = summaryFile;
        this.indexFile = indexFile;
    }

    @Override
    public Optional<PartitionLocator.Position> findPartitionUpTo(long token) throws IOException {
        Sample sample = findLastSampleUpTo(token);
        Optional<PartitionLocator.Position> position = Optional.empty();
        if (sample != null) {
            FileInput index = new FileInput(files, indexFile, sample.indexOffset(), FileInput.LOOKUP_BUFFER_SIZE);
            while (!index.isAtEnd()) {
                DecoratedKey key = PartitionDecoder.readKey(index);
                if (key.getToken().getLongValue() > token) {
                    break;
                }
                position = Optional.of(new PartitionLocator.Position(readDataOffset(index), key::equals));
            }
        }
        return position;
    }

    private static long readDataOffset(FileInput index) throws IOException {
        long dataOffset = index.readUnsignedVInt();
        int rowIndexLength = index.readUnsignedVInt32();
        index.skipBytesFully(rowIndexLength);
        return dataOffset;
    }

    private @Nullable Sample findLastSampleUpTo(long token) throws IOException {
        FileInput header = openSummary(Integer.BYTES);
        int sampleCount = header.readInt();
        long bodyLength = header.readLong();
        Sample found = null;
        int low = 0;
        int high = sampleCount - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            Sample sample = readSample(middle, sampleCount, bodyLength);
            if (computeToken(sample.key()) <= token) {
                found = sample;
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    /** The summary's body is a table of offsets followed by the samples. Its numbers are little-endian. */
    private Sample readSample(int sampleIndex, int sampleCount, long bodyLength) throws IOException {
        FileInput offsets = openSummary(SUMMARY_HEADER_LENGTH + (long) Integer.BYTES * sampleIndex);
        long start = Integer.reverseBytes(offsets.readInt());
        long end = sampleIndex + 1 < sampleCount ? Integer.reverseBytes(offsets.readInt()) : bodyLength;
        FileInput sample = openSummary(SUMMARY_HEADER_LENGTH + start);
        ByteBuffer key = ByteBufferUtil.read(sample, Math.toIntExact(end - start - Long.BYTES));
        return new Sample(key, Long.reverseBytes(sample.readLong()));
    }

    private FileInput openSummary(long offset) {
        return new FileInput(files, summaryFile, offset, SAMPLE_BUFFER_SIZE);
    }

    private static long computeToken(ByteBuffer key) {
        return Murmur3Partitioner.instance.getToken(key).getLongValue();
    }

    private record Sample(ByteBuffer key, long indexOffset) {}
}
