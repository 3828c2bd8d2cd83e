package io.schemafence.agent.restore.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.agent.restore.stream.ExtentSpool;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.LogRun;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.LogInput;
import io.schemafence.protocol.plugin.SpooledLogFile;
import io.schemafence.repository.manifest.LogRuns;
import io.schemafence.repository.manifest.NodeManifestReader;
import io.schemafence.store.CorruptObjectException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Finds each table's files in the runs of the saved nodes. Every run can list every table, so the runs are read once and
 * transposed into a temporary file. The heap holds one offset for each table and node. Thread-safe.
 */
final class SavedLogs {
    private static final long END_OF_LIST = -1;

    private final ObjectStore store;
    private final Executor executor;
    private final ExtentSpool spool;
    private final Map<HostId, IndexedNode> nodes = new ConcurrentHashMap<>();
    private final Map<TableId, TableFiles> tables = new ConcurrentHashMap<>();

    /** The runs of a node, and the tables that are read from it. */
    record NodeRuns(HostId hostId, List<LogRun> runs, List<PlannedTable> tables) {}

    private record IndexedNode(int index, Map<LogRun, StoreException> damagedRuns) {}

    SavedLogs(ObjectStore store, Executor executor, ExtentSpool spool) {
        this.store = store;
        this.executor = executor;
        this.spool = spool;
    }

