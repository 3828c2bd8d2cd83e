package io.schemafence.agent.restore.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.plan.TargetDisk;
import io.schemafence.agent.restore.stream.DamagedObjects;
import io.schemafence.agent.restore.stream.SavedFile;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.protocol.agent.DescribeSourceRequest;
import io.schemafence.protocol.agent.ExpiredRows;
import io.schemafence.protocol.agent.KeyspaceStagingPlan;
import io.schemafence.protocol.agent.SourceDescription;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.cql.SystemKeyspaces;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes one saved node by planning its restore, as staging does. Of many tables it plans a sample, drawn in proportion to their size. */
public final class SourceDescriber {
    /** Any salt makes the planner rewrite counters, as a restore does. */
    public static final String COUNTER_SALT = "estimate";

    private static final Logger LOG = LoggerFactory.getLogger(SourceDescriber.class);
    private static final int SAMPLE_SIZE = 64;

    private final ExpiryEstimate expiry;
    private final SourceNodes sources;

    public SourceDescriber(SourceNodes sources, ObjectStore store, Executor executor, SstableWorker worker) {
        this.expiry = new ExpiryEstimate(sources, new PackReader(store), executor, worker);
        this.sources = sources;
    }

    /** Describes the request's tables on the saved node that it names. */
    public SourceDescription describeSource(DescribeSourceRequest request, Instant now) throws IOException {
        List<PlannedTable> tables = planTables(request.getPlan());
        List<PlannedTable> located = planLocatedTables(request);
        // One pass over the runs serves both.
        var unused = sources.indexLogs(List.copyOf(Stream.concat(tables.stream(), located.stream())
                .collect(Collectors.toMap(PlannedTable::id, table -> table, (first, second) -> first))
                .values()));
        Map<TableId, Long> savedBytes = sources.sumSavedBytes(tables);
        Map<TableId, Double> weights = drawSample(savedBytes, SAMPLE_SIZE);
        SourceDescription.Builder description = SourceDescription.newBuilder();
        Map<TableId, Long> viewSizes = readViewSizes(request.getPlan());
        for (PlannedTable table : tables) {
            long viewSize = viewSizes.getOrDefault(table.id(), 0L);
            description
                    .addTableBytes(savedBytes.getOrDefault(table.id(), 0L) + viewSize)
                    .setRestoredBytes(description.getRestoredBytes() + viewSize);
        }
        for (List<PlannedTable> group : sources.groupTables(
                tables.stream().filter(table -> weights.containsKey(table.id())).toList())) {
            for (SourceNodes.TableEntries table : sources.readEntries(group)) {
                addSample(
                        description,
                        table,
                        requireNonNull(weights.get(table.table().id())));
            }
        }
        List<PlannedTable> examined = tables.stream()
                .filter(table -> savedBytes.getOrDefault(table.id(), 0L) > 0
                        && table.parseDefinition().getColumnsCount() > 0)
                .toList();
        located.forEach(table -> sources.locateTable(table).ifPresent(description::addLocations));
        return description.addAllExpiredRows(findExpiredRows(examined, now)).build();
    }

    /** A damaged manifest adds nothing, as for tables. */
    private Map<TableId, Long> readViewSizes(StagingPlan plan) {
        Map<TableId, Long> sizes = new HashMap<>();
        var unused = DamagedObjects.catchDamage(() -> sources.findManifest(HostId.fromBytes(plan.getOnlySourceHostId()))
                .map(NodeManifest::getViewSizesList)
                .orElse(List.of())
                .forEach(view -> sizes.put(TableId.fromBytes(view.getTableId()), view.getSize())));
        return sizes;
    }

    private List<PlannedTable> planLocatedTables(DescribeSourceRequest request) {
        StagingPlan.Builder plan =
                StagingPlan.newBuilder().setOnlySourceHostId(request.getPlan().getOnlySourceHostId());
        KeyspaceStagingPlan.Builder keyspace = plan.addKeyspacesBuilder().setSourceKeyspace(SystemKeyspaces.AUTH);
        request.getLocatedTableIdsList()
                .forEach(id -> keyspace.addTableDefinitions(
                        TableDefinition.newBuilder().setId(id).build().toByteString()));
        return planTables(plan.build()).stream()
                .filter(table -> !table.sourceRanges().isEmpty())
                .toList();
    }

