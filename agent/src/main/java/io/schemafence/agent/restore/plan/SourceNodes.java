package io.schemafence.agent.restore.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.repository.store.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;

/** The saved nodes of a backup. Only the manifests of nodes that a table needs are read. Not thread-safe. */
public final class SourceNodes {
    /** The heap that one parsed extent takes. */
    public static final long EXTENT_MEMORY_BYTES = 330;

    /** Large tables have extents of 16 MiB, and smaller ones for tails and components. */
    private static final long AVERAGE_EXTENT_BYTES = 8L << 20;

    /** The heap that a parsed entry takes, with one extent for each of its components. */
    private static final long ENTRY_MEMORY_BYTES = 4 << 10;

    private static final long MAX_GROUP_MEMORY_BYTES = 4L << 20;
    private static final int MAX_GROUP_TABLE_COUNT = 128;

    private final ObjectStore store;
    private final RootManifest root;
    private final Executor executor;
    private final Map<HostId, BlobReference> manifestReferences = new TreeMap<>();
    /** The indexes of dozens of dense nodes may not fit in the heap, and are then read again. */
    private final Map<HostId, NodeManifestReader> manifests = CacheBuilder.newBuilder()
            .softValues()
            .<HostId, NodeManifestReader>build()
            .asMap();

    /** Creates a reader that uses {@code executor} to read several nodes' manifests at once. */
    public SourceNodes(ObjectStore store, RootManifest root, Executor executor) {
        this.store = store;
        this.root = root;
        this.executor = executor;
        root.getNodesList()
                .forEach(node ->
                        manifestReferences.put(HostId.fromBytes(node.getNode().getHostId()), node.getManifest()));
    }

    /**
     * Returns the saved nodes that replicated some of {@code targetRanges}, with all the tokens that they replicated. If
     * the backup does not know the keyspace's placement, every node counts as a replica of the whole ring.
     */
    public Map<HostId, ImmutableRangeSet<Long>> findReplicas(
            String keyspace, ImmutableRangeSet<Long> targetRanges, Optional<HostId> onlyNode) {
        if (onlyNode.isPresent() && !manifestReferences.containsKey(onlyNode.get())) {
            throw new IllegalArgumentException(
                    "Backup " + root.getBackupId() + " holds no data of node " + onlyNode.get());
        }
        Map<HostId, ImmutableRangeSet<Long>> replicas = new TreeMap<>();
        root.getOwnershipList().stream()
                .filter(ownership -> ownership.getKeyspacesList().contains(keyspace))
                .findFirst()
                .ifPresentOrElse(
                        ownership -> ownership
                                .getNodesList()
                                .forEach(node -> replicas.put(
                                        HostId.fromBytes(node.getHostId()),
                                        TokenSets.fromRanges(node.getRangesList()))),
                        () -> manifestReferences
                                .keySet()
                                .forEach(hostId -> replicas.put(hostId, TokenSets.WHOLE_RING)));
        replicas.keySet().retainAll(onlyNode.map(Set::of).orElse(manifestReferences.keySet()));
        replicas.values().removeIf(ranges -> ranges.intersection(targetRanges).isEmpty());
        return replicas;
    }

    /** Returns the expected size of the tables' SSTables on the target node. */
    public long estimateRestoredBytes(List<PlannedTable> tables) {
        IdentityHashMap<Map<HostId, ImmutableRangeSet<Long>>, Map<HostId, Double>> shares = new IdentityHashMap<>();
        tables.forEach(table -> shares.computeIfAbsent(
                table.sourceRanges(), ranges -> TaskPlanner.computeShares(ranges, table.targetRanges())));
        LongAdder total = new LongAdder();
        visitManifests(tables, (hostId, manifest) -> {
            Map<TableId, Long> sizes = manifest.getTableSizes();
            for (PlannedTable table : tables) {
                double share = requireNonNull(shares.get(table.sourceRanges())).getOrDefault(hostId, 0.0);
                total.add(Math.round(sizes.getOrDefault(table.id(), 0L) * share));
            }
        });
        return total.sum();
    }

