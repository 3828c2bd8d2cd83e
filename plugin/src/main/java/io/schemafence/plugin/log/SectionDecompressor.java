package io.schemafence.plugin.log;

import com.google.protobuf.CodedInputStream;
import io.schemafence.plugin.log.EncodedFile.Section;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.apache.cassandra.io.compress.DeflateCompressor;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.io.compress.SnappyCompressor;
import org.apache.cassandra.utils.memory.MemoryUtil;
import org.jspecify.annotations.Nullable;

/** Holds one decompressed section off the heap. Cassandra compresses a section as one block, of up to a segment's size. */
final class SectionDecompressor implements EncodedFile.SectionDecoder {
    private record DecodedSection(Section section, ByteBuffer bytes) {}

    private final PlainFile file;
    private final ICompressor compressor;
    private @Nullable DecodedSection decoded;

    SectionDecompressor(PlainFile file, ICompressor compressor) {
        this.file = file;
        this.compressor = compressor;
    }

    @Override
    public ByteBuffer decodeBytes(Section section, int offset) throws IOException {
        if (decoded == null || !decoded.section().equals(section)) {
            close();
            decoded = new DecodedSection(section, ByteBuffer.allocateDirect(section.getLength()));
            decompressSection(section, decoded.bytes());
        }
        return decoded.bytes().position(offset - section.start());
    }

    private void decompressSection(Section section, ByteBuffer output) throws IOException {
        // A copy of the input could need as much memory again as the output.
        MappedByteBuffer input = file.mapBytes(section.fileStart(), section.fileEnd());
        try {
            // An unreadable page throws here. In a native decompressor it would terminate the JVM.
            input.load();
            if (compressor instanceof DeflateCompressor) {
                inflateBytes(input, output);
            } else if (fitsOutput(input, output)) {
                compressor.uncompress(input, output);
            }
        } finally {
            MemoryUtil.clean(input);
        }
        if (output.hasRemaining()) {
            throw new IOException("The segment is corrupt: %s does not decompress to its length".formatted(section));
        }
    }

    /** Snappy trusts the length at the start of its input, and does not check the bounds of its output. */
    private boolean fitsOutput(ByteBuffer input, ByteBuffer output) throws IOException {
        return !(compressor instanceof SnappyCompressor)
                || CodedInputStream.newInstance(input).readRawVarint32() == output.remaining();
    }

    /** Cassandra's method never returns if a corrupt stream ends before its input does. */
    private static void inflateBytes(ByteBuffer input, ByteBuffer output) throws IOException {
        Inflater inflater = new Inflater();
        try {
            inflater.setInput(input);
            inflater.inflate(output);
        } catch (DataFormatException e) {
            throw new IOException("The segment is corrupt: " + e.getMessage(), e);
        } finally {
            inflater.end();
        }
    }

    @Override
    public void close() {
        if (decoded != null) {
            MemoryUtil.clean(decoded.bytes());
            decoded = null;
        }
    }
}
