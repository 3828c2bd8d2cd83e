package io.schemafence.plugin.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.cassandra.utils.FBUtilities;

/** A commit log segment as Cassandra has it in memory, before compression or encryption. */
@FunctionalInterface
interface SegmentContent {
    int SYNC_MARKER_BYTES = 8;

    /** A version, the segment's ID, and the length of the parameters. */
    int HEADER_PREFIX_BYTES = Integer.BYTES + Long.BYTES + Short.BYTES;

    /** Fills the remaining bytes of {@code destination} from {@code offset}, or throws. */
    void readBytes(int offset, ByteBuffer destination) throws IOException;

    default ByteBuffer readBytes(int offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        readBytes(offset, bytes);
        return bytes.flip();
    }

    default int readHeaderLength() throws IOException {
        return HEADER_PREFIX_BYTES + readHeaderParameters().length + Integer.BYTES;
    }

    /** Returns the JSON object that follows the header's prefix, having checked the checksum that ends the header. */
    default byte[] readHeaderParameters() throws IOException {
        ByteBuffer prefix = readBytes(0, HEADER_PREFIX_BYTES);
        int version = prefix.getInt();
        long segmentId = prefix.getLong();
        int parametersLength = Short.toUnsignedInt(prefix.getShort());
        ByteBuffer suffix = readBytes(prefix.capacity(), parametersLength + Integer.BYTES);
        CRC32 expected = createChecksum(version, (int) segmentId, (int) (segmentId >>> Integer.SIZE), parametersLength);
        expected.update(suffix.array(), suffix.arrayOffset(), parametersLength);
        if (suffix.getInt(parametersLength) != (int) expected.getValue()) {
            throw new IOException("The segment is corrupt: its header has a wrong checksum");
        }
        return Arrays.copyOf(suffix.array(), parametersLength);
    }

    static CRC32 createChecksum(int... values) {
        CRC32 checksum = new CRC32();
        for (int value : values) {
            FBUtilities.updateChecksumInt(checksum, value);
        }
        return checksum;
    }

    default void close() throws IOException {}
}
