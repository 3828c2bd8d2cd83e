package io.schemafence.plugin.base;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.concurrent.Refs;

/**
 * The SSTables that streams and imports have added to a table in one {@link Generation}. An addition joins exactly the bases
 * whose views were pinned before it became visible. No method waits for I/O. Thread-safe. See journal/added-sstables.md.
 */
final class AddedSstables {
    private final AdditionQueue<Refs<SSTableReader>> queue = new AdditionQueue<>(Refs::close);
    private final Set<Descriptor> baseDescriptors = Collections.newSetFromMap(new WeakHashMap<>(0));

    /** What a base lacks. With {@code sstables}, it has {@code additionCount} more additions. */
    record Extension(List<SSTableReader> sstables, int additionCount) {}

    /** What the agent's base is not known to have, after its {@code storedCount} additions. */
    record Backlog(long storedCount, Extension extension) {}

    synchronized Backlog findBacklog() {
        return findExtension(queue.getStoredCount())
                .map(extension -> new Backlog(queue.getStoredCount(), extension))
                .orElseGet(() -> new Backlog(queue.getCount(), new Extension(List.of(), 0)));
    }

    synchronized long getCount() {
        return queue.getCount();
    }

    /**
     * Pins an addition, or skips it if a base may have it already. Cassandra makes it visible before it notifies, so a base
     * can have the files, or a compaction's output in which their deleted rows and the tombstones are both purged.
     */
    synchronized void pinAddition(Tracker tracker, List<SSTableReader> sstables) {
        boolean isInNoBase = tracker.getView().liveSSTables().containsAll(sstables)
                && sstables.stream().noneMatch(sstable -> baseDescriptors.contains(sstable.descriptor));
        Refs<SSTableReader> references = isInNoBase ? Refs.tryRef(sstables) : null;
        if (references == null) {
            queue.skipAddition();
        } else {
            queue.retainAddition(references, System.nanoTime());
        }
    }

    /** Counts an addition, and invalidates every base that was pinned before the call. */
    synchronized void skipAddition() {
        queue.skipAddition();
    }

    /**
     * Retains the additions after {@code baseCount} until {@link #endUpload}. Returns false instead if one was counted since
     * the caller read {@code baseCount}, which it did before it pinned {@code view}.
     */
    synchronized boolean tryStartUpload(long baseCount, View view) {
        if (baseCount != queue.getCount()) {
            return false;
        }
        view.select(SSTableSet.CANONICAL).forEach(sstable -> baseDescriptors.add(sstable.descriptor));
        queue.startUpload(baseCount);
        return true;
    }

    synchronized void endUpload(long baseCount) {
        queue.endUpload(baseCount);
    }

    /** Returns empty if a base with {@code baseCount} additions cannot be completed. */
    synchronized Optional<Extension> findExtension(long baseCount) {
        return queue.findAdditionsAfter(baseCount)
                .map(additions -> new Extension(listSstables(additions), additions.size()));
    }

    synchronized void recordStoredBase(Optional<Long> baseCount) {
        queue.recordStoredBase(baseCount);
    }

    synchronized List<SSTableReader> listPinnedSstables() {
        return listSstables(queue.listRetained());
    }

    synchronized void releaseUnneeded() {
        queue.releaseUnneeded(System.nanoTime());
    }

    synchronized void releaseAll() {
        queue.releaseAll();
    }

    private static List<SSTableReader> listSstables(List<Refs<SSTableReader>> additions) {
        return additions.stream().flatMap(Refs::stream).toList();
    }
}
