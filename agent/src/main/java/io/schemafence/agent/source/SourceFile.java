package io.schemafence.agent.source;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file to store: an SSTable component, or the range of a spool file that holds a memtable image.
 *
 * @param version what {@code path} must still be after a read; empty for a spool file, whose ranges never change
 */
public record SourceFile(
        String name, Path path, long offset, long size, Fingerprint fingerprint, Optional<FileVersion> version) {
    /** Reads the attributes of the component {@code path} of the entry whose name has {@code nameHash}. */
    public static SourceFile readComponent(long nameHash, Path path) throws IOException {
        FileVersion version = FileVersion.read(path);
        String name = path.getFileName().toString();
        Fingerprint fingerprint = Fingerprint.compute(hasher -> hasher.putLong(nameHash)
                .putLong(version.size())
                .putLong(version.inode())
                .putLong(version.modifiedNanos())
                .putString(name, StandardCharsets.UTF_8));
        return new SourceFile(name, path, 0, version.size(), fingerprint, Optional.of(version));
    }

    public boolean isDataComponent() {
        return name.endsWith("-Data.db");
    }

    /** Returns whether the file still is the version that {@link #fingerprint} identifies. */
    public boolean isUnchanged() throws IOException {
        try {
            return version.isEmpty() || version.get().equals(FileVersion.read(path));
        } catch (NoSuchFileException e) {
            return false;
        }
    }
}
