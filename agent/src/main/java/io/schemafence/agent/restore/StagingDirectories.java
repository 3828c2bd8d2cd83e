package io.schemafence.agent.restore;

import com.google.common.io.MoreFiles;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.plugin.StagingTarget;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/** Where a node stages its restores. There is one directory in each data directory, so an import only renames files. */
record StagingDirectories(List<Path> dataDirectories) {
    private static final String ROOT_NAME = ".schemafence-restore";

    /** Cassandra refuses to start over an SSTable of an unknown version, unless a parent directory has this name. */
    private static final String UNCHECKED_NAME = "backups";

    private static final String JOURNAL_NAME = "journal";
    private static final String FRAGMENTS_NAME = "fragments";

    /** How long the records stay that keep a restore from importing its rows again. */
    private static final Duration RECORD_RETENTION = Duration.ofDays(30);

    static StagingDirectories forTarget(StagingTarget target) {
        return new StagingDirectories(
                target.getDataDirectoriesList().stream().map(Path::of).toList());
    }

    /** Returns the restore's directories, in the order of the data directories. */
    List<Path> getDirectories(RestoreId restoreId) {
        return getParents().stream()
                .map(parent -> parent.resolve(restoreId.value()))
                .toList();
    }

    /** Returns where the node keeps fragments as a reader of the restore, in the order of the data directories. */
    List<Path> getFragmentDirectories(RestoreId restoreId) {
        return getParents(FRAGMENTS_NAME).stream()
                .map(parent -> parent.resolve(restoreId.value()))
                .toList();
    }

    /** Deletes the fragments of all restores but {@code runningIds}. No later process can use them. */
    void deleteUnusedFragments(Set<String> runningIds) throws IOException {
        for (Path parent : getParents(FRAGMENTS_NAME)) {
            for (Path directory : listDirectories(parent)) {
                if (!runningIds.contains(String.valueOf(directory.getFileName()))) {
                    deleteFiles(directory, path -> false);
                }
            }
        }
    }

    /** Returns a new path for files that no restore needs after a restart. */
    Path createTemporaryPath() {
        return getParents().get(0).resolve("trial-" + UUID.randomUUID());
    }

    Path getJournal(RestoreId restoreId) {
        return getDirectories(restoreId).get(0).resolve(JOURNAL_NAME);
    }

    /** Returns the journal of the ended restore whose files {@code restoreId} has taken over. */
    Path getAdoptedJournal(RestoreId restoreId) {
        return getJournal(restoreId).resolveSibling("adopted-journal");
    }

    /** Returns where the files of an ended restore are kept, in the order of the data directories. */
    List<Path> getKeptDirectories() {
        return getParents("kept").stream()
                .map(parent -> parent.resolve(UNCHECKED_NAME))
                .toList();
    }

    /** Returns where the staged file or directory {@code path} is, once {@code restoreId} has taken over its restore's files. */
    Path relocatePath(Path path, RestoreId restoreId) {
        return getParents().stream()
                .filter(parent -> path.startsWith(parent) && path.getNameCount() > parent.getNameCount() + 1)
                .findFirst()
                .map(parent -> parent.resolve(restoreId.value())
                        .resolve(path.subpath(parent.getNameCount() + 1, path.getNameCount())))
                .orElse(path);
    }

    void checkNotEnded(RestoreId restoreId) {
        if (Files.exists(getEndMarker(restoreId.value()))) {
            throw new AgentException(AgentException.Kind.REFUSED, restoreId + " has already ended on this node");
        }
    }

    /** Deletes the restore's directories, and leaves an empty marker so that a late manager cannot import the rows again. */
    void endRestore(RestoreId restoreId) throws IOException {
        Path marker = getEndMarker(restoreId.value());
        MoreFiles.createParentDirectories(marker);
        MoreFiles.touch(marker);
        for (Path directory : getDirectories(restoreId)) {
            deleteFiles(directory, path -> false);
        }
    }

    /**
     * Deletes the staged files of the restores whose IDs {@code isAbandoned} accepts. Such a restore can still resume: its
     * journal says which tables are imported, and the others are downloaded again.
     */
    void deleteAbandonedFiles(Predicate<String> isAbandoned, Instant now) throws IOException {
        Predicate<Path> isRecent = path ->
                path.toFile().lastModified() > now.minus(RECORD_RETENTION).toEpochMilli();
        for (Path parent : getParents()) {
            for (Path directory : listDirectories(parent)) {
                String restoreId = String.valueOf(directory.getFileName());
                if (Files.exists(getEndMarker(restoreId))) {
                    deleteFiles(directory, path -> false);
                } else if (isAbandoned.test(restoreId)) {
                    deleteFiles(directory, path -> path.endsWith(JOURNAL_NAME) && isRecent.test(path));
                }
            }
        }
    }

    /** Deletes the files under {@code directory} that are not retained, and each directory that becomes empty. */
    static void deleteFiles(Path directory, Predicate<Path> isRetained) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(directory)) {
            try {
                if (!isRetained.test(path)) {
                    Files.deleteIfExists(path);
                }
            } catch (DirectoryNotEmptyException e) {
                // It holds a retained file, or one that the worker is still writing for a cancelled task.
            }
        }
    }

    private static List<Path> listDirectories(Path parent) throws IOException {
        return Files.isDirectory(parent) ? MoreFiles.listFiles(parent) : List.of();
    }

    private List<Path> getParents() {
        return getParents(UNCHECKED_NAME);
    }

    private List<Path> getParents(String name) {
        return dataDirectories.stream()
                .map(directory -> directory.resolve(Path.of(ROOT_NAME, name)))
                .toList();
    }

    private Path getEndMarker(String restoreId) {
        return dataDirectories.get(0).resolve(Path.of(ROOT_NAME, restoreId + ".ended"));
    }
}
