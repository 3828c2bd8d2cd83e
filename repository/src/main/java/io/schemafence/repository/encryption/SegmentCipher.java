package io.schemafence.repository.encryption;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Encrypts the segments of objects with the keys that one key file held at one time.
 *
 * <p>Each segment is a Tink AEAD message bound to its object key and index, so a range is decrypted without reading a
 * header. The last segment is always shorter than the others, possibly empty, which reveals truncation.
 */
final class SegmentCipher {
    static final int PLAINTEXT_SIZE = 16 * 1024;
    /** Tink's version byte and key ID, the nonce and the tag. */
    static final int OVERHEAD = 1 + 4 + 24 + 16;

    static final int CIPHERTEXT_SIZE = PLAINTEXT_SIZE + OVERHEAD;

    private final Path keyFile;
    private final List<Long> keyIds;
    private final Aead aead;

    SegmentCipher(Path keyFile, KeysetHandle keyset) {
        if (!IntStream.range(0, keyset.size())
                .allMatch(index -> keyset.getAt(index).getKey().getParameters().equals(Keysets.PARAMETERS))) {
            throw new EncryptionKeyException("Every key in " + keyFile + " must be of type XAES_256_GCM_192_BIT_NONCE");
        }
        this.keyFile = keyFile;
        this.keyIds = Keysets.listKeyIds(keyset);
        try {
            this.aead = keyset.getPrimitive(RegistryConfiguration.get(), Aead.class);
        } catch (GeneralSecurityException e) {
            throw new StoreException(StoreErrorKind.MISCONFIGURED, "Cannot use the keys in " + keyFile, e);
        }
    }

    static long getCiphertextLength(long plaintextLength) {
        return plaintextLength + (plaintextLength / PLAINTEXT_SIZE + 1) * OVERHEAD;
    }

    static long getPlaintextLength(long ciphertextLength) {
        return Math.max(0, ciphertextLength - (ciphertextLength / CIPHERTEXT_SIZE + 1) * OVERHEAD);
    }

    byte[] encryptSegment(String key, long segmentIndex, byte[] plaintext) {
        try {
            return aead.encrypt(plaintext, createAssociatedData(key, segmentIndex));
        } catch (GeneralSecurityException e) {
            throw new StoreException("Cannot encrypt object " + key, e);
        }
    }

    byte[] decryptSegment(String key, long segmentIndex, byte[] ciphertext) {
        if (ciphertext.length < OVERHEAD) {
            throw new CorruptObjectException(key, "segment " + segmentIndex + " is truncated");
        }
        try {
            return aead.decrypt(ciphertext, createAssociatedData(key, segmentIndex));
        } catch (GeneralSecurityException e) {
            long keyId = Integer.toUnsignedLong(ByteBuffer.wrap(ciphertext).getInt(1));
            if (ciphertext[0] == 1
                    && !keyIds.contains(keyId)
                    && keyIds.stream().noneMatch(knownId -> isEncryptedWith(knownId, key, segmentIndex, ciphertext))) {
                throw new EncryptionKeyException("Object " + key + " names encryption key " + keyId + ", but " + keyFile
                        + " holds only " + keyIds + ". Install the current key file");
            }
            throw new CorruptObjectException(key, "segment " + segmentIndex + " fails authentication");
        }
    }

    /** The tag does not cover the key ID, so a segment whose ID is corrupt still authenticates under its real key. */
    private boolean isEncryptedWith(long keyId, String key, long segmentIndex, byte[] ciphertext) {
        try {
            var unused = aead.decrypt(
                    ByteBuffer.wrap(ciphertext.clone()).putInt(1, (int) keyId).array(),
                    createAssociatedData(key, segmentIndex));
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    private static byte[] createAssociatedData(String key, long segmentIndex) {
        return (key + ":" + segmentIndex).getBytes(StandardCharsets.UTF_8);
    }
}
