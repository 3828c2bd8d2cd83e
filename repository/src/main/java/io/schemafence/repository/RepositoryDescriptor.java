package io.schemafence.repository;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.schemafence.repository.catalog.CatalogCodec;
import io.schemafence.repository.encryption.EncryptingObjectStore;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.EncryptionKeyException;
import io.schemafence.store.MemoryObjectStore;
import io.schemafence.store.MetadataCopies;
import io.schemafence.store.ObjectKeys;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import io.schemafence.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the format in which a repository was created, and tells a wrong key from damage. It is stored twice, unencrypted. */
final class RepositoryDescriptor {
    static final String KEY = "repository.properties";
    static final String COPY_KEY = ObjectKeys.CATALOG_PREFIX + KEY;
    private static final String FORMAT_VERSION = "2";

    /** An upgrade leaves version 1 in place, so that the agents of 0.1.0 keep working. The catalog stops its managers. */
    private static final List<String> SUPPORTED_VERSIONS = List.of("1", FORMAT_VERSION);

    private static final String CHECKSUM_PREFIX = "sha256=";
    private static final int CHECKSUM_LINE_LENGTH = addChecksum(new byte[0]).length;

    private final ObjectStore rawStore;
    private final RepositorySettings settings;

    RepositoryDescriptor(ObjectStore rawStore, RepositorySettings settings) {
        this.rawStore = rawStore;
        this.settings = settings;
    }

    /** Returns the content with its checksum, or empty if there is none. Fails unless the settings fit the repository. */
    Optional<byte[]> readContent() {
        Optional<byte[]> original = rawStore.find(KEY);
        Optional<byte[]> content = original.filter(RepositoryDescriptor::hasChecksum)
                .or(() -> rawStore.find(COPY_KEY).filter(RepositoryDescriptor::hasChecksum))
                .or(() -> original.map(RepositoryDescriptor::addChecksum));
        content.ifPresent(bytes -> checkContent(bytes, settings));
        return content;
    }

    /**
     * Creates whichever of the two objects is absent. {@code store} applies the configured encryption, and {@code creationCheck}
     * throws to refuse a new repository.
     */
    void createMissingObjects(ObjectStore store, Runnable creationCheck) {
        if (readContent().isEmpty()) {
            if (!checkRecordsReadable(store)) {
                creationCheck.run();
            }
            rawStore.createIfAbsent(KEY, addChecksum(createContent(settings)));
        }
        if (rawStore.findSize(COPY_KEY).isEmpty()) {
            readContent().ifPresent(content -> rawStore.createIfAbsent(COPY_KEY, content));
        }
    }

    /** Returns the damaged object, if the other is intact, with the content that it must have. Format 1 has no checksum. */
    Map<String, byte[]> findRepairs() {
        byte[] original = rawStore.find(KEY).orElse(new byte[0]);
        byte[] copy = rawStore.find(COPY_KEY).orElse(new byte[0]);
        if (Arrays.equals(original, copy) || Arrays.equals(addChecksum(original), copy)) {
            return Map.of();
        }
        if (hasChecksum(original)) {
            return Map.of(COPY_KEY, original);
        }
        if (hasChecksum(copy)) {
            return Map.of(KEY, copy);
        }
        return copy.length == 0
                ? Map.of()
                : readContent().map(content -> Map.of(COPY_KEY, content)).orElse(Map.of());
    }

    /** Like {@link #findRepairs}, but if no object is usable, derives both from settings that decrypt the catalog. */
    Map<String, byte[]> findRepairsOrRecreate(ObjectStore store) {
        boolean hasIntactObject = Stream.of(KEY, COPY_KEY)
                .flatMap(key -> rawStore.find(key).stream())
                .anyMatch(RepositoryDescriptor::hasChecksum);
        StoreException failure = new StoreException("There is no repository at " + settings.uri());
        try {
            if (readContent().isPresent()) {
                return findRepairs();
            }
        } catch (StoreException e) {
            failure = e;
        }
        if (hasIntactObject || !checkRecordsReadable(store)) {
            throw failure;
        }
        byte[] content = addChecksum(createContent(settings));
        return Map.of(KEY, content, COPY_KEY, content);
    }

    /** Returns whether the catalog has records, and fails if the settings cannot read any of the first three. */
    private boolean checkRecordsReadable(ObjectStore store) {
        List<String> keys = rawStore.list(ObjectKeys.CATALOG_PREFIX + "records/")
                .limit(3)
                .map(StoredObject::key)
                .toList();
        if (!keys.isEmpty()
                && MetadataCopies.findRepairs(store, keys, content -> CatalogCodec.unwrapContent(KEY, content))
                        .isEmpty()) {
            throw new EncryptionKeyException("Repository " + settings.uri() + " has no usable " + KEY
                    + ", and its catalog was not written with the configured encryption key file ("
                    + settings.encryptionKeyFile() + ")");
        }
        return !keys.isEmpty();
    }

    private static byte[] addChecksum(byte[] content) {
        return Bytes.concat(
                (CHECKSUM_PREFIX + Hashing.sha256().hashBytes(content) + "\n").getBytes(StandardCharsets.UTF_8),
                content);
    }

    private static boolean hasChecksum(byte[] content) {
        return content.length > CHECKSUM_LINE_LENGTH
                && Arrays.equals(
                        content, addChecksum(Arrays.copyOfRange(content, CHECKSUM_LINE_LENGTH, content.length)));
    }

    private static byte[] createContent(RepositorySettings settings) {
        String text = "format_version=" + FORMAT_VERSION + "\nwriter_token=" + ObjectKeys.createToken() + "\n";
        if (settings.encryptionKeyFile() != null) {
            ObjectStore ciphertexts = new MemoryObjectStore();
            new EncryptingObjectStore(ciphertexts, settings.encryptionKeyFile()).put(KEY, new byte[0]);
            text += "key_check=" + Base64.getEncoder().encodeToString(ciphertexts.get(KEY)) + "\n";
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Fails unless this version, with these settings, can use the repository that {@code content} describes. */
    private static void checkContent(byte[] content, RepositorySettings settings) {
        Properties properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(content));
            String version = properties.getProperty("format_version");
            if (version == null || !SUPPORTED_VERSIONS.contains(version)) {
                throw new StoreException("Repository " + settings.uri() + " has format_version " + version
                        + ", but this version of schemafence supports only " + SUPPORTED_VERSIONS);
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
