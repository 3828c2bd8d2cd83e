package io.schemafence.plugin.log;

import io.schemafence.plugin.log.EncodedFile.Section;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Map;
import javax.crypto.Cipher;
import org.apache.cassandra.config.TransparentDataEncryptionOptions;
import org.apache.cassandra.io.compress.ICompressor;
import org.apache.cassandra.security.EncryptionContext;
import org.apache.cassandra.security.EncryptionUtils;
import org.apache.cassandra.utils.JsonUtils;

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

    SectionDecryptor(PlainFile file, EncryptionContext context) throws IOException {
        this.file = file;
        this.cipher = createCipher(file, context);
        this.compressor = context.getCompressor();
        this.block = new byte[context.getChunkLength()];
        // Compression and padding expand a block by a small fraction at most.
        this.encrypted = new byte[2 * block.length];
        this.compressed = new byte[encrypted.length];
    }

    /** Uses the node's cached key. Cassandra's own reader loads the keystore and derives the key for each segment. */
    private static Cipher createCipher(PlainFile file, EncryptionContext context) throws IOException {
        Map<?, ?> parameters = (Map<?, ?>) JsonUtils.decodeJson(file.readHeaderParameters());
        byte[] iv = HexFormat.of().parseHex(String.valueOf(parameters.get(EncryptionContext.ENCRYPTION_IV)));
        TransparentDataEncryptionOptions options = context.getTransparentDataEncryptionOptions();
        return PrivateFields.getCipherFactory(context).getDecryptor(options.cipher, options.key_alias, iv);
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
