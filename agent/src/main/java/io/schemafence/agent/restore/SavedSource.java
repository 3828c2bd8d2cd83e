package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.io.Closer;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.RangeCache;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TargetDisk;
import io.schemafence.agent.restore.stream.PacedPackStore;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.repository.pack.CachingPackStore;
import io.schemafence.store.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** One saved node, as its reader sees it during a restore. Thread-safe. */
final class SavedSource implements Closeable {
    /** Packs are read whole if the restore has this share of the node's bytes and tokens. */
    static final double MIN_CACHED_FRACTION = CachingPackStore.MIN_SELECTED_FRACTION;

    private final HostId hostId;
    private final List<PlannedTable> restoredTables;
    private final PacedPackStore store;
    private final Path directory;
    private final long cacheBytes;
    private final SourceNodes nodes;
    private final Map<String, ImmutableRangeSet<Long>> ownedRanges = new ConcurrentHashMap<>();
    private final Interner<ImmutableRangeSet<Long>> rangeSets = Interners.newStrongInterner();
    private final Closer resources = Closer.create();
    private final Lock openLock = new ReentrantLock();
    private @Nullable Contents contents;
    private boolean hasIndexedLogs;

    /** The node's manifests, and the store from which its packs are read at the permitted rate. */
    record Contents(SourceNodes nodes, ObjectStore packs) {}

    /**
     * Reads nothing yet.
     *
     * @param directory receives temporary files
     * @param cacheBytes the space for whole packs, which is used if the restore has most of the node's bytes
     */
    SavedSource(
            HostId hostId,
            RootManifest root,
            List<PlannedTable> restoredTables,
            StagingResources staging,
            Executor manifestReaders,
            Path directory,
            long cacheBytes) {
        this.hostId = hostId;
        this.restoredTables = restoredTables;
        store = new PacedPackStore(staging.getStore(), staging.getThrottles());
        this.directory = directory;
        this.cacheBytes = cacheBytes;
        nodes = resources.register(new SourceNodes(store, root, manifestReaders, directory));
    }

    /** Returns the tables as this node saved them, in those of {@code ranges} that it replicated. */
    List<PlannedTable> planTables(List<PlannedTable> tables, ImmutableRangeSet<Long> ranges) {
        RangeCache cache = new RangeCache();
        return tables.stream()
                .map(table -> {
                    ImmutableRangeSet<Long> owned = getOwnedRanges(table.sourceKeyspace());
                    ImmutableRangeSet<Long> selected = cache.intersect(ranges, owned);
                    return new PlannedTable(
                            table.id(),
                            table.definition(),
                            table.sourceKeyspace(),
                            selected.isEmpty() ? Map.of() : Map.of(hostId, owned),
                            selected,
                            List.of(new TargetDisk(0, selected)),
                            Map.of());
                })
                .toList();
    }

    /** The first call reads the node's runs, for the tables of all batches. */
    Contents openContents() throws InterruptedException {
        openLock.lockInterruptibly();
        try {
            if (contents == null) {
                contents = selectContents();
            }
            if (!hasIndexedLogs) {
                var unused = contents.nodes().indexLogs(planTables(restoredTables, TokenRanges.WHOLE_RING));
                hasIndexedLogs = true;
            }
            return contents;
        } finally {
            openLock.unlock();
        }
    }

    void cancelReads() {
        store.cancelReads();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private Contents selectContents() {
        if (cacheBytes == 0 || nodes.computeSelectedFraction(hostId, restoredTables) < MIN_CACHED_FRACTION) {
            return new Contents(nodes, store);
        }
        CachingPackStore cache = new CachingPackStore(store, directory, cacheBytes);
        resources.register(cache::close);
        // The runs' indexes bypass the cache, which would otherwise download packs whose records a newer base has
        // replaced.
        return new Contents(nodes, cache);
    }

    private ImmutableRangeSet<Long> getOwnedRanges(String keyspace) {
        return ownedRanges.computeIfAbsent(
                keyspace,
                unused -> rangeSets.intern(nodes.findReplicas(keyspace, TokenRanges.WHOLE_RING, Optional.empty())
                        .getOrDefault(hostId, ImmutableRangeSet.of())));
    }
}
