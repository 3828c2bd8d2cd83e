package io.schemafence.agent.restore.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.math.IntMath;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.agent.restore.stream.ExtentSpool;
import io.schemafence.protocol.agent.TableLocation;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.coverage.SavedCoverageCache;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The saved nodes of a backup. Only the manifests of nodes that a table needs are read. Thread-safe. */
public final class SourceNodes implements Closeable {
    /** The heap that an entry takes. It does not depend on the size of its files. */
    static final long ENTRY_MEMORY_BYTES = 4 << 10;

    /** The number of entries that are held at once. */
    private static final long MAX_GROUP_ENTRY_COUNT = 2048;

    private static final int MAX_GROUP_TABLE_COUNT = 128;

    private final ObjectStore store;
    private final RootManifest root;
    private final Executor executor;
    private final ExtentSpool spool;
    private final SavedLogs logs;
    private final Map<HostId, BlobReference> manifestReferences = new TreeMap<>();

    /** The replicas of system_auth that were read from nodes without a manifest. */
    private final ListMultimap<HostId, DataEntry> roleCopies = ArrayListMultimap.create();

    private final SetMultimap<TableId, HostId> incompleteNodes = HashMultimap.create();

    /** The indexes of dozens of dense nodes may not fit in the heap, and are then read again. */
    private final Map<HostId, NodeManifestReader> manifests = CacheBuilder.newBuilder()
            .softValues()
            .<HostId, NodeManifestReader>build()
            .asMap();

    private final SavedCoverageCache coverage;

    /** For the nodes of which only some runs can hold the table that is read, the indexes of those. */
    private final Map<HostId, Set<Integer>> selectedRuns = new ConcurrentHashMap<>();

    /** By keyspace, an index into the root manifest's ownership. */
    private final Map<String, Integer> ownershipIndexes = new HashMap<>();

    /** By that index. Keyspaces with the same placement share their sets of tokens. */
    private final Map<Integer, Map<HostId, ImmutableRangeSet<Long>>> ownedRanges = new ConcurrentHashMap<>();

    /**
     * What the manifests say about a table.
     *
     * @param entries the table's own entries that overlap its target ranges, in an order that is the same on every call
     * @param failures the nodes whose entries cannot be read
     */
    public record TableEntries(
            PlannedTable table, List<ReplicaEntry> entries, List<UnreadableReplicaException> failures) {}

    /** Creates a reader that uses {@code executor} to read several nodes' manifests at once. */
    public SourceNodes(ObjectStore store, RootManifest root, Executor executor, Path temporaryDirectory) {
        this.store = store;
        this.root = root;
        coverage = new SavedCoverageCache(root);
        this.executor = executor;
        this.spool = new ExtentSpool(temporaryDirectory);
        logs = new SavedLogs(store, executor, spool);
        root.getNodesList()
                .forEach(node ->
                        manifestReferences.put(HostId.fromBytes(node.getNode().getHostId()), node.getManifest()));
        for (int index = 0; index < root.getOwnershipCount(); index++) {
            for (String keyspace : root.getOwnership(index).getKeyspacesList()) {
                ownershipIndexes.putIfAbsent(keyspace, index);
            }
        }
        root.getRoleCopiesList()
                .forEach(copy -> roleCopies.putAll(HostId.fromBytes(copy.getHostId()), copy.getEntriesList()));
        root.getTableProblemsList().stream()
                .filter(problem -> problem.getKind() == TableProblem.Kind.CORRUPT_SOURCE_FILE)
                .forEach(problem -> incompleteNodes.put(
                        TableId.fromBytes(problem.getTableId()), HostId.fromBytes(problem.getHostId())));
    }

    public RootManifest getRoot() {
        return root;
    }

