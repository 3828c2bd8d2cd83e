package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.schemafence.protocol.agent.SkippedReplica;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import io.schemafence.protocol.plugin.RestoreSpaceGuard;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedPart;
import io.schemafence.protocol.plugin.StagingRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The staged SSTables of one restore, and the journal from which it resumes.
 *
 * <p>A record is appended after the files that it describes are synced, and is not synced itself. A lost record costs a
 * second download, and importing the same rows twice changes nothing. Thread-safe.
 */
final class StagingArea implements Closeable {
    /** Parallel to the data directories. */
    private final List<Path> attemptDirectories = new ArrayList<>();

    private final AtomicInteger taskCount = new AtomicInteger();
    private final Map<TableId, Map<String, BuildResult>> resultsByTaskName = new HashMap<>();
    private final Map<TableId, Import> resumedImports = new HashMap<>();

    /** By table and by the name of a part, the names of all of its tasks. */
    private final Map<TableId, Map<String, List<String>>> resumedParts = new HashMap<>();

    private final OutputStream journal;

    /** The target table into which an earlier attempt has imported the rows of {@code ranges}, except for {@code losses}. */
    record Import(TableId targetId, ImmutableRangeSet<Long> ranges, long dataBytes, List<SkippedReplica> losses) {}

    /**
     * Opens the area, and deletes the files of earlier attempts that the journal does not describe.
     *
     * @param resumedTableIds the target tables that still hold what an ended restore, whose files this one has taken over, imported
     */
    StagingArea(StagingDirectories node, RestoreId restoreId, Set<TableId> resumedTableIds) throws IOException {
        node.checkNotEnded(restoreId);
        Path journalFile = node.getJournal(restoreId);
        MoreFiles.createParentDirectories(journalFile);
        Path newJournalFile = journalFile.resolveSibling("journal.tmp");
        journal = Files.newOutputStream(newJournalFile);
        boolean isAdopted = !Files.exists(journalFile);
        Set<Path> retainedFiles = resumeRecords(
                isAdopted ? node.getAdoptedJournal(restoreId) : journalFile,
                targetId -> !isAdopted || resumedTableIds.contains(targetId),
                path -> node.relocatePath(Path.of(path), restoreId).toString());
        retainedFiles.add(Files.move(newJournalFile, journalFile, StandardCopyOption.ATOMIC_MOVE));
        for (Path directory : node.getDirectories(restoreId)) {
            StagingDirectories.deleteFiles(directory, retainedFiles::contains);
            // The worker may still be writing for an earlier attempt, so each attempt has its own directory.
            attemptDirectories.add(Files.createTempDirectory(Files.createDirectories(directory), "attempt-"));
        }
    }

    Optional<Import> findImport(TableId sourceId) {
        return Optional.ofNullable(resumedImports.get(sourceId));
    }

    synchronized Optional<BuildResult> findResult(TableId tableId, String taskName) {
        return Optional.ofNullable(
                resultsByTaskName.getOrDefault(tableId, Map.of()).get(taskName));
    }

    /** Returns the results of a part that an earlier attempt has recorded, if they all still exist. */
    synchronized Optional<List<BuildResult>> findPart(TableId tableId, Supplier<String> partName) {
        Map<String, BuildResult> results = resultsByTaskName.getOrDefault(tableId, Map.of());
        return Optional.ofNullable(resumedParts.get(tableId))
                .map(parts -> parts.get(partName.get()))
                .filter(results.keySet()::containsAll)
                .map(taskNames -> taskNames.stream().map(results::get).toList());
    }

    /** Records that the results of {@code taskNames} hold all rows of a part of the table. */
    void recordPart(TableId tableId, String partName, List<String> taskNames) throws IOException {
        appendRecord(StagingRecord.newBuilder()
                .setSourceTableId(tableId.toBytes())
                .setTaskName(partName)
                .setPart(StagedPart.newBuilder().addAllTaskNames(taskNames))
                .build());
    }

    /** Returns a directory for temporary files, on the disk with the most free space. */
    Path selectSpillDirectory() {
        return Collections.max(attemptDirectories, Comparator.comparingLong(RestoreSpaceGuard::getAvailableBytes));
    }

    /** Creates an empty directory within a data directory, or fails before that disk is full. */
    Path createTaskDirectory(int directoryIndex, long expectedBytes) throws IOException {
        Path directory = attemptDirectories.get(directoryIndex);
        long availableBytes = RestoreSpaceGuard.getAvailableBytes(directory);
        if (expectedBytes >= availableBytes) {
            throw new IOException("The next SSTables need " + expectedBytes + " bytes in " + directory + ", which has "
                    + availableBytes + " beyond those that must stay free");
        }
        return Files.createDirectory(directory.resolve(Integer.toString(taskCount.incrementAndGet())));
    }

