package io.schemafence.store.file;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;

/** Creates directories under a root such that they survive a power loss. */
public final class DurableDirectories {
    /** The mode, before the umask, of a directory that holds backup data. */
    public static final FileAttribute<?> MODE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwx---"));

    private final Path root;
    private final Set<Path> syncedDirectories = Collections.newSetFromMap(
            CacheBuilder.newBuilder().maximumSize(4_096).<Path, Boolean>build().asMap());

    DurableDirectories(Path root) {
        this.root = root;
    }

    /** Syncs the parent of an existing directory too, because its creator may not have done so yet. */
    void createDirectory(Path directory) throws IOException {
        boolean isBelowRoot = directory.getNameCount() > root.getNameCount();
        if ((!isBelowRoot || syncedDirectories.contains(directory)) && Files.isDirectory(directory)) {
            return;
        }
        syncedDirectories.remove(directory);
        Path parent = Objects.requireNonNull(directory.getParent());
        createDirectory(parent);
        Files.createDirectories(directory, MODE);
        syncDirectory(parent);
        syncedDirectories.add(directory);
    }

    /** Syncs through a channel that an interrupt does not close, so that a cancelled write is still made durable. */
    public static void syncDirectory(Path directory) throws IOException {
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
