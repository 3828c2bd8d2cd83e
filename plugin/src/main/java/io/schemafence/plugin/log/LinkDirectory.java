package io.schemafence.plugin.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.protocol.plugin.FreeSpace;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.apache.cassandra.config.DatabaseDescriptor;

/** The directory of the links. It is inside the commit log's directory, since a hard link cannot leave its volume. */
final class LinkDirectory {
    private final File commitLogDirectory = new File(DatabaseDescriptor.getCommitLogLocation());
    private final Path path = commitLogDirectory.toPath().resolve("schemafence-links");

    Path getPath() {
        return path;
    }

    Path createEmptyDirectory() throws IOException {
        deleteDirectory();
        return Files.createDirectory(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    void deleteDirectory() throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Leaves room for the current and the next segment on the smallest volume too. */
    long computeDefaultMinimumFreeBytes() {
        return Math.max(
                2L * DatabaseDescriptor.getCommitLogSegmentSize(),
                FreeSpace.computeDefaultMinimumBytes(commitLogDirectory.getTotalSpace()));
    }

    void checkFreeSpace(long minimumBytes) throws IOException {
        long usableBytes = commitLogDirectory.getUsableSpace();
        if (usableBytes < minimumBytes) {
            throw new IOException("Commit log directory %s has %d bytes of free space, below the minimum of %d"
                    .formatted(commitLogDirectory, usableBytes, minimumBytes));
        }
    }
}
