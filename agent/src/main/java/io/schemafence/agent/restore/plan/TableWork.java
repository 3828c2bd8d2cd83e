package io.schemafence.agent.restore.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.plugin.LogInput;
import io.schemafence.repository.pack.Extents;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The tasks of a table, or of a part of it.
 *
 * @param counterSalt not empty if the shards of the table's counters get new IDs
 * @param sharedFiles the files that several tasks read
 * @param smallExtents the extents that are read ahead, together with those of other tables
 * @param memoryBytes the heap that this takes once its small extents are read
 */
public record TableWork(
        PlannedTable table,
        TableDefinition definition,
        String counterSalt,
        Iterable<BuildTask> tasks,
        int taskCount,
        Set<SavedFile> sharedFiles,
        Set<Extent> smallExtents,
        long memoryBytes) {
    private static final int MAX_PREFETCHED_FILE_BYTES = 1 << 20;
    private static final int MAX_PREFETCHED_TABLE_BYTES = 8 << 20;
    private static final int DEFINITION_MEMORY_BYTES = 32 << 10;

    /** The description of the extent that a log has in each of up to thousands of runs. */
    private static final int LOG_FILE_MEMORY_BYTES = 512;

    /** Plans the tasks. If {@code counterSalt} is not empty, counter shards get IDs that are derived from it. */
    public static TableWork planTable(PlannedTable table, List<ReplicaEntry> entries, String counterSalt) {
        return planTable(table, entries, counterSalt, false);
    }

    /** Plans the tasks. With {@code rewriteAll}, none of them copies a file. */
    public static TableWork planTable(
            PlannedTable table, List<ReplicaEntry> entries, String counterSalt, boolean rewriteAll) {
        TableDefinition definition = table.parseDefinition();
        String salt = selectCounterSalt(definition, counterSalt);
        Iterable<BuildTask> tasks =
                new TaskPlanner(table, definition, rewriteAll || !salt.isEmpty()).planTasks(entries);
        Set<SavedFile> files = new LinkedHashSet<>();
        Set<SavedFile> sharedFiles = new HashSet<>();
        int taskCount = 0;
        for (BuildTask task : tasks) {
            taskCount++;
            for (TaskInput input : task.inputs()) {
                input.getFiles().values().stream()
                        .filter(file -> !files.add(file))
                        .forEach(sharedFiles::add);
            }
        }
        Set<Extent> smallExtents = selectSmallExtents(files);
        addLogSlices(entries, files, smallExtents);
        long memoryBytes = DEFINITION_MEMORY_BYTES
                + SourceNodes.ENTRY_MEMORY_BYTES * entries.size()
                + smallExtents.stream().mapToLong(Extents::getContentLength).sum()
                + LOG_FILE_MEMORY_BYTES
                        * entries.stream()
                                .flatMap(entry -> entry.log().stream())
                                .mapToLong(LogInput::getFileSizesCount)
                                .sum();
        return new TableWork(table, definition, salt, tasks, taskCount, sharedFiles, smallExtents, memoryBytes);
    }

    /** Returns {@code counterSalt} for a table of counters, and an empty text for any other. */
    public static String selectCounterSalt(TableDefinition definition, String counterSalt) {
        return definition.getFlagsList().contains("COUNTER") ? counterSalt : "";
    }

    /** A log has up to one slice for each run. Adjacent tables share those extents, so a batch reads and decompresses each once. */
    private static void addLogSlices(List<ReplicaEntry> entries, Set<SavedFile> readFiles, Set<Extent> extents) {
        long totalBytes = extents.stream().mapToLong(Extents::getContentLength).sum();
        List<SavedFile> logs = entries.stream()
                .filter(ReplicaEntry::isLog)
                .flatMap(entry -> entry.files().values().stream())
                .filter(readFiles::contains)
                .toList();
        for (Extent extent : Iterables.concat(Lists.transform(logs, SavedFile::getExtents))) {
            if (extent.getSliceLength() > 0 && !extents.contains(extent)) {
                totalBytes += extent.getSliceLength();
                if (totalBytes > MAX_PREFETCHED_TABLE_BYTES) {
                    return;
                }
                extents.add(extent);
            }
        }
    }

    /** Prefers the smallest files, because each file that is left out costs a request. */
    private static Set<Extent> selectSmallExtents(Set<SavedFile> files) {
        Set<Extent> extents = new HashSet<>();
        long totalBytes = 0;
        for (SavedFile file : files.stream()
                .sorted(Comparator.comparingLong(SavedFile::getSize))
                .toList()) {
            if (file.getSize() <= Math.min(MAX_PREFETCHED_FILE_BYTES, MAX_PREFETCHED_TABLE_BYTES - totalBytes)
                    && Iterables.addAll(extents, file.getExtents())) {
                totalBytes += file.getSize();
            }
        }
        return extents;
    }
}
