package io.schemafence.plugin.worker;

import io.schemafence.protocol.plugin.FragmentSeries;
import io.schemafence.protocol.plugin.Fragments;
import io.schemafence.protocol.plugin.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.cassandra.io.util.RebufferingInputStream;
import org.jspecify.annotations.Nullable;

/** The verified and decompressed frames of some fragments of one series. See {@link FragmentFile}. */
final class FragmentInput extends RebufferingInputStream {
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();

    private final FragmentSeries series;
    private final InputFiles files;
    private final InputFile file;
    private @Nullable FileInput input;
    private byte[] block = new byte[0];
    private int fragmentIndex;

    /** The offset in {@link #file} of the fragment with {@link #fragmentIndex}. */
    private long fragmentStart;

    /** {@code file} is the concatenation of the fragments that {@code series} lists. */
    FragmentInput(InputFiles files, InputFile file, FragmentSeries series) throws IOException {
        super(ByteBuffer.allocate(0));
        if (file.getSize() != Fragments.sumLengths(series)) {
            throw new IOException(
                    "The fragments have " + file.getSize() + " bytes, expected " + Fragments.sumLengths(series));
        }
        this.series = series;
        this.files = files;
        this.file = file;
    }

    boolean isAtEnd() {
        return !buffer.hasRemaining() && fragmentIndex == series.getLengthsCount();
    }

    /** Returns the first token of the fragment that the next read would open, or the minimum if it would open none. */
    long getNextFragmentToken() {
        return buffer.hasRemaining() || input != null || fragmentIndex == series.getLengthsCount()
                ? Long.MIN_VALUE
                : series.getFirstTokens(fragmentIndex);
    }

    /** Returns the current frame, whose position is that of this input. */
    ByteBuffer getFrame() {
        return buffer;
    }

    @Override
    protected void reBuffer() throws IOException {
        if (fragmentIndex == series.getLengthsCount()) {
            return;
        }
        if (input == null) {
            input = FileInput.openRegion(files, file, fragmentStart, series.getLengths(fragmentIndex));
        }
        long offset = series.getOffsets(fragmentIndex) + input.getOffset() - fragmentStart;
        int blockLength = input.readInt();
        int length = input.readInt();
        int checksum = input.readInt();
        if (blockLength <= 0
                || blockLength > FragmentFile.MAX_BLOCK_BYTES
                || length <= 0
                || length > FragmentFile.MAX_FRAME_BYTES) {
            throw new IOException("The fragment frame at offset " + offset + " has the length " + length
                    + " and the compressed length " + blockLength);
        }
        // A merge can have hundreds of small inputs, so a buffer gets its full size only for a second, larger frame.
        if (block.length < blockLength) {
            block = new byte[block.length == 0 ? blockLength : FragmentFile.MAX_BLOCK_BYTES];
        }
        if (buffer.capacity() < length) {
            buffer = ByteBuffer.allocate(buffer.capacity() == 0 ? length : FragmentFile.MAX_FRAME_BYTES);
        }
        input.readFully(block, 0, blockLength);
        if (checksum != FragmentFile.computeChecksum(series.getHeader().getSeriesId(), offset, block, 0, blockLength)
                || length != DECOMPRESSOR.decompress(block, 0, blockLength, buffer.array(), 0, length)) {
            throw new IOException("The fragment frame at offset " + offset + " does not match its checksum or length");
        }
        buffer.clear().limit(length);
        if (input.isAtEnd()) {
            fragmentStart += series.getLengths(fragmentIndex++);
            input = null;
        }
    }
}
