package io.schemafence.agent.restore;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import io.schemafence.protocol.plugin.StagingRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The staged SSTables of one restore, and the journal from which it resumes. There is one staging directory in each
 * data directory, so an import only renames files.
 *
 * <p>A record is appended after the files that it describes are synced, and is not synced itself. A lost record costs a
 * second download, and importing the same rows twice changes nothing. Thread-safe.
 */
final class StagingArea implements Closeable {
    private static final String ROOT_NAME = ".schemafence-restore";
    /** Cassandra refuses to start over an SSTable of an unknown version, unless a parent directory has this name. */
    private static final String UNCHECKED_NAME = "backups";

    private static final String JOURNAL_NAME = "journal";
    private static final long FREE_SPACE_FLOOR = 256L << 20;

    /** The expected bytes of the SSTables that are being built, by output directory. */
    private final Map<Path, Long> reservedBytes = new HashMap<>();

    private final Map<String, StagedSstable> resumedSstables = new HashMap<>();
    private final Map<TableId, TableId> resumedImports = new HashMap<>();
    private final OutputStream journal;

    /** Opens the area, and deletes the files of earlier attempts that the journal does not describe. */
    StagingArea(List<Path> dataDirectories, RestoreId restoreId) throws IOException {
        if (Files.exists(getEndMarker(dataDirectories, restoreId))) {
            throw new IOException(restoreId + " has already ended on this node");
        }
        List<Path> directories = getDirectories(dataDirectories, restoreId);
        Path journalFile = Files.createDirectories(directories.get(0)).resolve(JOURNAL_NAME);
        List<StagingRecord> records = readValidRecords(journalFile);
        Set<Path> retainedFiles = new HashSet<>();
        records.forEach(
                record -> retainedFiles.addAll(listFiles(record.getStaged()).keySet()));
        for (Path directory : directories) {
            deleteOtherFiles(Files.createDirectories(directory), retainedFiles);
            // The plugin may still be writing for an earlier attempt, so each attempt has its own directory.
            reservedBytes.put(Files.createTempDirectory(directory, "attempt-"), 0L);
        }
        journal = Files.newOutputStream(journalFile, StandardOpenOption.CREATE_NEW);
        for (StagingRecord record : records) {
            appendRecord(record);
            if (record.hasStaged()) {
                resumedSstables.put(record.getTaskName(), record.getStaged());
            } else {
                resumedImports.put(
                        TableId.fromBytes(record.getSourceTableId()), TableId.fromBytes(record.getImportedTableId()));
            }
        }
    }

    /** Deletes the area, and leaves an empty marker so that a manager that wakes late cannot import the rows again. */
    static void deleteArea(List<Path> dataDirectories, RestoreId restoreId) throws IOException {
        Path marker = getEndMarker(dataDirectories, restoreId);
        MoreFiles.createParentDirectories(marker);
        MoreFiles.touch(marker);
        for (Path directory : getDirectories(dataDirectories, restoreId)) {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    /** Returns the target table into which an earlier attempt has imported the table, if it has. */
    Optional<TableId> findImport(TableId sourceId) {
        return Optional.ofNullable(resumedImports.get(sourceId));
    }

    Optional<StagedSstable> findSstable(String taskName) {
        return Optional.ofNullable(resumedSstables.get(taskName));
    }

    /** Returns a directory on the disk with the most free space, or fails before the node's disk is full. */
    synchronized Path selectDirectory(long expectedBytes) throws IOException {
        Path directory = Collections.max(
                reservedBytes.keySet(),
                Comparator.comparingLong(
                        path -> path.toFile().getUsableSpace() - reservedBytes.getOrDefault(path, 0L)));
        long freeBytes = directory.toFile().getUsableSpace();
        if (freeBytes - expectedBytes < FREE_SPACE_FLOOR) {
            throw new IOException(directory + " has " + freeBytes + " free bytes, but the next SSTable needs "
                    + expectedBytes + " and " + FREE_SPACE_FLOOR + " must stay free");
        }
        return directory;
    }

    /** Builds and records the SSTable of a task. */
    StagedSstable buildSstable(String taskName, long expectedBytes, SstableDestination.SstableFactory factory)
            throws IOException {
        Path directory = reserveSpace(expectedBytes);
        try {
            // Threads that create files in one directory contend for its lock.
            StagedSstable sstable = factory.buildSstable(Files.createDirectories(
                    directory.resolve(Integer.toHexString(Thread.currentThread().hashCode()))));
            recordSstable(taskName, sstable);
            return sstable;
        } finally {
            addReservation(directory, -expectedBytes);
        }
    }

    private synchronized Path reserveSpace(long byteCount) throws IOException {
        Path directory = selectDirectory(byteCount);
        addReservation(directory, byteCount);
        return directory;
    }

    private synchronized void addReservation(Path directory, long byteCount) {
        reservedBytes.merge(directory, byteCount, Long::sum);
    }

    void recordSstable(String taskName, StagedSstable sstable) throws IOException {
        appendRecord(StagingRecord.newBuilder()
                .setTaskName(taskName)
                .setStaged(sstable)
                .build());
    }

    void recordImport(TableId sourceId, TableId targetId) throws IOException {
        appendRecord(StagingRecord.newBuilder()
                .setSourceTableId(sourceId.toBytes())
                .setImportedTableId(targetId.toBytes())
                .build());
    }

    @Override
    public synchronized void close() throws IOException {
        journal.close();
    }

    private synchronized void appendRecord(StagingRecord record) throws IOException {
        record.writeDelimitedTo(journal);
    }

    /** Reads up to the first torn record, and leaves out SSTables whose files are no longer all there. */
    private static List<StagingRecord> readValidRecords(Path journalFile) throws IOException {
        List<StagingRecord> records = new ArrayList<>();
        try (InputStream input = new BufferedInputStream(Files.newInputStream(journalFile))) {
            StagingRecord record;
            while ((record = StagingRecord.parseDelimitedFrom(input)) != null
                    && (record.hasStaged() || record.hasImportedTableId())) {
                if (listFiles(record.getStaged()).entrySet().stream()
                        .allMatch(file -> Files.exists(file.getKey())
                                && file.getKey().toFile().length() == file.getValue())) {
                    records.add(record);
                }
            }
            return records;
        } catch (NoSuchFileException | InvalidProtocolBufferException e) {
            return records;
        }
    }

    private static Map<Path, Long> listFiles(StagedSstable sstable) {
        Map<Path, Long> files = new HashMap<>();
        sstable.getComponentSizesMap()
                .forEach((component, size) -> files.put(SstableComponents.getStagedPath(sstable, component), size));
        return files;
    }

    private static void deleteOtherFiles(Path directory, Set<Path> retainedFiles) throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(directory)) {
            if (Files.isRegularFile(path) && !retainedFiles.contains(path)) {
                Files.deleteIfExists(path);
            }
        }
    }

    private static List<Path> getDirectories(List<Path> dataDirectories, RestoreId restoreId) {
        return dataDirectories.stream()
                .map(directory -> directory.resolve(Path.of(ROOT_NAME, UNCHECKED_NAME, restoreId.value())))
                .toList();
    }

    private static Path getEndMarker(List<Path> dataDirectories, RestoreId restoreId) {
        return dataDirectories.get(0).resolve(Path.of(ROOT_NAME, restoreId.value() + ".ended"));
    }
}
