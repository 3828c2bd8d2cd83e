package io.schemafence.repository;

import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.repository.encryption.EncryptionKeyException;
import io.schemafence.repository.store.CorruptObjectException;
import io.schemafence.repository.store.MemoryObjectStore;
import io.schemafence.repository.store.ObjectKeys;
import io.schemafence.repository.store.ObjectStore;
import io.schemafence.repository.store.StoreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The one unencrypted object of a repository. It gives the format version, and tells a wrong key from damage. */
final class RepositoryDescriptor {
    static final String KEY = "repository.properties";

    private static final String FORMAT_VERSION = "1";

    private RepositoryDescriptor() {}

    static byte[] createContent(RepositorySettings settings) {
        String text = "format_version=" + FORMAT_VERSION + "\nwriter_token=" + ObjectKeys.createToken() + "\n";
        if (settings.encryptionKeyFile() != null) {
            ObjectStore ciphertexts = new MemoryObjectStore();
            new EncryptingObjectStore(ciphertexts, settings.encryptionKeyFile()).put(KEY, new byte[0]);
            text += "key_check=" + Base64.getEncoder().encodeToString(ciphertexts.get(KEY)) + "\n";
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Fails unless this version, with these settings, can use the repository that {@code content} describes. */
    static void checkContent(byte[] content, RepositorySettings settings) {
        Properties properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(content));
            String version = properties.getProperty("format_version");
            if (!FORMAT_VERSION.equals(version)) {
                throw new StoreException("Repository " + settings.uri() + " has format_version " + version
                        + ", but this version of schemafence supports only " + FORMAT_VERSION);
            }
            checkEncryption(properties.getProperty("key_check"), settings);
        } catch (IOException | IllegalArgumentException | CorruptObjectException e) {
            throw new StoreException("Cannot parse " + KEY + " of repository " + settings.uri(), e);
        }
    }

    private static void checkEncryption(@Nullable String keyCheck, RepositorySettings settings) {
        Path keyFile = settings.encryptionKeyFile();
        if (keyCheck != null && keyFile != null) {
            ObjectStore ciphertexts = new MemoryObjectStore();
            ciphertexts.put(KEY, Base64.getDecoder().decode(keyCheck));
            ObjectStore plaintexts = new EncryptingObjectStore(ciphertexts, keyFile);
            try {
                plaintexts.get(KEY);
            } catch (StoreException e) {
                throw new EncryptionKeyException("Wrong encryption key: " + keyFile
                        + " does not hold the key with which repository " + settings.uri() + " was created");
            }
        } else if (keyCheck != null) {
            throw new EncryptionKeyException(
                    "Repository " + settings.uri() + " is encrypted, but no encryption key file is configured");
        } else if (keyFile != null) {
            throw new EncryptionKeyException(
                    "Repository " + settings.uri() + " was created without encryption, but the key file " + keyFile
                            + " is configured. Encrypted backups need a new repository");
        }
    }
}
