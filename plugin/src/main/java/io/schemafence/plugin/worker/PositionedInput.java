package io.schemafence.plugin.worker;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.cassandra.io.util.RebufferingInputStream;

/** A sequential input that knows its offset. It holds only heap buffers, so it need not be closed. */
abstract class PositionedInput extends RebufferingInputStream {
    private final long length;
    private long bufferOffset;

    PositionedInput(long length, long offset, int bufferSize) {
        super(ByteBuffer.allocate(bufferSize).limit(0));
        this.length = length;
        this.bufferOffset = offset;
    }

    final long getOffset() {
        return bufferOffset + buffer.position();
    }

    /** Returns the fraction of the input that lies between {@code offset} and the current offset. */
    final double getFractionSince(long offset) {
        return (double) (getOffset() - offset) / (double) length;
    }

    final boolean isAtEnd() {
        return getOffset() >= length;
    }

    /** Writes bytes that include {@code offset} to the cleared buffer, and returns the offset of the first. */
    abstract long fillBuffer(long offset) throws IOException;

    @Override
    protected final void reBuffer() throws IOException {
        long offset = getOffset();
        if (offset < length) {
            buffer.clear();
            bufferOffset = fillBuffer(offset);
            buffer.flip().position(Math.toIntExact(offset - bufferOffset));
        }
    }
}
