package io.schemafence.repository.s3;

import io.schemafence.repository.store.BlockInputStream;
import io.schemafence.repository.store.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * Frames a payload as unsigned {@code aws-chunked} content with a CRC32C trailer. The bytes equal the SDK's, which
 * allocates and copies each chunk several times (journal/upload-speed.md). Not thread-safe.
 */
final class ChunkedPayloadStream extends BlockInputStream {
    static final String TRAILER_NAME = "x-amz-checksum-crc32c";

    /** The SDK signs a Content-Length that it derives from this size. */
    private static final int CHUNK_SIZE = 128 * 1024;

    private final InputStream payload;
    private final long length;
    private final CRC32C checksum = new CRC32C();
    private long position;
    private ByteBuffer framing;

    ChunkedPayloadStream(InputStream payload, long length) {
        this.payload = payload;
        this.length = length;
        framing = createFraming();
    }

    @Override
    protected int readBlock(byte[] target, int offset, int maxCount) throws IOException {
        if (framing.hasRemaining()) {
            int count = Math.min(maxCount, framing.remaining());
            framing.get(target, offset, count);
            return count;
        }
        if (position == length) {
            return -1;
        }
        long chunkRemainder = Math.min(length - position, CHUNK_SIZE - position % CHUNK_SIZE);
        int count = payload.read(target, offset, (int) Math.min(maxCount, chunkRemainder));
        if (count < 0) {
            throw new StoreException("The content has " + position + " bytes instead of " + length);
        }
        checksum.update(target, offset, count);
        position += count;
        if (count == chunkRemainder) {
            framing = createFraming();
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        payload.close();
    }

    /** Returns the bytes between the chunk that ends at {@code position} and the next one, or the end of the stream. */
    private ByteBuffer createFraming() {
        StringBuilder text = new StringBuilder(position == 0 ? "" : "\r\n")
                .append(Long.toHexString(Math.min(CHUNK_SIZE, length - position)))
                .append("\r\n");
        if (position == length) {
            text.append(TRAILER_NAME + ":")
                    .append(PutRequests.encodeChecksum(checksum))
                    .append("\r\n\r\n");
        }
        return ByteBuffer.wrap(text.toString().getBytes(StandardCharsets.US_ASCII));
    }
}
