package io.schemafence.plugin.log;

import io.schemafence.plugin.log.EncodedFile.Section;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.security.EncryptionContext;
import org.apache.cassandra.security.EncryptionUtils;

/** Decodes one block at a time. Cassandra splits a section into blocks, and compresses and encrypts each by itself. */
final class SectionDecryptor implements EncodedFile.SectionDecoder {
    private final PlainFile file;
    private final Cipher cipher;
    private final ICompressor compressor;
    private final byte[] encrypted;
    private final byte[] compressed;
    private final byte[] block;
    private int blockFileOffset;
    private int blockOffset;

    /** A segment does not record {@code blockBytes}, so its {@code context} has only the default. */
    SectionDecryptor(PlainFile file, EncryptionContext context, int blockBytes) throws IOException {
        this.file = file;
        this.cipher = context.getDecryptor();
        this.compressor = context.getCompressor();
        this.block = new byte[blockBytes];
        // Compression and padding expand a block by a small fraction at most.
        this.encrypted = new byte[2 * block.length];
        this.compressed = new byte[encrypted.length];
    }

    @Override
    public ByteBuffer decodeBytes(Section section, int offset) throws IOException {
        if (blockOffset < section.start() || blockOffset > offset) {
            blockFileOffset = section.fileStart();
            blockOffset = section.start();
        }
        while (offset - blockOffset >= block.length) {
            blockFileOffset += EncryptionUtils.ENCRYPTED_BLOCK_HEADER_SIZE + readEncryptedLength();
            blockOffset += block.length;
        }
        int encryptedLength = readEncryptedLength();
        file.readBytes(
                blockFileOffset + EncryptionUtils.ENCRYPTED_BLOCK_HEADER_SIZE,
                ByteBuffer.wrap(encrypted, 0, encryptedLength));
        int length;
        try {
            int compressedLength = cipher.doFinal(encrypted, 0, encryptedLength, compressed);
            length = EncryptionUtils.uncompress(compressed, 0, compressedLength, block, 0, compressor);
        } catch (GeneralSecurityException e) {
            throw new IOException(describeCorruption("cannot be decrypted"), e);
        }
        if (length != Math.min(block.length, section.end() - blockOffset)) {
            throw new IOException(describeCorruption("has the decoded length " + length));
        }
        return ByteBuffer.wrap(block, 0, length).position(offset - blockOffset);
    }

    private int readEncryptedLength() throws IOException {
        int length = file.readBytes(blockFileOffset, Integer.BYTES).getInt();
        if (length <= 0 || length > encrypted.length) {
            throw new IOException(describeCorruption("has the encrypted length " + length));
        }
        return length;
    }

    private String describeCorruption(String detail) {
        return "The segment is corrupt: the block at offset %d of its file %s".formatted(blockFileOffset, detail);
    }
}
