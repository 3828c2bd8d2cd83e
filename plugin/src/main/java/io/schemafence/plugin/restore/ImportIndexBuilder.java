package io.schemafence.plugin.restore;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.CompactionInterruptedException;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.index.Index;
import org.apache.cassandra.index.IndexStatusManager;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Indexes imported SSTables while clients may create indexes. The initial build of an SAI index interrupts every other
 * build of its table, and reads only the SSTables that are live at its start.
 */
final class ImportIndexBuilder {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ColumnFamilyStore table;
    private final List<SSTableReader> readers;

    ImportIndexBuilder(ColumnFamilyStore table, List<SSTableReader> readers) {
        this.table = table;
        this.readers = readers;
    }

    /** Builds the SAI components that the SSTables lack, for each index that exists when this is called. */
    void buildAttachedIndexes() {
        boolean isBuilt = readers.isEmpty();
        while (!isBuilt) {
            List<Index> indexes = table.indexManager.listIndexes().stream()
                    .filter(Index::isSSTableAttached)
                    .toList();
            // Two builds of one index would write the same files.
            while (indexes.stream().anyMatch(this::isBuilding)) {
                StagingHandlers.requireRunningNode();
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
            isBuilt = tryBuild(() -> indexes.stream()
                    .filter(this::isRegistered)
                    .collect(groupingBy(Index::getBuildTaskSupport, toSet()))
                    .forEach((support, group) -> FBUtilities.waitOnFuture(CompactionManager.instance.submitIndexBuild(
                            support.getIndexBuildTask(table, group, readers, false)))));
        }
    }

    /** Runs {@code addition}, which makes the SSTables live and then adds them to the legacy indexes. */
    void runWithLegacyBuild(Runnable addition) {
        boolean isBuilt = tryBuild(addition);
        while (!isBuilt) {
            // After a failed build, Cassandra counts an index as built only once it has been rebuilt in full.
            Set<String> names = table.indexManager.listIndexes().stream()
                    .filter(index -> !index.isSSTableAttached())
                    .map(index -> index.getIndexMetadata().name)
                    .collect(toSet());
            isBuilt = tryBuild(() -> table.indexManager.rebuildIndexesBlocking(names));
        }
    }

    private boolean isRegistered(Index index) {
        return table.isValid() && table.indexManager.listIndexes().contains(index);
    }

    private boolean isBuilding(Index index) {
        return isRegistered(index)
                && !table.indexManager.isIndexQueryable(index)
                && IndexStatusManager.instance.getIndexStatus(
                                FBUtilities.getBroadcastAddressAndPort(),
                                table.getKeyspaceName(),
                                index.getIndexMetadata().name)
                        != Index.Status.BUILD_FAILED;
    }

    /** Returns false if another operation has interrupted {@code build}. */
    private boolean tryBuild(Runnable build) {
        try {
            build.run();
            return true;
        } catch (RuntimeException e) {
            if (!table.isValid() || !(Throwables.getRootCause(e) instanceof CompactionInterruptedException)) {
                throw e;
            }
            StagingHandlers.requireRunningNode();
            return false;
        }
    }
}
