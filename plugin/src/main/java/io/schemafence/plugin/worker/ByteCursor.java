package io.schemafence.plugin.worker;

import java.io.EOFException;
import java.io.IOException;

/** Reads the primitives of Cassandra's row encoding from an array, at a fraction of the cost of its input streams. */
final class ByteCursor {
    private final byte[] bytes;
    private final int end;
    private int position;

    ByteCursor(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.end = end;
        position = start;
    }

    byte[] getBytes() {
        return bytes;
    }

    int getPosition() {
        return position;
    }

    boolean isAtEnd() {
        return position == end;
    }

    int readByte() throws EOFException {
        skipBytes(1);
        return bytes[position - 1] & 0xff;
    }

    /** The leading ones of the first byte count the bytes that follow it. */
    long readVint() throws EOFException {
        int first = readByte();
        if (first < 0x80) {
            return first;
        }
        int extraByteCount = Integer.numberOfLeadingZeros(~first << 24 | 0x800000);
        long value = first & (0xff >> extraByteCount);
        skipBytes(extraByteCount);
        for (int index = position - extraByteCount; index < position; index++) {
            value = value << Byte.SIZE | (bytes[index] & 0xff);
        }
        return value;
    }

    /** Accepts what Cassandra's {@code readUnsignedVInt32} does, which includes negative values. */
    int readVint32() throws IOException {
        long value = readVint();
        if (value != (int) value) {
            throw new IOException("The value " + value + " does not fit in 32 bits");
        }
        return (int) value;
    }

    void skipBytes(long count) throws EOFException {
        if (count < 0 || count > end - position) {
            throw new EOFException(
                    "A field of " + count + " bytes starts " + (end - position) + " bytes before the end");
        }
        position += (int) count;
    }

    /** Skips a value of {@code fixedLength} bytes, or one that starts with its length if that is negative. */
    void skipValue(int fixedLength) throws EOFException {
        skipBytes(fixedLength >= 0 ? fixedLength : readVint());
    }
}
