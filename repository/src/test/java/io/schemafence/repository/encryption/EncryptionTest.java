package io.schemafence.repository.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EncryptionTest {
    private static final int SEGMENT_SIZE = SegmentCipher.PLAINTEXT_SIZE;

    private final ObjectStore ciphertexts = new MemoryObjectStore();
    private Path directory;
    private Path keyFile;
    private ObjectStore store;

    @BeforeEach
    @BeforeProperty
    void createKey() throws IOException {
        directory = Files.createTempDirectory("keys");
        keyFile = directory.resolve("keyset.json");
        Keysets.createKeyFile(keyFile);
        store = new EncryptingObjectStore(ciphertexts, keyFile);
    }

    @AfterEach
    @AfterProperty
    void deleteKey() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Property(seed = "3", tries = 300)
    void rangesAroundSegmentBoundariesEqualThePlaintext(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        byte[] plaintext = new byte[selectOffset(random)];
        random.nextBytes(plaintext);
        store.put("object", plaintext);
        int offset = selectOffset(random);
        int length = selectOffset(random);

        assertThat(store.get("object")).isEqualTo(plaintext);
        assertThat(store.findSize("object")).hasValue(plaintext.length);
        assertThat(ciphertexts.findSize("object")).hasValue(SegmentCipher.getCiphertextLength(plaintext.length));
        try (InputStream input = store.openRange("object", offset, length)) {
            assertThat(input.readAllBytes())
                    .isEqualTo(Arrays.copyOfRange(
                            plaintext,
                            Math.min(offset, plaintext.length),
                            Math.min(offset + length, plaintext.length)));
        }
    }

    @Property(seed = "4", tries = 200)
    void changedByteIsDetected(@ForAll @IntRange(min = 0) int index) {
        store.put("object", new byte[SEGMENT_SIZE + 100]);
        byte[] ciphertext = ciphertexts.get("object");
        ciphertext[index % ciphertext.length]++;
        ciphertexts.put("object", ciphertext);
        assertThatThrownBy(() -> store.get("object")).isInstanceOf(CorruptObjectException.class);
    }

    @Test
    void changedKeyIdIsCorruption() {
        store.put("object", new byte[100]);
        byte[] intact = ciphertexts.get("object");
        for (int bitIndex = 0; bitIndex < Integer.SIZE; bitIndex++) {
            byte[] changed = intact.clone();
            changed[1 + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            ciphertexts.put("object", changed);
            assertThatThrownBy(() -> store.get("object")).isInstanceOf(CorruptObjectException.class);
        }
    }

    /** journal/corrupt-key-id.md */
    @Test
    @ExpectedFailure("failure of a read of a zeroed key ID and nonce")
    void zeroedKeyIdAndNonceAreCorruption() {
        store.put("object", new byte[100]);
        byte[] changed = ciphertexts.get("object").clone();
        Arrays.fill(changed, 1, 30, (byte) 0);
        ciphertexts.put("object", changed);

        assertThat(catchThrowable(() -> store.get("object")))
                .as("failure of a read of a zeroed key ID and nonce")
                .isInstanceOf(CorruptObjectException.class);
    }

    @Test
    void truncatedReorderedAndMovedSegmentsAreDetected() {
        store.put("object", new byte[2 * SEGMENT_SIZE]);
        byte[] ciphertext = ciphertexts.get("object");
        ciphertexts.put("moved", ciphertext);
        assertThatThrownBy(() -> store.get("moved")).isInstanceOf(CorruptObjectException.class);
        for (byte[] changed : List.of(
                new byte[0],
                Arrays.copyOf(ciphertext, SegmentCipher.CIPHERTEXT_SIZE),
                Arrays.copyOfRange(ciphertext, SegmentCipher.CIPHERTEXT_SIZE, ciphertext.length))) {
            ciphertexts.put("object", changed);
            assertThatThrownBy(() -> store.get("object")).isInstanceOf(CorruptObjectException.class);
            assertThatThrownBy(() -> store.readRange("object", 0, 2 * SEGMENT_SIZE))
                    .isInstanceOf(CorruptObjectException.class);
        }
    }

    @Test
    void rotationKeepsOldObjectsReadableAndNamesAMissingKey() throws IOException {
        ObjectStore outdated =
                new EncryptingObjectStore(ciphertexts, Files.copy(keyFile, directory.resolve("old.json")));
        long keyId = Keysets.addKey(keyFile);
        new EncryptingObjectStore(ciphertexts, keyFile).put("before", new byte[] {1});
        Keysets.promoteKey(keyFile, keyId);
        ObjectStore rotated = new EncryptingObjectStore(ciphertexts, keyFile);
        rotated.put("after", new byte[] {2});

        assertThat(rotated.get("before")).containsExactly(1);
        assertThat(rotated.get("after")).containsExactly(2);
        assertThat(outdated.get("before")).containsExactly(1);
        assertThatThrownBy(() -> outdated.get("after"))
                .isInstanceOf(EncryptionKeyException.class)
                .hasMessageContaining("key " + keyId);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile)))
                .isEqualTo("rw-------");
    }

    @Test
    void keyFileIsNeverOverwrittenOrQuoted() throws IOException {
        String keyset = Files.readString(keyFile);
        assertThatThrownBy(() -> Keysets.createKeyFile(keyFile)).hasMessageContaining("FileAlreadyExists");
        assertThat(keyFile).hasContent(keyset);
        Files.writeString(keyFile, "secret-material");
        assertThatThrownBy(() -> new EncryptingObjectStore(ciphertexts, keyFile))
                .hasMessageContaining("not a Tink keyset")
                .hasMessageNotContaining("secret-material")
                .hasNoCause();
    }

    private static int selectOffset(Random random) {
        return Math.max(0, random.nextInt(4) * SEGMENT_SIZE + random.nextInt(-2, 3) * (random.nextBoolean() ? 1 : 30));
    }

    @Test
    void addsKeyToTargetOfSymbolicLink() throws IOException {
        Path link = Files.createSymbolicLink(keyFile.resolveSibling("link.json"), keyFile);
        long keyId = Keysets.addKey(link);
        assertThat(link).isSymbolicLink();
        assertThat(Keysets.listKeyIds(Keysets.parseKeyset(keyFile, Keysets.readText(keyFile))))
                .contains(keyId);
    }
}
