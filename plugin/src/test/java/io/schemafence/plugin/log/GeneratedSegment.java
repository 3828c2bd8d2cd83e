package io.schemafence.plugin.log;

import static io.schemafence.plugin.log.SegmentContent.createChecksum;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.security.Key;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.apache.cassandra.config.ParameterizedClass;
import org.apache.cassandra.config.TransparentDataEncryptionOptions;
import org.apache.cassandra.db.commitlog.CommitLogDescriptor;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.schema.CompressionParams;
import org.apache.cassandra.security.EncryptionContext;
import org.apache.cassandra.security.EncryptionUtils;
import org.apache.cassandra.security.KeyProvider;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/** A closed segment of random entries. Its header, compression and encryption are Cassandra's own. */
final class GeneratedSegment {
    private static final long ID = 1_800_000_000_000L;
    private static final int SECTION_COUNT = 4;
    private static final int MAX_SECTION_ENTRY_COUNT = 5;

    enum Format {
        PLAIN(""),
        LZ4("LZ4Compressor"),
        ZSTD("ZstdCompressor"),
        SNAPPY("SnappyCompressor"),
        DEFLATE("DeflateCompressor"),
        ENCRYPTED("");

        private final String compressor;

        Format(String compressor) {
            this.compressor = compressor;
        }
    }

    enum Marker {
        COMPLETE,
        UNWRITTEN,
        WITHOUT_CHECKSUM,
        STALE_ENTRY_HEADER
    }

    record Entry(int endOffset, ByteBuffer mutation) {
        int getStartOffset() {
            return endOffset - mutation.remaining() - CommitLogSegment.ENTRY_OVERHEAD_SIZE;
        }
    }

    /** Cassandra instantiates it by name. */
    public record ConstantKeyProvider(TransparentDataEncryptionOptions options) implements KeyProvider {
        @Override
        public Key getSecretKey(String alias) {
            return new SecretKeySpec(new byte[16], "AES");
        }
    }

    private static final EncryptionContext ENCRYPTION = createEncryption();

    private final Random random;
    private final Format format;
    private final List<Entry> entries = new ArrayList<>();
    private final ByteArrayOutputStream file = new ByteArrayOutputStream();
    private final @Nullable ParameterizedClass compression;
    private final Cipher cipher = ENCRYPTION.getEncryptor();
    private int end;

    GeneratedSegment(Random random, Format format, Marker marker, int maxMutationLength) throws IOException {
        this.random = random;
        this.format = format;
        this.compression = format.compressor.isEmpty() ? null : new ParameterizedClass(format.compressor, Map.of());
        ByteBuffer header = ByteBuffer.allocate(1024);
        CommitLogDescriptor.writeHeader(
                header,
                getDescriptor(),
                format == Format.ENCRYPTED
                        ? Map.of(EncryptionContext.ENCRYPTION_IV, HexFormat.of().formatHex(cipher.getIV()))
                        : Map.of());
        file.write(header.array(), 0, header.position());
        end = file.size();
        for (int index = 0; index < SECTION_COUNT; index++) {
            end += SegmentContent.SYNC_MARKER_BYTES;
            byte[] section = encodeSection(generateSection(maxMutationLength));
            file.write(createMarker(marker, section.length, maxMutationLength).array());
            file.write(section);
        }
    }

    Format getFormat() {
        return format;
    }

    CommitLogDescriptor getDescriptor() {
        return new CommitLogDescriptor(
                ID, compression, format == Format.ENCRYPTED ? ENCRYPTION : new EncryptionContext());
    }

    List<Entry> getEntries() {
        return entries;
    }

    byte[] getFile() {
        return file.toByteArray();
    }

    /** Returns the length of the content. */
    int getEnd() {
        return end;
    }

    private static EncryptionContext createEncryption() {
        TransparentDataEncryptionOptions options = new TransparentDataEncryptionOptions(
                "AES/CBC/PKCS5Padding", "key", new ParameterizedClass(ConstantKeyProvider.class.getName(), Map.of()));
        options.chunk_length_kb = 1;
        return new EncryptionContext(options);
    }

    private byte[] generateSection(int maxMutationLength) throws IOException {
        ByteArrayOutputStream section = new ByteArrayOutputStream();
        for (int remaining = 1 + random.nextInt(MAX_SECTION_ENTRY_COUNT); remaining > 0; remaining--) {
            byte[] mutation = new byte[1 + random.nextInt(maxMutationLength)];
            for (int index = 0; index < mutation.length; index++) {
                mutation[index] = (byte) random.nextInt(4);
            }
            CRC32 checksum = createChecksum(mutation.length);
            ByteBuffer entry = ByteBuffer.allocate(mutation.length + CommitLogSegment.ENTRY_OVERHEAD_SIZE)
                    .putInt(mutation.length)
                    .putInt((int) checksum.getValue())
                    .put(mutation);
            checksum.update(mutation);
            section.write(entry.putInt((int) checksum.getValue()).array());
            end += entry.capacity();
            entries.add(new Entry(end, ByteBuffer.wrap(mutation)));
        }
        return section.toByteArray();
    }

    private byte[] encodeSection(byte[] section) throws IOException {
        if (format == Format.PLAIN) {
            return section;
        }
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        encoded.write(ByteBuffer.allocate(Integer.BYTES).putInt(section.length).array());
        if (format == Format.ENCRYPTED) {
            for (int offset = 0; offset < section.length; offset += ENCRYPTION.getChunkLength()) {
                ByteBuffer block = ByteBuffer.wrap(
                        section, offset, Math.min(ENCRYPTION.getChunkLength(), section.length - offset));
                ByteBuffer compressed =
                        EncryptionUtils.compress(block, ByteBuffer.allocate(0), true, ENCRYPTION.getCompressor());
                EncryptionUtils.encryptAndWrite(compressed, Channels.newChannel(encoded), true, cipher);
            }
        } else {
            ICompressor compressor = CompressionParams.createCompressor(compression);
            ByteBuffer compressed = ByteBuffer.allocateDirect(compressor.initialCompressedBufferLength(section.length));
            compressor.compress(
                    ByteBuffer.allocateDirect(section.length).put(section).flip(), compressed);
            encoded.write(ByteBufferUtil.getArray(compressed.flip()));
        }
        return encoded.toByteArray();
    }

    private ByteBuffer createMarker(Marker marker, int sectionLength, int maxMutationLength) {
        ByteBuffer bytes = ByteBuffer.allocate(SegmentContent.SYNC_MARKER_BYTES);
        int nextOffset = file.size() + bytes.capacity() + sectionLength;
        int staleLength = 1 + random.nextInt(maxMutationLength);
        return switch (marker) {
            case COMPLETE ->
                bytes.putInt(nextOffset).putInt((int) createChecksum((int) ID, (int) (ID >>> Integer.SIZE), file.size())
                        .getValue());
            case UNWRITTEN -> bytes;
            case WITHOUT_CHECKSUM -> bytes.putInt(nextOffset);
            case STALE_ENTRY_HEADER ->
                bytes.putInt(staleLength)
                        .putInt((int) createChecksum(staleLength).getValue());
        };
    }
}