    /**
     * Returns the saved nodes that replicated some of {@code targetRanges}, with all the tokens that they replicated. If
     * the backup does not know the keyspace's placement, every node counts as a replica of the whole ring.
     */
    public Map<HostId, ImmutableRangeSet<Long>> findReplicas(
            String keyspace, ImmutableRangeSet<Long> targetRanges, Optional<HostId> onlyNode) {
        if (onlyNode.isPresent()
                && !manifestReferences.containsKey(onlyNode.get())
                && !roleCopies.containsKey(onlyNode.get())) {
            throw new InvalidInputException(
                    "Backup " + root.getBackupId() + " holds no data of node " + onlyNode.get());
        }
        Map<HostId, ImmutableRangeSet<Long>> replicas = new TreeMap<>();
        Integer ownershipIndex = ownershipIndexes.get(keyspace);
        if (ownershipIndex == null) {
            manifestReferences.keySet().forEach(hostId -> replicas.put(hostId, TokenRanges.WHOLE_RING));
        } else {
            replicas.putAll(ownedRanges.computeIfAbsent(
                    ownershipIndex,
                    index -> root.getOwnership(index).getNodesList().stream()
                            .collect(Collectors.toMap(
                                    node -> HostId.fromBytes(node.getHostId()),
                                    node -> TokenRanges.toRangeSet(node.getRangesList()),
                                    (first, last) -> last))));
        }
        replicas.keySet()
                .retainAll(
                        keyspace.equals(SystemKeyspaces.AUTH)
                                ? Sets.union(manifestReferences.keySet(), roleCopies.keySet())
                                : manifestReferences.keySet());
        onlyNode.ifPresent(hostId -> replicas.keySet().retainAll(Set.of(hostId)));
        replicas.values().removeIf(ranges -> ranges.asRanges().stream().noneMatch(targetRanges::intersects));
        return replicas;
    }

    /**
     * Skips each node from which the backup left out a corrupt file of the table, wherever the others suffice. That file may
     * have held the only tombstones of rows in the node's other files.
     */
    public PlannedTable skipIncompleteReplicas(PlannedTable table) {
        PlannedTable remaining = table;
        for (HostId hostId : incompleteNodes.get(table.id())) {
            ImmutableRangeSet<Long> needed = findRangesAtRisk(table, Set.of(hostId));
            remaining = remaining.skipReplica(
                    hostId,
                    table.targetRanges().difference(needed),
                    findReplicas(table.sourceKeyspace(), table.targetRanges(), Optional.empty()));
        }
        return remaining;
    }

    /** Returns the tokens of the table that lack coverage without {@code nodes}. */
    ImmutableRangeSet<Long> findRangesAtRisk(PlannedTable table, Set<HostId> nodes) {
        return coverage.findRangesAtRisk(table.sourceKeyspace(), table.id(), nodes);
    }

    /** Returns the bytes of each table on the nodes from which it is read. It reads only indexes and runs' segments. */
    public Map<TableId, Long> sumSavedBytes(List<PlannedTable> tables) {
        Map<TableId, Long> totals = sumByTable(tables, LongUnaryOperator.identity());
        indexLogs(tables);
        totals.replaceAll((tableId, bytes) -> bytes + logs.getIndexedBytes(tableId));
        return totals;
    }

    /** Returns empty for a role copy. */
    public Optional<NodeManifest> findManifest(HostId hostId) {
        return manifestReferences.containsKey(hostId)
                ? Optional.of(openManifest(hostId).getManifest())
                : Optional.empty();
    }

    /** See {@link SelectedFractions#computeFraction}. Returns 0 if the node has no readable manifest. */
    public double computeSelectedFraction(HostId hostId, List<PlannedTable> tables) {
        DoubleAdder fraction = new DoubleAdder();
        if (manifestReferences.containsKey(hostId)) {
            var unused = DamagedObjects.catchDamage(
                    () -> fraction.add(SelectedFractions.computeFraction(openManifest(hostId), tables)));
        }
        return fraction.sum();
    }

