package io.schemafence.repository.encryption;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.Parameters;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import io.schemafence.store.file.DurableDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Creates and changes key files: Tink keysets in JSON, readable by their owner only.
 *
 * <p>Rotation has two steps, because every process must be able to decrypt with a key before any encrypts with it.
 */
public final class Keysets {
    /** Its 192-bit nonces put no practical limit on the data per key. AES-GCM allows 2^32 segments. */
    static final Parameters PARAMETERS = PredefinedAeadParameters.XAES_256_GCM_192_BIT_NONCE;

    private Keysets() {}

    /** Creates a key file with one key, and returns the key's ID. Refuses to overwrite a file. */
    public static long createKeyFile(Path file) {
        try {
            AeadConfig.register();
            KeysetHandle keyset = KeysetHandle.generateNew(PARAMETERS, RegistryConfiguration.get());
            writeNewFile(file, keyset);
            return getKeyId(keyset.getPrimary());
        } catch (IOException | GeneralSecurityException e) {
            throw new StoreException(StoreErrorKind.LOCAL_IO, "Cannot create the encryption key file " + file, e);
        }
    }

    /** Throws {@link EncryptionKeyException} unless a repository can use {@code file}. */
    public static void checkKeyFile(Path file) {
        new EncryptingObjectStore(new MemoryObjectStore(), file).close();
    }

    /** Adds a key that decrypts but does not yet encrypt, and returns its ID. */
    public static long addKey(Path file) {
        KeysetHandle.Builder builder = KeysetHandle.newBuilder(parseKeyset(file, readText(file)))
                .addEntry(KeysetHandle.generateEntryFromParameters(PARAMETERS).withRandomId());
        KeysetHandle keyset = replaceFile(file, builder);
        return getKeyId(keyset.getAt(keyset.size() - 1));
    }

    /** Makes {@code keyId} the key that encrypts new objects. */
    public static void promoteKey(Path file, long keyId) {
        KeysetHandle keyset = parseKeyset(file, readText(file));
        List<Long> keyIds = listKeyIds(keyset);
        if (!keyIds.contains(keyId)) {
            throw new EncryptionKeyException("The key file " + file + " has no key " + keyId + ", only " + keyIds);
        }
        KeysetHandle.Builder builder = KeysetHandle.newBuilder(keyset);
        builder.getAt(keyIds.indexOf(keyId)).makePrimary();
        replaceFile(file, builder);
    }

    static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new EncryptionKeyException("Cannot read the encryption key file " + file + ": " + e);
        }
    }

    static KeysetHandle parseKeyset(Path file, String text) {
        try {
            AeadConfig.register();
            return TinkJsonProtoKeysetFormat.parseKeyset(
                    text, RegistryConfiguration.get(), InsecureSecretKeyAccess.get());
        } catch (GeneralSecurityException e) {
            // The parser's message could quote key material.
            throw new EncryptionKeyException("The encryption key file " + file + " is not a Tink keyset in JSON");
        }
    }

    static List<Long> listKeyIds(KeysetHandle keyset) {
        return IntStream.range(0, keyset.size())
                .mapToObj(index -> getKeyId(keyset.getAt(index)))
                .toList();
    }

    private static long getKeyId(KeysetHandle.Entry entry) {
        return Integer.toUnsignedLong(entry.getId());
    }

    /** Replaces the file atomically, and keeps its owner, group and mode so that the services can still read it. */
    private static KeysetHandle replaceFile(Path file, KeysetHandle.Builder builder) {
        try {
            KeysetHandle keyset = builder.build();
            Path realFile = file.toRealPath();
            Path temporaryFile = realFile.resolveSibling(".keyset-" + ObjectKeys.createToken());
            Files.copy(realFile, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES);
            writeKeyset(temporaryFile, keyset);
            Files.move(temporaryFile, realFile, StandardCopyOption.ATOMIC_MOVE);
            syncParent(realFile);
            return keyset;
        } catch (IOException | GeneralSecurityException e) {
            throw new StoreException(StoreErrorKind.LOCAL_IO, "Cannot update the encryption key file " + file, e);
        }
    }

    private static void writeNewFile(Path file, KeysetHandle keyset) throws IOException, GeneralSecurityException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        writeKeyset(file, keyset);
        syncParent(file);
    }

    private static void writeKeyset(Path file, KeysetHandle keyset) throws IOException, GeneralSecurityException {
        Files.writeString(
                file,
                TinkJsonProtoKeysetFormat.serializeKeyset(
                        keyset, RegistryConfiguration.get(), InsecureSecretKeyAccess.get()),
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
    }

    private static void syncParent(Path file) throws IOException {
        DurableDirectories.syncDirectory(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
    }
}
