package io.schemafence.agent.reuse;

import io.schemafence.store.ObjectKeys;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checksummed copies of immutable repository metadata on the local disk. A torn or unwritable file reads as absent.
 * Thread-safe.
 */
public final class LocalCache {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCache.class);

    private final Path directory;

    public LocalCache(Path directory) {
        this.directory = directory;
    }

    /** Returns the cached value of the object {@code key}, or else loads and caches it. */
    byte[] getValue(String key, Supplier<byte[]> loader) {
        return findValue(key).orElseGet(() -> {
            byte[] value = loader.get();
            putValue(key, value);
            return value;
        });
    }

    public void putValue(String key, byte[] value) {
        try {
            ChecksummedFiles.writeFile(getPath(key), value);
        } catch (IOException e) {
            LOG.warn("Cannot write to the cache {}: {}", directory, e.toString());
        }
    }

    /** Deletes the value of every key that {@code retained} rejects. */
    void retainKeys(Predicate<String> retained) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                if (!retained.test(file.getFileName().toString().replace('+', '/'))) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot prune the cache {}", directory, e);
        }
    }

    boolean isWrittenAfter(String key, Instant time) {
        return getPath(key).toFile().lastModified() > time.toEpochMilli();
    }

    public Optional<byte[]> findValue(String key) {
        try {
            return Optional.of(ChecksummedFiles.readFile(getPath(key)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private Path getPath(String key) {
        return directory.resolve(ObjectKeys.checkKey(key).replace('/', '+'));
    }
}
