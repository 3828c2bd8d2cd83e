package io.schemafence.repository.encryption;

import io.schemafence.store.BlockInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Transforms a stream segment by segment. The first short segment, which may be empty, is the last. */
final class SegmentInputStream extends BlockInputStream {
    /** Encrypts or decrypts one segment. */
    interface Transformation {
        byte[] transformSegment(long segmentIndex, byte[] segment);
    }

    private final InputStream source;
    private final Transformation transformation;
    private final byte[] input;
    private ByteBuffer output = ByteBuffer.allocate(0);
    private long segmentIndex;
    private boolean sourceEnded;

    SegmentInputStream(InputStream source, int segmentSize, long firstSegmentIndex, Transformation transformation) {
        this.source = source;
        this.input = new byte[segmentSize];
        this.segmentIndex = firstSegmentIndex;
        this.transformation = transformation;
    }

    @Override
    protected int readBlock(byte[] target, int offset, int length) throws IOException {
        while (!output.hasRemaining()) {
            if (sourceEnded) {
                return -1;
            }
            int inputLength = source.readNBytes(input, 0, input.length);
            sourceEnded = inputLength < input.length;
            output = ByteBuffer.wrap(transformation.transformSegment(
                    segmentIndex++, sourceEnded ? Arrays.copyOf(input, inputLength) : input));
        }
        int count = Math.min(length, output.remaining());
        output.get(target, offset, count);
        return count;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