    /**
     * Returns the tables in the order of manifests and packs, in groups whose entries take little memory. A table with
     * too many entries is divided by token into parts, each in its own group.
     */
    public List<List<PlannedTable>> groupTables(List<PlannedTable> tables) {
        Map<TableId, Long> entryCounts = sumByTable(tables, size -> 1);
        // One pass over the runs serves all groups.
        indexLogs(tables);
        List<List<PlannedTable>> groups = new ArrayList<>();
        List<PlannedTable> group = null;
        long groupEntryCount = 0;
        for (PlannedTable table :
                tables.stream().sorted(Comparator.comparing(PlannedTable::id)).toList()) {
            long entryCount = entryCounts.getOrDefault(table.id(), 0L);
            if (entryCount > MAX_GROUP_ENTRY_COUNT) {
                divideTable(table).forEach(part -> groups.add(List.of(part)));
                continue;
            }
            if (group == null
                    || group.size() == MAX_GROUP_TABLE_COUNT
                    || groupEntryCount + entryCount > MAX_GROUP_ENTRY_COUNT) {
                group = new ArrayList<>();
                groups.add(group);
                groupEntryCount = 0;
            }
            group.add(table);
            groupEntryCount += entryCount;
        }
        return groups;
    }

    /** Returns the entries of each table of a group, in the group's order. */
    public List<TableEntries> readEntries(List<PlannedTable> tables) {
        Map<HostId, List<TableEntries>> resultsByNode = new ConcurrentSkipListMap<>();
        Map<HostId, StoreException> damagedManifests = indexLogs(tables);
        visitNodes(tables, (hostId, nodeTables) -> {
            StoreException damage = damagedManifests.get(hostId);
            resultsByNode.put(
                    hostId,
                    damage == null
                            ? readNodeEntries(hostId, nodeTables)
                            : nodeTables.stream()
                                    .map(table -> describeDamage(hostId, table, damage))
                                    .toList());
        });
        Map<TableId, TableEntries> results = createResults(tables);
        for (TableEntries nodeResult : Iterables.concat(resultsByNode.values())) {
            TableEntries result = requireNonNull(results.get(nodeResult.table().id()));
            result.entries().addAll(nodeResult.entries());
            result.failures().addAll(nodeResult.failures());
        }
        return List.copyOf(results.values());
    }

    /** Returns where the only source of {@code table} has it, or nothing if its manifest or a run that the table needs is damaged. */
    public Optional<TableLocation> locateTable(PlannedTable table) {
        HostId hostId = table.sourceRanges().keySet().iterator().next();
        TableEntries found = readEntries(List.of(table)).get(0);
        return Optional.of(found)
                .filter(entries -> entries.failures().isEmpty())
                .map(entries -> TableLocation.newBuilder()
                        .setSourceHostId(hostId.toBytes())
                        .setTableId(table.id().toBytes())
                        .addAllRunIndexes(logs.findRunIndexes(hostId, table.id()))
                        .setEmpty(entries.entries().isEmpty())
                        .build());
    }

    /** Returns {@code table} without the nodes that have nothing of it. From now on, this can read no other table. */
    public PlannedTable applyLocations(PlannedTable table, List<TableLocation> locations) {
        Map<HostId, ImmutableRangeSet<Long>> sources = new TreeMap<>(table.sourceRanges());
        for (TableLocation location : locations) {
            HostId hostId = HostId.fromBytes(location.getSourceHostId());
            selectedRuns.put(hostId, Set.copyOf(location.getRunIndexesList()));
            if (location.getEmpty()) {
                sources.remove(hostId);
            }
        }
        return new PlannedTable(
                table.id(),
                table.definition(),
                table.sourceKeyspace(),
                sources,
                table.targetRanges(),
                table.disks(),
                table.skippedRanges());
    }

