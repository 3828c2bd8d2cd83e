package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.Fragments;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Writes the fragments of one request. A fragment is a sequence of frames. A frame has its compressed length, its length
 * and a checksum as 32-bit integers, and then one LZ4 block.
 */
final class FragmentFile implements Closeable {
    static final int FRAME_HEADER_BYTES = 3 * Integer.BYTES;
    static final int MAX_FRAME_BYTES = 64 << 10;

    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

    static final int MAX_BLOCK_BYTES = COMPRESSOR.maxCompressedLength(MAX_FRAME_BYTES);

    private final Path path;
    private final RestoreSpaceGuard spaceGuard;
    private final byte[] frame = new byte[FRAME_HEADER_BYTES + MAX_BLOCK_BYTES];
    private @Nullable OutputStream output;
    private long size;
    private boolean hasOpenFragment;

    FragmentFile(Path directory) {
        path = directory.resolve("fragments");
        spaceGuard = new RestoreSpaceGuard(List.of(directory), () -> 0);
    }

    /** Covers the series and the frame's offset too, so a frame of another build, table or position is never accepted. */
    static int computeChecksum(long seriesId, long offset, byte[] block, int blockStart, int blockLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(seriesId)
                .putLong(offset)
                .flip());
        checksum.update(block, blockStart, blockLength);
        return (int) checksum.getValue();
    }

    /**
     * Appends the bytes before the position of {@code content} to the last fragment of {@code series}, or to a new one.
     *
     * @param partitionCount the number of partitions that start in this frame
     */
    void appendFrame(
            FragmentSeries.Builder series, ByteBuffer content, long firstToken, long lastToken, int partitionCount)
            throws IOException {
        int blockLength = COMPRESSOR.compress(
                content.array(), content.arrayOffset(), content.position(), frame, FRAME_HEADER_BYTES);
        ByteBuffer.wrap(frame)
                .putInt(blockLength)
                .putInt(content.position())
                .putInt(computeChecksum(
                        series.getHeader().getSeriesId(), size, frame, FRAME_HEADER_BYTES, blockLength));
        int frameLength = FRAME_HEADER_BYTES + blockLength;
        int index = series.getLengthsCount() - 1;
        if (hasOpenFragment && series.getLengths(index) + frameLength <= Fragments.MAX_LENGTH) {
            series.setLengths(index, series.getLengths(index) + frameLength)
                    .setLastTokens(index, lastToken)
                    .setPartitionCounts(index, series.getPartitionCounts(index) + partitionCount);
        } else {
            series.addOffsets(size)
                    .addLengths(frameLength)
                    .addFirstTokens(firstToken)
                    .addLastTokens(lastToken)
                    .addPartitionCounts(partitionCount);
        }
        hasOpenFragment = true;
        spaceGuard.checkWrite(frameLength);
        if (output == null) {
            output = new BufferedOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW));
        }
        output.write(frame, 0, frameLength);
        size += frameLength;
    }

    /** Makes the next frame start a fragment. */
    void endFragment() {
        hasOpenFragment = false;
    }

    /** Returns empty if no frame was written, so that the file does not exist. */
    Optional<InputFile> describeFile() {
        return size == 0
                ? Optional.empty()
                : Optional.of(InputFile.newBuilder()
                        .setPath(path.toString())
                        .setSize(size)
                        .build());
    }

    @Override
    public void close() throws IOException {
        if (output != null) {
            output.close();
        }
    }
}
