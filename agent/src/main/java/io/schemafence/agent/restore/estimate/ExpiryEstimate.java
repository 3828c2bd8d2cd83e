package io.schemafence.agent.restore.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.ReplicaEntry;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.stream.ExtentLoader;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.agent.restore.worker.WorkerExitException;
import io.schemafence.protocol.agent.ExpiredRows;
import io.schemafence.protocol.format.Extent;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.plugin.ExpiredCellsRequest;
import io.schemafence.protocol.plugin.InputFile;
import io.schemafence.protocol.plugin.MergeInput;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.repository.pack.Extents;
import io.schemafence.repository.pack.PackReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Finds the tables whose saved cells have expired since the backup, from the statistics of one replica's files. */
final class ExpiryEstimate {

    private static final int MAX_ENTRY_COUNT = 16;
    private static final int DATA_PREFIX_BYTES = 256 << 10;
    private static final int MAX_BATCH_BYTES = 8 << 20;

    private final SourceNodes sources;
    private final PackReader packs;
    private final Executor executor;
    private final SstableWorker worker;

    /** The start of the file that describes an entry's expiration times. */
    private record Probe(ReplicaEntry entry, Extent extent) {
        int getLength() {
            return Math.min(
                    Extents.getContentLength(extent),
                    entry.isSstable() ? MAX_BATCH_BYTES / MAX_ENTRY_COUNT : DATA_PREFIX_BYTES);
        }
    }

    private record TableProbes(PlannedTable table, List<Probe> probes) {}

    ExpiryEstimate(SourceNodes sources, PackReader packs, Executor executor, SstableWorker worker) {
        this.executor = executor;
        this.sources = sources;
        this.packs = packs;
        this.worker = worker;
    }

    /** Returns those of {@code tables} that have expired cells. */
    List<ExpiredRows> findExpiredRows(List<PlannedTable> tables, Instant now) throws IOException {
        List<ExpiredRows> expired = new ArrayList<>();
        List<TableProbes> batch = new ArrayList<>();
        long batchBytes = 0;
        for (List<PlannedTable> group : sources.groupTables(tables)) {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("The search for expired rows was cancelled");
            }
            for (SourceNodes.TableEntries table : sources.readEntries(group)) {
                List<Probe> probes = selectProbes(table.entries());
                batch.add(new TableProbes(table.table(), probes));
                batchBytes += probes.stream().mapToLong(Probe::getLength).sum();
                if (batchBytes > MAX_BATCH_BYTES) {
                    examineBatch(batch, now, expired);
                    batch.clear();
                    batchBytes = 0;
                }
            }
        }
        examineBatch(batch, now, expired);
        return expired;
    }

    /** Takes evenly spaced entries of the node that has the most bytes. */
    private static List<Probe> selectProbes(List<ReplicaEntry> entries) {
        List<ReplicaEntry> candidates =
                entries.stream().collect(Collectors.groupingBy(ReplicaEntry::hostId)).values().stream()
                        .max(Comparator.comparingLong(list ->
                                list.stream().mapToLong(ReplicaEntry::size).sum()))
                        .orElse(List.of());
        int count = Math.min(MAX_ENTRY_COUNT, candidates.size());
        List<Probe> probes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            ReplicaEntry entry = candidates.get(index * candidates.size() / count);
            SavedFile file =
                    entry.files().get(entry.isSstable() ? SstableComponents.STATISTICS : SstableComponents.DATA);
            if (file != null) {
                Iterables.limit(file.getExtents(), 1).forEach(extent -> probes.add(new Probe(entry, extent)));
            }
        }
        return probes;
    }

    private void examineBatch(List<TableProbes> batch, Instant now, List<ExpiredRows> expired) throws IOException {
        Map<Extent, ByteString> contents = readProbes(
                batch.stream().flatMap(table -> table.probes().stream()).toList());
        for (TableProbes table : batch) {
            ExpiredCellsRequest.Builder request = ExpiredCellsRequest.newBuilder()
                    .setTable(table.table().parseDefinition())
                    .setStartSeconds(BackupId.parse(sources.getRoot().getBackupId())
                            .parseTime()
                            .getEpochSecond())
                    .setEndSeconds(now.getEpochSecond());
            for (Probe probe : table.probes()) {
                Optional.ofNullable(contents.get(probe.extent()))
                        .ifPresent(content -> request.addInputs(describeInput(probe.entry(), content)));
            }
            double fraction = request.getInputsList().stream().anyMatch(ExpiryEstimate::mayHaveTtl)
                    ? computeFraction(request.build())
                    : 0;
            if (fraction > 0) {
                expired.add(ExpiredRows.newBuilder()
                        .setSourceTableId(table.table().id().toBytes())
                        .setFraction(fraction)
                        .build());
            }
        }
    }

    private static boolean mayHaveTtl(MergeInput input) {
        return input.getMemtableImage()
                || input.hasLog()
                || SavedStatistics.mayHaveTtl(
                        input.getFilesOrThrow(SstableComponents.STATISTICS).getContent());
    }

    /** Repeats the call once, because a merge of another restore can end the worker. */
    private double computeFraction(ExpiredCellsRequest request) throws IOException {
        try {
            return worker.countExpiredCells(request).getFraction();
        } catch (WorkerExitException e) {
            return worker.countExpiredCells(request).getFraction();
        }
    }

    /** Leaves out what is damaged, which staging reports. */
    private Map<Extent, ByteString> readProbes(List<Probe> probes) {
        Map<Extent, Integer> lengths = new HashMap<>();
        probes.forEach(probe -> lengths.put(probe.extent(), probe.getLength()));
        Map<Extent, ByteString> contents = new ConcurrentHashMap<>();
        ExtentLoader.readIntactExtents(
                packs,
                lengths.keySet(),
                executor,
                (extent, bytes) ->
                        contents.put(extent, ByteString.copyFrom(bytes, 0, requireNonNull(lengths.get(extent)))));
        return contents;
    }

    private static MergeInput describeInput(ReplicaEntry entry, ByteString content) {
        MergeInput.Builder input = MergeInput.newBuilder();
        // The whole prefix can precede the base. It is a sample of the log's updates nevertheless.
        entry.log().ifPresent(log -> input.setLog(log.toBuilder().clearReplayFrom()));
        return input.setMemtableImage(entry.memtableImage())
                .setName(entry.name())
                .setSelectedFraction((double) content.size() / (double) entry.size())
                .putFiles(
                        entry.isSstable() ? SstableComponents.STATISTICS : SstableComponents.DATA,
                        InputFile.newBuilder()
                                .setSize(content.size())
                                .setContent(content)
                                .build())
                .build();
    }
}
