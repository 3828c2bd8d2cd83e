package io.schemafence.agent.restore;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Sets;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.TableBatch;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.plugin.BuildResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** The parts of a batch's tables that a target has yet to stage. Thread-safe. */
final class PendingBatch {
    private final TableBatch batch;
    private final TableStager stager;
    private final Map<TableId, PlannedTable> parts = new LinkedHashMap<>();

    /** Shared by the slices of a table. */
    private final Map<TableId, StagedSlices> slices;

    private final Set<HostId> sources = new HashSet<>();
    private final ImmutableRangeSet<Long> ranges;
    private final List<Long> corruptFileIds = new ArrayList<>();

    private record StagedSlices(Queue<BuildResult> results, AtomicInteger count) {}

    private PendingBatch(TableBatch batch, TableStager stager, Map<TableId, StagedSlices> slices) {
        this.batch = batch;
        this.stager = stager;
        this.slices = slices;
        Set<ImmutableRangeSet<Long>> rangeSets = Sets.newIdentityHashSet();
        for (PlannedTable part : batch.listParts()) {
            Optional<List<BuildResult>> results =
                    part.sourceRanges().isEmpty() ? Optional.of(List.of()) : stager.findPart(part);
            if (results.isPresent()) {
                completePart(part, results.get());
            } else {
                parts.put(part.id(), part);
                sources.addAll(part.sourceRanges().keySet());
                rangeSets.add(part.targetRanges());
            }
        }
        ranges = rangeSets.stream().distinct().reduce(ImmutableRangeSet.of(), ImmutableRangeSet::union);
    }

    /** Completes what an earlier job has staged for the same tokens, and returns the batches that need more. */
    static List<PendingBatch> resumeBatches(List<TableBatch> batches, TableStager stager) {
        Map<TableId, StagedSlices> slices = new ConcurrentHashMap<>();
        List<PendingBatch> pending = new ArrayList<>();
        for (TableBatch batch : batches) {
            PendingBatch resumed = new PendingBatch(batch, stager, slices);
            if (resumed.listParts().isEmpty()) {
                stager.completeBatch(batch.index());
            } else {
                pending.add(resumed);
            }
        }
        return pending;
    }

    TableBatch getBatch() {
        return batch;
    }

    /** Returns the saved nodes that replicated some of the parts' tokens. */
    Set<HostId> getSources() {
        return sources;
    }

    /** Returns the tokens of all parts. */
    ImmutableRangeSet<Long> getRanges() {
        return ranges;
    }

    synchronized List<PlannedTable> listParts() {
        return List.copyOf(parts.values());
    }

    synchronized ListFragmentsRequest createListingRequest() {
        return ListFragmentsRequest.newBuilder()
                .setBatchIndex(batch.index())
                .addAllRanges(TokenRanges.toRanges(ranges))
                .addAllCorruptFileIds(corruptFileIds)
                .build();
    }

    synchronized void addCorruptFiles(List<Long> fileIds) {
        corruptFileIds.addAll(fileIds);
    }

    /** Completes the table if this was the last of its slices. */
    void completePart(PlannedTable part, List<BuildResult> results) {
        StagedSlices staged = slices.computeIfAbsent(
                part.id(), unused -> new StagedSlices(new ConcurrentLinkedQueue<>(), new AtomicInteger()));
        staged.results().addAll(results);
        removePart(part);
        if (staged.count().incrementAndGet() == batch.sliceCount()) {
            slices.remove(part.id());
            stager.completeTable(part, List.copyOf(staged.results()));
        }
    }

    /** Gives up a part, whose table is then never completed. */
    synchronized void removePart(PlannedTable part) {
        parts.remove(part.id());
    }
}