    /** Returns each table with the tokens that the saved node replicated, as if one disk got them all. */
    private List<PlannedTable> planTables(StagingPlan plan) {
        HostId source = HostId.fromBytes(plan.getOnlySourceHostId());
        List<PlannedTable> tables = new ArrayList<>();
        for (KeyspaceStagingPlan keyspace : plan.getKeyspacesList()) {
            Map<HostId, ImmutableRangeSet<Long>> replicas =
                    sources.findReplicas(keyspace.getSourceKeyspace(), TokenRanges.WHOLE_RING, Optional.of(source));
            ImmutableRangeSet<Long> ranges = replicas.getOrDefault(source, ImmutableRangeSet.of());
            keyspace.getTableDefinitionsList()
                    .forEach(definition -> tables.add(PlannedTable.create(
                            definition,
                            keyspace.getSourceKeyspace(),
                            replicas,
                            ranges,
                            List.of(new TargetDisk(0, ranges)))));
        }
        return tables;
    }

    private void addSample(SourceDescription.Builder description, SourceNodes.TableEntries table, double weight) {
        TableDefinition definition = table.table().parseDefinition();
        Set<SavedFile> files = new HashSet<>();
        long expectedBytes = 0;
        for (BuildTask task : TableWork.planTable(table.table(), table.entries(), COUNTER_SALT)
                .tasks()) {
            expectedBytes += task.expectedBytes();
            task.inputs().forEach(input -> files.addAll(input.getFiles().values()));
            long requiredBytes = task.computeRequiredBytes();
            if (requiredBytes > task.expectedBytes()) {
                description
                        .addLogSortsBuilder()
                        .setSourceTableId(definition.getId())
                        .setExpectedBytes(task.expectedBytes())
                        .setRequiredBytes(requiredBytes);
            }
        }
        double indexRatio = definition.getIndexesCount() == 0 ? 0 : sources.computeIndexRatio(table.table());
        long downloadBytes = definition.hasView()
                ? 0
                : files.stream().mapToLong(SavedFile::getStoredBytes).sum();
        description
                .setRestoredBytes(
                        description.getRestoredBytes() + Math.round(weight * (1 + indexRatio) * (double) expectedBytes))
                .setDownloadBytes(description.getDownloadBytes() + Math.round(weight * (double) downloadBytes));
    }

    /** The result only feeds a warning, so a failure does not refuse a restore that would wait for the store. */
    private List<ExpiredRows> findExpiredRows(List<PlannedTable> tables, Instant now) throws IOException {
        try {
            return expiry.findExpiredRows(tables, now);
        } catch (RuntimeException e) {
            LOG.warn("Cannot tell whether saved rows have expired: {}", e.toString());
            return List.of();
        }
    }

    /**
     * Returns the sampled tables, each with the factor by which its figures count. A table with at least one sample's
     * share of the bytes stands for itself. Each run of smaller tables with that share is represented by one of them.
     */
    public static Map<TableId, Double> drawSample(Map<TableId, Long> sizes, int sampleSize) {
        double share = sizes.size() <= sampleSize
                ? 0
                : (double) sizes.values().stream().mapToLong(Long::longValue).sum() / sampleSize;
        List<Map.Entry<TableId, Long>> tables = sizes.entrySet().stream()
                .filter(table -> table.getValue() > 0)
                .sorted(Map.Entry.<TableId, Long>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry.comparingByKey()))
                .toList();
        Map<TableId, Double> weights = new HashMap<>();
        int runStart = 0;
        double runBytes = 0;
        for (int index = 0; index < tables.size(); index++) {
            runBytes += tables.get(index).getValue().doubleValue();
            if (runBytes >= share || index == tables.size() - 1) {
                Map.Entry<TableId, Long> median = tables.get((runStart + index) / 2);
                weights.put(median.getKey(), runBytes / median.getValue().doubleValue());
                runStart = index + 1;
                runBytes = 0;
            }
        }
        return weights;
    }
}