    /** Returns the saved bytes of the table's secondary indexes for each byte of its own files. A damaged manifest adds nothing. */
    public double computeIndexRatio(PlannedTable table) {
        LongAdder indexBytes = new LongAdder();
        LongAdder tableBytes = new LongAdder();
        Consumer<DataEntry> counter = entry -> entry.getFilesList().forEach(file -> {
            boolean isIndexFile =
                    !entry.getIndexName().isEmpty() || file.getName().startsWith(entry.getName() + "-SAI");
            (isIndexFile ? indexBytes : tableBytes).add(file.getSize());
        });
        visitNodes(List.of(table), (hostId, nodeTables) -> {
            var unused =
                    DamagedObjects.catchDamage(() -> openManifest(hostId).forEachEntry(table.id()::equals, counter));
        });
        return tableBytes.sum() == 0 ? 0 : indexBytes.doubleValue() / tableBytes.doubleValue();
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    /**
     * An entry weighs the fraction of the tokens that it does not overlap, because one that overlaps them all is in
     * every part. Each part costs one more pass over the table's manifest blocks.
     */
    private List<PlannedTable> divideTable(PlannedTable table) {
        DoubleAdder weight = new DoubleAdder();
        double tokenCount = TokenRanges.countTokens(table.targetRanges());
        visitNodes(List.of(table), (hostId, nodeTables) -> {
            ImmutableRangeSet<Long> ranges = selectRanges(table, hostId);
            var unused = DamagedObjects.catchDamage(() -> forEachEntry(
                    hostId,
                    nodeTables,
                    entry -> weight.add(1
                            - TokenRanges.countTokens(ranges.subRangeSet(ReplicaEntry.getBounds(entry)))
                                    / tokenCount)));
        });
        long partCount = 1 + (long) weight.sum() / MAX_GROUP_ENTRY_COUNT;
        if (partCount == 1) {
            return List.of(table);
        }
        int partsPerDisk = IntMath.ceilingPowerOfTwo(
                Math.toIntExact(1 + (partCount - 1) / table.disks().size()));
        return table.disks().stream()
                .flatMap(disk -> TokenSets.splitEvenly(disk.ranges(), partsPerDisk).stream())
                .map(table::selectRanges)
                .toList();
    }

    private List<TableEntries> readNodeEntries(HostId hostId, List<PlannedTable> tables) {
        Map<TableId, TableEntries> results = createResults(tables);
        Optional<StoreException> damage = DamagedObjects.catchDamage(() -> addEntries(hostId, tables, results, false));
        if (damage.isEmpty()) {
            return List.copyOf(results.values());
        }
        if (tables.size() > 1) {
            // One request serves many tables. Reading them one by one finds those that the damage affects.
            return tables.stream()
                    .flatMap(table -> readNodeEntries(hostId, List.of(table)).stream())
                    .toList();
        }
        PlannedTable table = tables.get(0);
        Map<TableId, TableEntries> intact = createResults(tables);
        if (DamagedObjects.catchDamage(() -> addEntries(hostId, tables, intact, true))
                .isPresent()) {
            return List.of(describeDamage(hostId, table, damage.get()));
        }
        return List.of(new TableEntries(
                table,
                List.of(),
                List.of(UnreadableReplicaException.forLogRun(
                        hostId,
                        selectRanges(table, hostId),
                        damage.get(),
                        requireNonNull(intact.get(table.id())).entries()))));
    }

    private void addEntries(
            HostId hostId, List<PlannedTable> tables, Map<TableId, TableEntries> results, boolean omitsDamagedRuns) {
        forEachEntry(hostId, tables, entry -> {
            TableEntries result = requireNonNull(results.get(TableId.fromBytes(entry.getTableId())));
            ImmutableRangeSet<Long> ownedRanges =
                    requireNonNull(result.table().sourceRanges().get(hostId));
            if (entry.getKind() == DataEntry.Kind.TABLE_BASE) {
                String manifestKey =
                        requireNonNull(manifestReferences.get(hostId)).getKey();
                NodeManifest manifest = openManifest(hostId).getManifest();
                Optional<ReplicaEntry> log = omitsDamagedRuns
                        ? logs.findIntactLog(hostId, manifest, entry, ownedRanges)
                        : logs.findLog(hostId, manifestKey, manifest, entry, ownedRanges);
                log.ifPresent(result.entries()::add);
            } else {
                result.entries().add(ReplicaEntry.create(hostId, entry, ownedRanges, spool));
            }
        });
    }

    private static TableEntries describeDamage(HostId hostId, PlannedTable table, StoreException damage) {
        return new TableEntries(
                table,
                List.of(),
                List.of(new UnreadableReplicaException(hostId, selectRanges(table, hostId), "The manifest", damage)));
    }

    /** Indexes the tables' files in the runs of their source nodes, and returns the nodes whose manifests are damaged. */
    public Map<HostId, StoreException> indexLogs(List<PlannedTable> tables) {
        Map<HostId, StoreException> damagedManifests = new ConcurrentHashMap<>();
        Queue<SavedLogs.NodeRuns> nodes = new ConcurrentLinkedQueue<>();
        visitNodes(tables, (hostId, nodeTables) -> {
            if (manifestReferences.containsKey(hostId)) {
                DamagedObjects.catchDamage(
                                () -> nodes.add(new SavedLogs.NodeRuns(hostId, listSelectedRuns(hostId), nodeTables)))
                        .ifPresent(damage -> damagedManifests.put(hostId, damage));
            }
        });
        nodes.stream().filter(node -> !node.runs().isEmpty()).forEach(logs::indexRuns);
        return damagedManifests;
    }

    /** Replaces each other run with an empty one, which keeps the indexes. */
    private List<LogRun> listSelectedRuns(HostId hostId) {
        List<LogRun> runs = openManifest(hostId).getManifest().getLogRunsList();
        Set<Integer> selected = selectedRuns.get(hostId);
        return IntStream.range(0, runs.size())
                .mapToObj(index ->
                        selected == null || selected.contains(index) ? runs.get(index) : LogRun.getDefaultInstance())
                .toList();
    }

    private static Map<TableId, TableEntries> createResults(List<PlannedTable> tables) {
        Map<TableId, TableEntries> results = new LinkedHashMap<>();
        tables.forEach(table -> results.put(table.id(), new TableEntries(table, new ArrayList<>(), new ArrayList<>())));
        return results;
    }

    /** Visits the node's entries that can hold rows of the tables' target ranges. */
    private void forEachEntry(HostId hostId, List<PlannedTable> tables, Consumer<DataEntry> consumer) {
        Map<TableId, ImmutableRangeSet<Long>> ranges = new HashMap<>();
        tables.forEach(table -> ranges.put(table.id(), selectRanges(table, hostId)));
        Consumer<DataEntry> filter = entry -> {
            if (entry.getIndexName().isEmpty()
                    && requireNonNull(ranges.get(TableId.fromBytes(entry.getTableId())))
                            .intersects(ReplicaEntry.getBounds(entry))) {
                consumer.accept(entry);
            }
        };
        if (manifestReferences.containsKey(hostId)) {
            openManifest(hostId).forEachEntry(ranges::containsKey, filter);
        } else {
            roleCopies.get(hostId).stream()
                    .filter(entry -> ranges.containsKey(TableId.fromBytes(entry.getTableId())))
                    .forEach(filter);
        }
    }

    private static ImmutableRangeSet<Long> selectRanges(PlannedTable table, HostId hostId) {
        return requireNonNull(table.sourceRanges().get(hostId)).intersection(table.targetRanges());
    }

    /** Adds up the weights of each table's entries. A damaged manifest adds nothing; {@link #readEntries} reports it. */
    private Map<TableId, Long> sumByTable(List<PlannedTable> tables, LongUnaryOperator weigher) {
        Map<TableId, Long> totals = new ConcurrentHashMap<>();
        visitNodes(tables, (hostId, nodeTables) -> {
            var unused = DamagedObjects.catchDamage(() -> {
                Map<TableId, Long> sizes = manifestReferences.containsKey(hostId)
                        ? openManifest(hostId).sumByTable(weigher)
                        : Map.of();
                nodeTables.forEach(table -> totals.merge(table.id(), sizes.getOrDefault(table.id(), 0L), Long::sum));
            });
        });
        return totals;
    }

    /** Calls {@code visitor} concurrently with each source node and the tables that are read from it. */
    private void visitNodes(List<PlannedTable> tables, BiConsumer<HostId, List<PlannedTable>> visitor) {
        ListMultimap<HostId, PlannedTable> tablesByNode = ArrayListMultimap.create();
        tables.forEach(table -> table.sourceRanges().keySet().forEach(hostId -> tablesByNode.put(hostId, table)));
        CompletableFuture.allOf(Multimaps.asMap(tablesByNode).entrySet().stream()
                        .map(node -> CompletableFuture.runAsync(
                                () -> visitor.accept(node.getKey(), node.getValue()), executor))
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