    synchronized void recordResult(TableId tableId, String taskName, BuildResult result) throws IOException {
        appendRecord(StagingRecord.newBuilder()
                .setSourceTableId(tableId.toBytes())
                .setTaskName(taskName)
                .setBuilt(result)
                .build());
        resultsByTaskName.computeIfAbsent(tableId, unused -> new HashMap<>()).put(taskName, result);
    }

    /** Deletes the table's results other than {@code used}, which were built from other replicas or for other ranges. */
    void discardOtherResults(TableId tableId, List<BuildResult> used) throws IOException {
        Set<BuildResult> others = new HashSet<>();
        synchronized (this) {
            Optional.ofNullable(resultsByTaskName.remove(tableId))
                    .ifPresent(results -> others.addAll(results.values()));
        }
        used.forEach(others::remove);
        for (BuildResult result : others) {
            for (Path file : SstableComponents.listFiles(result).keySet()) {
                Files.deleteIfExists(file);
            }
        }
    }

    void recordImport(TableId sourceId, Import imported) throws IOException {
        appendRecord(StagingRecord.newBuilder()
                .setSourceTableId(sourceId.toBytes())
                .setImportedTableId(imported.targetId().toBytes())
                .setImportedBytes(imported.dataBytes())
                .addAllLosses(Lists.transform(imported.losses(), SkippedReplica::toByteString))
                .addAllImportedRanges(TokenRanges.toRanges(imported.ranges()))
                .build());
    }

    @Override
    public synchronized void close() throws IOException {
        journal.close();
    }

    private synchronized void appendRecord(StagingRecord record) throws IOException {
        record.writeDelimitedTo(journal);
    }

    private static BuildResult relocateFiles(BuildResult result, UnaryOperator<String> relocation) {
        BuildResult.Builder relocated = result.toBuilder();
        relocated
                .getSstablesBuilderList()
                .forEach(sstable -> sstable.setDirectory(relocation.apply(sstable.getDirectory())));
        if (result.hasDictionary()) {
            relocated
                    .getDictionaryBuilder()
                    .setPath(relocation.apply(result.getDictionary().getPath()));
        }
        return relocated.build();
    }

    /** Reads up to the first torn record, leaves out results whose files are not all there, and returns the others' files. */
    private Set<Path> resumeRecords(
            Path journalFile, Predicate<TableId> isImportValid, UnaryOperator<String> relocation) throws IOException {
        Set<Path> retainedFiles = new HashSet<>();
        Interner<ImmutableRangeSet<Long>> rangeSets = Interners.newStrongInterner();
        try (InputStream input = new BufferedInputStream(Files.newInputStream(journalFile))) {
            StagingRecord record;
            while ((record = StagingRecord.parseDelimitedFrom(input)) != null
                    && record.getEventCase() != StagingRecord.EventCase.EVENT_NOT_SET) {
                TableId tableId = TableId.fromBytes(record.getSourceTableId());
                BuildResult result = relocateFiles(record.getBuilt(), relocation);
                Map<Path, Long> files = SstableComponents.listFiles(result);
                if (record.hasImportedTableId()) {
                    if (!isImportValid.test(TableId.fromBytes(record.getImportedTableId()))) {
                        continue;
                    }
                    appendRecord(record);
                    List<SkippedReplica> losses = new ArrayList<>();
                    for (ByteString loss : record.getLossesList()) {
                        losses.add(SkippedReplica.parseFrom(loss));
                    }
                    resumedImports.put(
                            tableId,
                            new Import(
                                    TableId.fromBytes(record.getImportedTableId()),
                                    rangeSets.intern(TokenRanges.toRangeSet(record.getImportedRangesList())),
                                    record.getImportedBytes(),
                                    losses));
                } else if (record.hasPart()) {
                    appendRecord(record);
                    resumedParts
                            .computeIfAbsent(tableId, unused -> new HashMap<>())
                            .put(record.getTaskName(), record.getPart().getTaskNamesList());
                } else if (files.entrySet().stream()
                        .allMatch(file -> Files.exists(file.getKey())
                                && file.getKey().toFile().length() == file.getValue())) {
                    recordResult(tableId, record.getTaskName(), result);
                    retainedFiles.addAll(files.keySet());
                }
            }
            return retainedFiles;
        } catch (NoSuchFileException | InvalidProtocolBufferException e) {
            return retainedFiles;
        }
    }
}
