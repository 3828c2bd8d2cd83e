package io.schemafence.plugin.seal;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.schemafence.plugin.node.PluginThreads;
import io.schemafence.plugin.node.TableStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.db.lifecycle.Tracker;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.MemtableRenewedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.notifications.TruncationNotification;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.ClusterMetadataService;
import org.apache.cassandra.tcm.listeners.ChangeListener;

/**
 * Keeps the tables as they were recorded, from before the replay of the commit log until the plugin has resumed them, and notes
 * those that change anyway. It pauses compaction instead of disabling it, so it overrides no setting. Thread-safe.
 */
public final class StartupWatch implements INotificationConsumer, ChangeListener, AutoCloseable {
    /** A plugin that hangs must not stop compaction. */
    private static final Duration PAUSE_TIMEOUT = Duration.ofMinutes(10);

    private final Set<ColumnFamilyStore> rewrittenTables = ConcurrentHashMap.newKeySet();
    private final Set<String> unloggedKeyspaces = ConcurrentHashMap.newKeySet();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicBoolean isPaused = new AtomicBoolean(true);
    private final List<ColumnFamilyStore> stores;

    /** Has an empty file for each of {@link #rewrittenTables}, in case this process ends before it has resumed them. */
    private final Path markerDirectory;

    private StartupWatch(Path markerDirectory) {
        this.markerDirectory = markerDirectory;
        stores = ClusterMetadata.current().schema.getKeyspaces().stream()
                .filter(TableStores::isReplicated)
                .flatMap(keyspace -> Keyspace.open(keyspace.name).getColumnFamilyStores().stream())
                .toList();
    }

    /** The node must have opened its tables, and not yet replayed or compacted. {@code directory} is the plugin's. */
    public static StartupWatch start(Path directory) throws IOException {
        StartupWatch watch = new StartupWatch(Files.createDirectories(directory.resolve("rewritten-tables")));
        ClusterMetadataService.instance().log().addListener(watch);
        for (ColumnFamilyStore store : watch.stores) {
            store.getTracker().subscribe(watch);
        }
        PluginThreads.createFactory("compaction-pause")
                .newThread(() -> {
                    var unused = Uninterruptibles.awaitUninterruptibly(watch.closed, PAUSE_TIMEOUT);
                    watch.resumeCompaction();
                })
                .start();
        watch.stores.forEach(store -> store.getCompactionStrategyManager().pause());
        return watch;
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        ColumnFamilyStore store = ((Tracker) sender).cfstore;
        boolean removesRows = notification instanceof SSTableListChangedNotification
                || notification instanceof TruncationNotification
                || notification instanceof MemtableRenewedNotification;
        if (removesRows && rewrittenTables.add(store)) {
            try {
                Files.write(resolveMarker(store), new byte[0]);
            } catch (IOException e) {
                PluginThreads.logFailure("Cannot record the rewrite of table " + store.name, e);
            }
        }
    }

    @Override
    public void notifyPreCommit(ClusterMetadata previous, ClusterMetadata next, boolean fromSnapshot) {
        previous.schema.getKeyspaces().stream()
                .filter(keyspace -> !keyspace.params.durableWrites)
                .forEach(keyspace -> unloggedKeyspaces.add(keyspace.name));
    }

    /** Returns whether {@code store} was compacted or truncated, or its writes can have bypassed the commit log. */
    boolean hasChanged(ColumnFamilyStore store) {
        return rewrittenTables.contains(store)
                || unloggedKeyspaces.contains(store.getKeyspaceName())
                || Files.exists(resolveMarker(store));
    }

    /** Must follow a record of each table that reflects {@link #hasChanged}. */
    void deleteMarkers() throws IOException {
        stopListening();
        MoreFiles.deleteDirectoryContents(markerDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private Path resolveMarker(ColumnFamilyStore store) {
        return markerDirectory.resolve(store.metadata.id.toString());
    }

    private void stopListening() {
        ClusterMetadataService.instance().log().removeListener(this);
        stores.forEach(store -> store.getTracker().unsubscribe(this));
    }

    private void resumeCompaction() {
        if (isPaused.getAndSet(false)) {
            stores.stream().filter(ColumnFamilyStore::isValid).forEach(store -> {
                // Cassandra holds this monitor while it needs the table paused, as for TRUNCATE.
                synchronized (store) {
                    store.getCompactionStrategyManager().resume();
                }
                var unused = CompactionManager.instance.submitBackground(store);
            });
        }
    }

    @Override
    public void close() {
        resumeCompaction();
        closed.countDown();
        stopListening();
    }
}
