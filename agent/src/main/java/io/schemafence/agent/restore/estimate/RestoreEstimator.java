package io.schemafence.agent.restore.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.schemafence.agent.restore.plan.BuildTask;
import io.schemafence.agent.restore.plan.PlannedTable;
import io.schemafence.agent.restore.plan.SourceNodes;
import io.schemafence.agent.restore.plan.TableWork;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.protocol.agent.ExpiredRows;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.pack.PackReader;
import io.schemafence.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Estimates a restore by planning it, as staging does. Of many tables it plans a sample, drawn in proportion to their size. */
public final class RestoreEstimator {
    /** Any salt makes the planner rewrite counters, as a restore does. */
    public static final String COUNTER_SALT = "estimate";

    private static final Logger LOG = LoggerFactory.getLogger(RestoreEstimator.class);
    private static final int SAMPLE_SIZE = 64;

    private final ExpiryEstimate expiry;
    private final SourceNodes sources;

    public RestoreEstimator(SourceNodes sources, ObjectStore store, Executor executor, SstableWorker worker) {
        this.expiry = new ExpiryEstimate(sources, new PackReader(store), executor, worker);
        this.sources = sources;
    }

    /**
     * Returns the estimate without the node's free space.
     *
     * @param thorough whether to look for expired rows in every table. Otherwise, of more than {@link #SAMPLE_SIZE} tables only
     *     those with a default TTL are examined, because the restore waits for the result
     */
    public PlannedSizes estimateRestore(List<PlannedTable> tables, boolean thorough, Instant now) throws IOException {
        Map<TableId, Double> weights = drawSample(sources.sumSavedBytes(tables), SAMPLE_SIZE);
        double restoredBytes = 0;
        double downloadBytes = 0;
        List<PlannedSizes.LogTask> logTasks = new ArrayList<>();
        for (List<PlannedTable> group : sources.groupTables(
                tables.stream().filter(table -> weights.containsKey(table.id())).toList())) {
            for (SourceNodes.TableEntries table : sources.readEntries(group)) {
                double weight = requireNonNull(weights.get(table.table().id()));
                Iterable<BuildTask> tasks = TableWork.planTable(table.table(), table.entries(), COUNTER_SALT)
                        .tasks();
                TableDefinition definition = table.table().parseDefinition();
                double indexRatio = definition.getIndexesCount() == 0 ? 0 : sources.computeIndexRatio(table.table());
                restoredBytes += weight
                        * (1 + indexRatio)
                        * (double) Streams.stream(tasks)
                                .mapToLong(BuildTask::expectedBytes)
                                .sum();
                if (!definition.hasView()) {
                    downloadBytes += weight * (double) DownloadEstimate.estimateBytes(tasks);
                }
                for (BuildTask task : tasks) {
                    long requiredBytes = task.computeRequiredBytes();
                    if (requiredBytes > task.expectedBytes()) {
                        logTasks.add(new PlannedSizes.LogTask(table.table().id(), task.expectedBytes(), requiredBytes));
                    }
                }
            }
        }
        RestoreEstimate estimate = RestoreEstimate.newBuilder()
                .setRestoredBytes(Math.round(restoredBytes))
                .setDownloadBytes(Math.round(downloadBytes))
                .addAllExpiredRows(findExpiredRows(
                        thorough || tables.size() <= SAMPLE_SIZE
                                ? tables
                                : tables.stream()
                                        .filter(RestoreEstimator::hasDefaultTtl)
                                        .toList(),
                        now))
                .build();
        return new PlannedSizes(estimate, logTasks);
    }

    private static boolean hasDefaultTtl(PlannedTable table) {
        return !table.parseDefinition()
                .getOptions()
                .getLiteralsOrDefault("default_time_to_live", "0")
                .equals("0");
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
