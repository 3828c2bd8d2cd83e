package io.schemafence.plugin.base;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.schemafence.plugin.log.MutationLog;
import io.schemafence.plugin.node.OrphanedIndexFiles;
import io.schemafence.plugin.node.PluginDirectory;
import io.schemafence.protocol.plugin.FreeSpace;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.jspecify.annotations.Nullable;

/** Pins the SSTables that streams and imports add to the node's tables, within limits that need no agent. Thread-safe. */
final class AdditionPins implements AutoCloseable {
    /** Each pinned SSTable has open files and memory mappings. */
    private static final int MAX_OBSOLETE_COUNT = 5000;

    private final MutationLog log;
    private final OrphanedIndexFiles indexFiles;
    private final Function<Tracker, @Nullable Generation> generations;
    private final Map<AddedSstables, Tracker> pinningTables = new ConcurrentHashMap<>();
    private boolean closed;

    AdditionPins(MutationLog log, OrphanedIndexFiles indexFiles, Function<Tracker, @Nullable Generation> generations) {
        this.log = log;
        this.indexFiles = indexFiles;
        this.generations = generations;
    }

    /** Handles a notification that invalidates no base, on the thread of Cassandra's operation. */
    void handleNotification(INotification notification, Tracker tracker) {
        Generation generation = generations.apply(tracker);
        if (generation == null) {
            return;
        }
        if (notification instanceof SSTableAddedNotification added
                && added.memtable().isEmpty()
                && !Iterables.isEmpty(added.added)) {
            countAddition(generation.getAdditions(), tracker, ImmutableList.copyOf(added.added));
            log.addMark();
        }
    }

    private void countAddition(AddedSstables additions, Tracker tracker, List<SSTableReader> sstables) {
        if (log.isSelected(tracker.cfstore.metadata())) {
            pinAddition(additions, tracker, sstables);
        } else {
            additions.skipAddition();
        }
    }

    synchronized void pinAddition(AddedSstables additions, Tracker tracker, List<SSTableReader> sstables) {
        if (closed) {
            additions.skipAddition();
        } else {
            indexFiles.watchTable(tracker);
            pinningTables.put(additions, tracker);
            additions.pinAddition(tracker, sstables);
        }
    }

    /** Releases the pins that no base needs, and at a limit those of each table of which they retain an obsolete SSTable. */
    void enforceLimits(OptionalLong minimumFreeBytes) {
        pinningTables.forEach(this::releaseUnneeded);
        List<SSTableReader> obsolete = pinningTables.keySet().stream()
                .flatMap(additions -> listObsoleteSstables(additions).stream())
                .toList();
        if (!obsolete.isEmpty() && (obsolete.size() > MAX_OBSOLETE_COUNT || isDiskLow(obsolete, minimumFreeBytes))) {
            pinningTables.keySet().stream()
                    .filter(additions -> !listObsoleteSstables(additions).isEmpty())
                    .forEach(AddedSstables::releaseAll);
        }
    }

    private void releaseUnneeded(AddedSstables additions, Tracker tracker) {
        Generation generation = generations.apply(tracker);
        if (generation != null
                && generation.getAdditions().equals(additions)
                && tracker.cfstore.isValid()
                && log.isSelected(tracker.cfstore.metadata())) {
            additions.releaseUnneeded();
        } else {
            additions.releaseAll();
        }
        synchronized (this) {
            if (additions.listPinnedSstables().isEmpty()) {
                pinningTables.remove(additions);
            }
        }
    }

    /** Only these take resources that the node would otherwise have freed. */
    private static List<SSTableReader> listObsoleteSstables(AddedSstables additions) {
        return additions.listPinnedSstables().stream()
                .filter(SSTableReader::isMarkedCompacted)
                .toList();
    }

    /** The pins leave at least as much free space as they take. */
    private static boolean isDiskLow(List<SSTableReader> obsolete, OptionalLong minimumFreeBytes) {
        long obsoleteBytes =
                obsolete.stream().mapToLong(SSTableReader::onDiskLength).sum();
        return PluginDirectory.getDataDirectories().stream()
                .map(Path::toFile)
                .anyMatch(directory -> directory.getUsableSpace()
                        < Math.max(
                                obsoleteBytes,
                                minimumFreeBytes.orElseGet(
                                        () -> FreeSpace.computeDefaultMinimumBytes(directory.getTotalSpace()))));
    }

    @Override
    public synchronized void close() {
        closed = true;
        pinningTables.keySet().forEach(AddedSstables::releaseAll);
    }
}
