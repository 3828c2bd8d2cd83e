package io.schemafence.plugin.base;

import io.schemafence.protocol.format.LogCut;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.FallbackCause;
import io.schemafence.protocol.log.FallbackSummary;
import io.schemafence.protocol.log.TablePurge;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.DistributedSchema;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;

/**
 * Divides tables into those that a base and the log up to {@code cut} describe, and those that need a snapshot.
 *
 * @param schema has the definition of each reused table, with every column of the records up to the cut
 * @param unchangedCount the reused tables that are not among {@code reusedTables}, because their stored entries are complete
 * @param absentBaseIds the tables that have a known base, and that do not exist or are not selected
 */
public record BasePlan(
        LogCut cut,
        DistributedSchema schema,
        int unchangedCount,
        List<ReusedTable> reusedTables,
        List<Fallback> fallbacks,
        List<TableId> absentBaseIds) {
    private static final int MAX_NAME_COUNT = 10;

    /**
     * If the definition has no restore mark, {@code base} has every import.
     *
     * @param base the known base together with {@code addedSstables}
     */
    public record ReusedTable(
            KeyspaceMetadata keyspace,
            TableMetadata table,
            TableBase base,
            List<SSTableReader> addedSstables,
            Optional<TablePurge> purge) {}

    /** A snapshot of {@code table} is {@code newBase}, if it starts after every write up to the cut is in its memtable. */
    public record Fallback(TableMetadata table, FallbackCause cause, Optional<NewBase> newBase) {}

    public List<TablePurge> listPurges() {
        return reusedTables.stream().flatMap(reused -> reused.purge().stream()).toList();
    }

    public boolean hasNewBases() {
        return fallbacks.stream().anyMatch(fallback -> fallback.newBase().isPresent());
    }

    public BasePlan withTables(List<ReusedTable> otherReusedTables, List<Fallback> otherFallbacks) {
        return new BasePlan(cut, schema, unchangedCount, otherReusedTables, otherFallbacks, absentBaseIds);
    }

    public BasePlan discardNewBases() {
        return withTables(
                reusedTables,
                fallbacks.stream()
                        .map(fallback -> new Fallback(fallback.table(), fallback.cause(), Optional.empty()))
                        .toList());
    }

    public List<FallbackSummary> summarizeFallbacks() {
        Map<FallbackCause, FallbackSummary.Builder> summaries = new EnumMap<>(FallbackCause.class);
        for (Fallback fallback : fallbacks) {
            FallbackSummary.Builder summary = summaries.computeIfAbsent(
                    fallback.cause(), cause -> FallbackSummary.newBuilder().setCause(cause));
            summary.setTableCount(summary.getTableCount() + 1);
            if (summary.getTablesCount() < MAX_NAME_COUNT) {
                summary.addTables(fallback.table().keyspace + "." + fallback.table().name);
            }
        }
        return summaries.values().stream().map(FallbackSummary.Builder::build).toList();
    }
}
