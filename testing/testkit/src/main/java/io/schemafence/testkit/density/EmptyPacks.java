package io.schemafence.testkit.density;

import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.process.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Creates objects that a local store lists with a pack's length, and that take almost no disk space. Each is a hard link to the
 * file of one real object, or to the file in which MinIO keeps that object's metadata.
 */
final class EmptyPacks {
    /** File systems limit the links of one file, ext4 to 65,000. */
    private static final int MAX_LINK_COUNT = 50_000;

    private static final String MINIO_METADATA_FILE = "xl.meta";

    private final ObjectStore store;
    private final Path repositoryDirectory;
    private final int packBytes;
    private Path original;
    private int packCount;

    EmptyPacks(ObjectStore store, Path repositoryDirectory, int packBytes) {
        this.store = store;
        this.repositoryDirectory = repositoryDirectory;
        this.packBytes = packBytes;
        original = repositoryDirectory;
    }

    void createPack(String key) {
        Path path = repositoryDirectory.resolve(key);
        if (packCount++ % MAX_LINK_COUNT == 0) {
            store.put(key, new byte[packBytes]);
            original = path;
            return;
        }
        boolean isMinio = Files.isDirectory(original);
        Path link = isMinio ? path.resolve(MINIO_METADATA_FILE) : path;
        Unchecked.run(() -> {
            Files.createDirectories(link.getParent());
            Files.createLink(link, isMinio ? original.resolve(MINIO_METADATA_FILE) : original);
        });
    }
}
