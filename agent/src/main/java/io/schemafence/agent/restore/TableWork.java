package io.schemafence.agent.restore;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TaskPlanner;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.pack.Extents;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The tasks of one table.
 *
 * @param counterSalt not empty if the shards of the table's counters get new IDs
 * @param sharedFiles the files that several tasks read
 * @param smallExtents the extents that are read ahead, together with those of other tables
 */
record TableWork(
        PlannedTable table,
        TableDefinition definition,
        String counterSalt,
        List<BuildTask> tasks,
        Set<StoredFile> sharedFiles,
        Set<Extent> smallExtents) {
    private static final int MAX_PREFETCHED_FILE_BYTES = 1 << 20;
    private static final int MAX_PREFETCHED_TABLE_BYTES = 8 << 20;
    private static final int DEFINITION_MEMORY_BYTES = 32 << 10;
    private static final int INPUT_MEMORY_BYTES = 1 << 10;

    static TableWork planTable(PlannedTable table, List<ReplicaEntry> entries, String counterSalt) {
        TableDefinition definition = table.parseDefinition();
        String salt = definition.getFlagsList().contains("COUNTER") ? counterSalt : "";
        List<BuildTask> tasks = TaskPlanner.planTasks(definition, entries, table.targetRanges(), !salt.isEmpty());
        Multiset<StoredFile> readerCounts = HashMultiset.create(
                tasks.stream().flatMap(BuildTask::streamFiles).toList());
        readerCounts.entrySet().removeIf(file -> file.getCount() == 1);
        return new TableWork(table, definition, salt, tasks, readerCounts.elementSet(), selectSmallExtents(tasks));
    }

    /** Returns the heap that this takes once its small extents are read. */
    long estimateMemoryBytes() {
        return DEFINITION_MEMORY_BYTES
                + smallExtents.stream().mapToLong(Extents::getContentLength).sum()
                + INPUT_MEMORY_BYTES
                        * tasks.stream().mapToLong(task -> task.inputs().size()).sum()
                + SourceNodes.EXTENT_MEMORY_BYTES
                        * tasks.stream()
                                .flatMap(BuildTask::streamFiles)
                                .distinct()
                                .mapToLong(StoredFile::getExtentsCount)
                                .sum();
    }

    /** Prefers the smallest files, because each file that is left out costs a request. */
    private static Set<Extent> selectSmallExtents(List<BuildTask> tasks) {
        Set<Extent> extents = new HashSet<>();
        long totalBytes = 0;
        for (StoredFile file : tasks.stream()
                .flatMap(BuildTask::streamFiles)
                .sorted(Comparator.comparingLong(StoredFile::getSize))
                .toList()) {
            if (file.getSize() <= Math.min(MAX_PREFETCHED_FILE_BYTES, MAX_PREFETCHED_TABLE_BYTES - totalBytes)
                    && extents.addAll(file.getExtentsList())) {
                totalBytes += file.getSize();
            }
        }
        return extents;
    }
}
