package io.schemafence.plugin.node;

import com.google.common.collect.MapMaker;
import java.io.IOError;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;

/**
 * Deletes the SAI and SASI files of the SSTables that Cassandra has deleted. Cassandra leaves them until the last input of the
 * same compaction is released, which a pin delays. If it stops meanwhile, it refuses to start unless their modification time
 * is the one in its transaction log. {@link IndexFileTimes} ensures that until Cassandra rewrites another component, such as
 * Summary.db. Thread-safe. See journal/added-sstables.md.
 */
public final class OrphanedIndexFiles implements INotificationConsumer, AutoCloseable {
    private final Set<Tracker> trackers =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
    private final Map<Path, List<Path>> indexFilesByDataFile = new ConcurrentHashMap<>();

    /** A drain discards the tasks of {@link #scheduleDeletion} that have not run. */
    private final DrainHook drainHook = new DrainHook(this::deleteOrphanedFiles);

    private boolean closed;

    private OrphanedIndexFiles() {}

    public static OrphanedIndexFiles start() {
        OrphanedIndexFiles indexFiles = new OrphanedIndexFiles();
        indexFiles.drainHook.registerHook();
        return indexFiles;
    }

    /** Must precede each pin of one of the table's SSTables. */
    public void watchTable(Tracker tracker) {
        synchronized (this) {
            if (!closed && trackers.add(tracker)) {
                tracker.subscribe(this);
            }
        }
        alignModificationTimes(tracker.getView().select(SSTableSet.CANONICAL));
    }

    private static void alignModificationTimes(Iterable<SSTableReader> sstables) {
        try {
            sstables.forEach(IndexFileTimes::alignModificationTime);
        } catch (RuntimeException | LinkageError | AssertionError | IOError e) {
            PluginThreads.logFailure("Cannot set the modification time of an index file", e);
        }
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        if (notification instanceof SSTableAddedNotification addition) {
            alignModificationTimes(addition.added);
        } else if (notification instanceof SSTableListChangedNotification changed) {
            alignModificationTimes(changed.added);
            try {
                // An aborted compaction reports its inputs as removed too.
                changed.removed.stream()
                        .filter(SSTableReader::isMarkedCompacted)
                        .forEach(this::recordIndexFiles);
                scheduleDeletion();
            } catch (RuntimeException | LinkageError | AssertionError e) {
                PluginThreads.logFailure("Cannot list the index files of an obsolete SSTable", e);
            }
        }
    }

    private void recordIndexFiles(SSTableReader sstable) {
        Descriptor descriptor = sstable.descriptor;
        List<Path> files = IndexFileTimes.listIndexFiles(sstable).stream()
                .map(File::toPath)
                .toList();
        if (!files.isEmpty()) {
            indexFilesByDataFile.put(
                    descriptor.fileFor(SSTableFormat.Components.DATA).toPath(), files);
        }
    }

    /** Must be called about once a second. It uses the thread on which Cassandra deletes SSTables, so the two do not race. */
    public void scheduleDeletion() {
        if (!indexFilesByDataFile.isEmpty()) {
            ScheduledExecutors.nonPeriodicTasks.execute(this::deleteOrphanedFiles);
        }
    }

    private void deleteOrphanedFiles() {
        indexFilesByDataFile.forEach((dataFile, indexFiles) -> {
            if (Files.notExists(dataFile)) {
                // The newest file is last, so that a crash in between leaves the time that Cassandra expects.
                indexFiles.stream()
                        .map(file -> Map.entry(file, file.toFile().lastModified()))
                        .sorted(Map.Entry.comparingByValue())
                        .map(Map.Entry::getKey)
                        .forEach(PluginDirectory::deleteTemporaryFile);
                indexFilesByDataFile.remove(dataFile);
            }
        });
    }

    @Override
    public synchronized void close() {
        closed = true;
        drainHook.close();
        trackers.forEach(tracker -> tracker.unsubscribe(this));
    }
}
