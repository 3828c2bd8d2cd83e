package io.schemafence.agent.restore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The staged files of the last restore that failed or was cancelled on this node. The next restore takes them over if it has the
 * same staging key, and deletes them otherwise. Each step is a rename, and the journal is checked against the files, so a crash
 * between two steps costs only a download.
 */
record KeptFiles(StagingDirectories node) {
    static final Duration RETENTION = Duration.ofHours(24);

    private static final Logger LOG = LoggerFactory.getLogger(KeptFiles.class);

    /** Holds the staging key. It is written last and deleted first, and its time is that of the restore's end. */
    private static final String KEY_NAME = "staging-key";

    /** Moves the files of a stopped restore, in place of any earlier ones. Does nothing if {@code stagingKey} is empty. */
    void keepFiles(RestoreId restoreId, String stagingKey) throws IOException {
        if (stagingKey.isEmpty()) {
            return;
        }
        if (Files.exists(node.getJournal(restoreId))) {
            Files.move(node.getJournal(restoreId), node.getAdoptedJournal(restoreId), StandardCopyOption.ATOMIC_MOVE);
        }
        if (Files.exists(node.getAdoptedJournal(restoreId))) {
            deleteFiles();
            moveDirectories(node.getDirectories(restoreId), node.getKeptDirectories());
            Files.writeString(getKeyFile(), stagingKey);
            LOG.info(
                    "Keeping {} staged bytes of {} for {} hours, or until the next restore",
                    sumBytes(),
                    restoreId,
                    RETENTION.toHours());
        }
    }

    /** Hands the files to a restore that is new to this node if {@code stagingKey} is theirs, and deletes them otherwise. */
    void adoptFiles(RestoreId restoreId, String stagingKey) throws IOException {
        node.checkNotEnded(restoreId);
        if (node.getDirectories(restoreId).stream().anyMatch(Files::exists)) {
            return;
        }
        if (hasKey(stagingKey)) {
            LOG.info("{} takes over {} staged bytes of an ended restore", restoreId, sumBytes());
            Files.delete(getKeyFile());
            moveDirectories(node.getKeptDirectories(), node.getDirectories(restoreId));
        }
        deleteFiles();
    }

    boolean hasKey(String stagingKey) throws IOException {
        try {
            return !stagingKey.isEmpty() && Files.readString(getKeyFile()).equals(stagingKey);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    long sumBytes() {
        return node.getKeptDirectories().stream().mapToLong(KeptFiles::sumBytes).sum();
    }

    /** Deletes the files after {@link #RETENTION}, or once space is short. */
    void deleteExpiredFiles(Instant now) throws IOException {
        if (getKeyFile().toFile().lastModified() < now.minus(RETENTION).toEpochMilli()
                || isSpaceShort(node.getKeptDirectories())) {
            deleteFiles();
        }
    }

    /** Returns whether the disk of one of {@code directories} has less free space than a quarter of that directory's size. */
    static boolean isSpaceShort(List<Path> directories) {
        return directories.stream()
                .filter(Files::exists)
                .anyMatch(directory -> RestoreSpaceGuard.getAvailableBytes(directory) <= sumBytes(directory) / 4);
    }

    private void deleteFiles() throws IOException {
        Files.deleteIfExists(getKeyFile());
        for (Path directory : node.getKeptDirectories()) {
            StagingDirectories.deleteFiles(directory, path -> false);
        }
    }

    private Path getKeyFile() {
        return node.getKeptDirectories().get(0).resolve(KEY_NAME);
    }

    /** {@link File} tolerates a directory that is renamed meanwhile. */
    private static long sumBytes(Path directory) {
        File[] files = requireNonNullElse(directory.toFile().listFiles(), new File[0]);
        return Arrays.stream(files)
                .mapToLong(file -> file.isDirectory() ? sumBytes(file.toPath()) : file.length())
                .sum();
    }

    private static void moveDirectories(List<Path> sources, List<Path> targets) throws IOException {
        for (int index = 0; index < sources.size(); index++) {
            if (Files.exists(sources.get(index))) {
                MoreFiles.createParentDirectories(targets.get(index));
                Files.move(sources.get(index), targets.get(index), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }
}
