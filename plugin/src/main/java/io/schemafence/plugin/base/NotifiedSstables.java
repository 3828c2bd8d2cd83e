package io.schemafence.plugin.base;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Set;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;

/**
 * The SSTables that the generations reflect. An SSTable is live before its notification arrives, which an index build can
 * delay for minutes. Thread-safe.
 */
final class NotifiedSstables {
    /** By identity. The readers of one SSTable share a descriptor. */
    private final Set<Descriptor> descriptors =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    void addSstables(Iterable<SSTableReader> sstables) {
        sstables.forEach(sstable -> descriptors.add(sstable.descriptor));
    }

    void handleNotification(INotification notification) {
        if (notification instanceof SSTableAddedNotification added) {
            addSstables(added.added);
        } else if (notification instanceof SSTableListChangedNotification changed) {
            addSstables(changed.added);
        }
    }

    boolean containsSstable(SSTableReader sstable) {
        return descriptors.contains(sstable.descriptor);
    }
}
