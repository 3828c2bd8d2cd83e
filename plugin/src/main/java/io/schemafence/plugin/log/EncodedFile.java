package io.schemafence.plugin.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.cassandra.db.commitlog.CommitLogDescriptor;
import org.apache.cassandra.schema.CompressionParams;

/**
 * The content of a closed segment that is compressed or encrypted. Its file has one section for each sync. Only the
 * sections that are read are decoded, and sync markers read as zeros. Not thread-safe.
 */
final class EncodedFile implements SegmentContent {
    /** A sync marker, and the section's decoded length. */
    private static final int SECTION_HEADER_BYTES = SYNC_MARKER_BYTES + Integer.BYTES;

    /** The bytes between two sync markers: their range in the file, and in the content. */
    record Section(int fileStart, int fileEnd, int start, int end) {
        int getLength() {
            return end - start;
        }
    }

    interface SectionDecoder {
        /** Returns one or more bytes of {@code section} from the content's {@code offset}, valid until the next call. */
        ByteBuffer decodeBytes(Section section, int offset) throws IOException;

        default void close() {}
    }

    private final PlainFile file;
    private final long segmentId;
    private final int contentLength;
    private final SectionDecoder decoder;
    private final Section header;
    private Section section;

    EncodedFile(PlainFile file, int contentLength, CommitLogDescriptor descriptor) throws IOException {
        int headerLength = file.readHeaderLength();
        this.file = file;
        this.segmentId = descriptor.id;
        this.contentLength = contentLength;
        this.decoder = descriptor.getEncryptionContext().isEnabled()
                ? new SectionDecryptor(file, descriptor.getEncryptionContext())
                : new SectionDecompressor(file, CompressionParams.createCompressor(descriptor.compression));
        this.header = new Section(0, headerLength, 0, headerLength);
        this.section = header;
    }

    @Override
    public int readHeaderLength() {
        return header.end();
    }

    /** {@code offset} must not be within the header. */
    @Override
    public void readBytes(int offset, ByteBuffer destination) throws IOException {
        if (offset < section.start() - SYNC_MARKER_BYTES) {
            section = header;
        }
        int end = offset + destination.remaining();
        while (destination.hasRemaining()) {
            int next = end - destination.remaining();
            if (next >= section.end()) {
                section = readNextSection();
            } else if (next < section.start()) {
                destination.put((byte) 0);
            } else {
                ByteBuffer decoded = decoder.decodeBytes(section, next);
                destination.put(decoded.slice(decoded.position(), Math.min(decoded.remaining(), end - next)));
            }
        }
    }

    private Section readNextSection() throws IOException {
        int markerOffset = section.fileEnd();
        ByteBuffer bytes = file.readBytes(markerOffset, SECTION_HEADER_BYTES);
        int fileEnd = bytes.getInt();
        int checksum = bytes.getInt();
        int length = bytes.getInt();
        CRC32 expected =
                SegmentContent.createChecksum((int) segmentId, (int) (segmentId >>> Integer.SIZE), markerOffset);
        int fileStart = markerOffset + SECTION_HEADER_BYTES;
        int start = section.end() + SYNC_MARKER_BYTES;
        if (checksum != (int) expected.getValue()
                || fileEnd < fileStart
                || length < 0
                || length > contentLength - start) {
            throw new IOException(
                    "The segment is corrupt: its file has no valid sync marker at offset " + markerOffset);
        }
        return new Section(fileStart, fileEnd, start, start + length);
    }

    @Override
    public void close() throws IOException {
        decoder.close();
        file.close();
    }
}