    /** Reads the runs of a node concurrently, unless an earlier call has indexed all of the tables. */
    synchronized void indexRuns(NodeRuns source) {
        int nodeCount = nodes.size();
        IndexedNode node =
                nodes.computeIfAbsent(source.hostId(), unused -> new IndexedNode(nodeCount, new ConcurrentHashMap<>()));
        Map<TableId, TableFiles> pending = new HashMap<>();
        for (PlannedTable table : source.tables()) {
            TableFiles files = tables.computeIfAbsent(table.id(), unused -> new TableFiles());
            if (files.startList(node.index())) {
                pending.put(table.id(), files);
            }
        }
        if (!pending.isEmpty()) {
            CompletableFuture.allOf(IntStream.range(0, source.runs().size())
                            .mapToObj(runIndex -> CompletableFuture.runAsync(
                                    () -> indexRun(node, source.runs().get(runIndex), runIndex, pending), executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            pending.values().forEach(files -> files.completeList(node.index()));
        }
    }

    /** Returns the table's bytes in all indexed runs, including those that precede its bases. */
    long getIndexedBytes(TableId tableId) {
        TableFiles files = tables.get(tableId);
        return files == null ? 0 : files.totalBytes.get();
    }

    /** Returns the indexes of the node's runs that have a file of an indexed table. */
    List<Integer> findRunIndexes(HostId hostId, TableId tableId) {
        IndexedNode node = nodes.get(hostId);
        return node == null
                ? List.of()
                : requireNonNull(tables.get(tableId)).readList(node.index()).stream()
                        .map(SpooledLogFile::getRunIndex)
                        .distinct()
                        .toList();
    }

    /**
     * Returns the log that follows {@code baseEntry}, or nothing if no run has a record of its table.
     *
     * @throws StoreException if the log has a gap, or the segment of one of its runs is damaged
     */
    Optional<ReplicaEntry> findLog(
            HostId hostId,
            String manifestKey,
            NodeManifest manifest,
            DataEntry baseEntry,
            ImmutableRangeSet<Long> ownedRanges) {
        List<LogRun> runs = LogRuns.selectRuns(manifestKey, manifest, baseEntry.getBase());
        for (LogRun run : runs) {
            StoreException damage =
                    requireNonNull(nodes.get(hostId)).damagedRuns().get(run);
            if (damage != null && LogRuns.mayHaveRecords(run, TableId.fromBytes(baseEntry.getTableId()))) {
                throw damage;
            }
        }
        return runs.isEmpty() ? Optional.empty() : findIntactLog(hostId, manifest, baseEntry, ownedRanges);
    }

    /** Like {@link #findLog}, but leaves out the runs that are missing or damaged. */
    Optional<ReplicaEntry> findIntactLog(
            HostId hostId, NodeManifest manifest, DataEntry baseEntry, ImmutableRangeSet<Long> ownedRanges) {
        if (manifest.getLogRunsCount() == 0) {
            return Optional.empty();
        }
        IndexedNode node = requireNonNull(nodes.get(hostId));
        LogInput.Builder log = LogInput.newBuilder()
                .setHeader(baseEntry.getHeader())
                .setReplayFrom(baseEntry.getBase().getReplayFrom())
                .setCutPosition(manifest.getCut().getPosition());
        StoredFile.Builder data = StoredFile.newBuilder().setName("log");
        for (SpooledLogFile element : requireNonNull(tables.get(TableId.fromBytes(baseEntry.getTableId())))
                .readList(node.index())) {
            LogRun run = manifest.getLogRuns(element.getRunIndex());
            if (LogRuns.isReplayed(run, baseEntry.getBase(), manifest.getCut())) {
                StoredFile file = element.getFile();
                log.addFileSizes(file.getSize()).addMessagingVersions(run.getMessagingVersion());
                data.setSize(data.getSize() + file.getSize()).addAllExtents(file.getExtentsList());
            }
        }
        return data.getSize() == 0
                ? Optional.empty()
                : Optional.of(ReplicaEntry.createForLog(
                        hostId, log.build(), new SavedFile(data.build(), spool), ownedRanges));
    }

    private void indexRun(IndexedNode node, LogRun run, int runIndex, Map<TableId, TableFiles> pending) {
        DamagedObjects.catchDamage(() -> NodeManifestReader.forRun(store, run)
                        .forEachEntry(pending::containsKey, entry -> {
                            if (entry.getKind() != DataEntry.Kind.MUTATION_LOG) {
                                throw new CorruptObjectException(
                                        run.getIndex().getKey(), "a log run has an entry of kind " + entry.getKind());
                            }
                            TableFiles files = requireNonNull(pending.get(TableId.fromBytes(entry.getTableId())));
                            entry.getFilesList().forEach(file -> files.addFile(node.index(), runIndex, file));
                        }))
                .ifPresent(damage -> node.damagedRuns().put(run, damage));
    }

    /** One table's linked lists of files in the spool, by node index. */
    private final class TableFiles {
        private final AtomicLong totalBytes = new AtomicLong();
        private final BitSet completeLists = new BitSet();
        private long[] headOffsets = {};

        /** Returns false if the list is complete. Otherwise it discards what a failed call has added. */
        synchronized boolean startList(int nodeIndex) {
            if (completeLists.get(nodeIndex)) {
                return false;
            }
            headOffsets = Longs.ensureCapacity(headOffsets, nodeIndex + 1, 0);
            headOffsets[nodeIndex] = END_OF_LIST;
            return true;
        }

        synchronized void addFile(int nodeIndex, int runIndex, StoredFile file) {
            totalBytes.addAndGet(file.getSize());
            headOffsets[nodeIndex] = spool.writeMessage(SpooledLogFile.newBuilder()
                    .setNextOffset(headOffsets[nodeIndex])
                    .setRunIndex(runIndex)
                    .setFile(file)
                    .build());
        }

        synchronized void completeList(int nodeIndex) {
            completeLists.set(nodeIndex);
        }

        /** Returns the files in the order of their runs. */
        synchronized List<SpooledLogFile> readList(int nodeIndex) {
            Preconditions.checkState(completeLists.get(nodeIndex), "The runs of node %s are not indexed", nodeIndex);
            List<SpooledLogFile> files = new ArrayList<>();
            long offset = headOffsets[nodeIndex];
            while (offset != END_OF_LIST) {
                SpooledLogFile file = spool.readMessage(offset, SpooledLogFile.parser());
                files.add(file);
                offset = file.getNextOffset();
            }
            return Lists.reverse(files).stream()
                    .sorted(Comparator.comparingInt(SpooledLogFile::getRunIndex))
                    .toList();
        }
    }
}