    /**
     * Refuses a table whose manifest entries, which are held while it is staged, would take over a third of the heap.
     *
     * @throws IllegalStateException with the heap size that would suffice
     */
    public void checkEntriesFitInHeap(List<PlannedTable> tables, long heapBytes) {
        Map<TableId, Long> sizes = sumByTable(tables, LongUnaryOperator.identity());
        tables.stream()
                .max(Comparator.comparing(table -> sizes.getOrDefault(table.id(), 0L)))
                .ifPresent(table -> {
                    long savedBytes = sizes.getOrDefault(table.id(), 0L);
                    long requiredBytes = 3 * EXTENT_MEMORY_BYTES * (savedBytes / AVERAGE_EXTENT_BYTES);
                    if (requiredBytes > heapBytes) {
                        throw new IllegalStateException(
                                "The agent's heap is too small to plan " + table.getQualifiedName() + " from "
                                        + savedBytes + " saved bytes; start the agent with SCHEMAFENCE_JAVA_OPTS=-Xmx"
                                        + 2 * (requiredBytes >> 20) + "m for this restore");
                    }
                });
    }

    /** Returns the tables in the order of manifests and packs, in groups whose entries take little memory. */
    public List<List<PlannedTable>> groupTables(List<PlannedTable> tables) {
        Map<TableId, Long> memoryBytes =
                sumByTable(tables, size -> ENTRY_MEMORY_BYTES + EXTENT_MEMORY_BYTES * (size / AVERAGE_EXTENT_BYTES));
        List<List<PlannedTable>> groups = new ArrayList<>();
        List<PlannedTable> group = null;
        long groupBytes = 0;
        for (PlannedTable table :
                tables.stream().sorted(Comparator.comparing(PlannedTable::id)).toList()) {
            long tableBytes = memoryBytes.getOrDefault(table.id(), 0L);
            if (group == null
                    || group.size() == MAX_GROUP_TABLE_COUNT
                    || groupBytes + tableBytes > MAX_GROUP_MEMORY_BYTES) {
                group = new ArrayList<>();
                groups.add(group);
                groupBytes = 0;
            }
            group.add(table);
            groupBytes += tableBytes;
        }
        return groups;
    }

    /** Returns each table's entries, in an order that is the same on every call. */
    public ListMultimap<TableId, ReplicaEntry> readEntries(List<PlannedTable> tables) {
        Map<HostId, List<ReplicaEntry>> entriesByNode = new ConcurrentSkipListMap<>();
        visitManifests(tables, (hostId, manifest) -> {
            Map<TableId, ImmutableRangeSet<Long>> ranges = new HashMap<>();
            for (PlannedTable table : tables) {
                ranges.computeIfAbsent(table.id(), id -> table.sourceRanges().get(hostId));
            }
            List<ReplicaEntry> entries = new ArrayList<>();
            manifest.forEachEntry(
                    ranges::containsKey,
                    entry -> entries.add(new ReplicaEntry(
                            hostId, entry, requireNonNull(ranges.get(TableId.fromBytes(entry.getTableId()))))));
            entriesByNode.put(hostId, entries);
        });
        return Multimaps.index(
                Iterables.concat(entriesByNode.values()),
                source -> TableId.fromBytes(source.entry().getTableId()));
    }

    /** Adds up the weights of each table's entries on the nodes from which it is read. */
    private Map<TableId, Long> sumByTable(List<PlannedTable> tables, LongUnaryOperator weigher) {
        Map<TableId, Long> totals = new ConcurrentHashMap<>();
        visitManifests(tables, (hostId, manifest) -> {
            Map<TableId, Long> sizes = manifest.sumByTable(weigher);
            tables.stream()
                    .filter(table -> table.sourceRanges().containsKey(hostId))
                    .forEach(table -> totals.merge(table.id(), sizes.getOrDefault(table.id(), 0L), Long::sum));
        });
        return totals;
    }

    private void visitManifests(List<PlannedTable> tables, BiConsumer<HostId, NodeManifestReader> visitor) {
        Set<HostId> hostIds = new HashSet<>();
        tables.forEach(table -> hostIds.addAll(table.sourceRanges().keySet()));
        CompletableFuture.allOf(hostIds.stream()
                        .map(hostId -> CompletableFuture.runAsync(
                                () -> visitor.accept(hostId, openManifest(hostId)), executor))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private NodeManifestReader openManifest(HostId hostId) {
        NodeManifestReader manifest = manifests.get(hostId);
        if (manifest == null) {
            manifest = NodeManifestReader.open(store, requireNonNull(manifestReferences.get(hostId)));
            manifests.put(hostId, manifest);
        }
        return manifest;
    }
}
