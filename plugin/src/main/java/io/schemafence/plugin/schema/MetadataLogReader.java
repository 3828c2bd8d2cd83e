package io.schemafence.plugin.schema;

import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Reads the cluster metadata log in pages: from the node's own copy, and from the CMS where that has a gap. */
public final class MetadataLogReader {
    private static final String LOCAL_TABLE = "system.local_metadata_log";
    private static final String CMS_TABLE = "system_cluster_metadata.distributed_metadata_log";
    private static final int PAGE_ENTRY_COUNT = 256;
    /** These hold a whole cluster metadata, which is too large to load. */
    private static final Set<Transformation.Kind> SNAPSHOT_KINDS =
            Set.of(Transformation.Kind.INITIALIZE_CMS, Transformation.Kind.FORCE_SNAPSHOT);

    /** {@code transformation} is empty if the entry holds a whole cluster metadata. */
    public record LogEntry(long epoch, Transformation.Kind kind, ByteBuffer transformation) {}

    private MetadataLogReader() {}

    /** Returns consecutive entries from {@code firstEpoch}, and none after {@code maxEpoch}. The result is empty if neither copy has {@code firstEpoch}, as after a recovery of the CMS. */
    public static List<LogEntry> readPage(long firstEpoch, long maxEpoch) {
        return readPage(List.of(LOCAL_TABLE, CMS_TABLE), firstEpoch, maxEpoch);
    }

    private static List<LogEntry> readPage(List<String> tables, long firstEpoch, long maxEpoch) {
        long lastEpoch = Math.min(maxEpoch, firstEpoch + PAGE_ENTRY_COUNT - 1);
        for (String table : tables) {
            List<LogEntry> headers = selectEntries(table, "epoch, kind", firstEpoch, lastEpoch);
            long count = headers.stream()
                    .takeWhile(entry -> !SNAPSHOT_KINDS.contains(entry.kind()))
                    .count();
            if (count > 0) {
                return selectEntries(table, "epoch, kind, transformation", firstEpoch, firstEpoch + count - 1);
            } else if (!headers.isEmpty()) {
                return headers.subList(0, 1);
            }
        }
        return List.of();
    }

    /** Returns the end, within one page, of the run of epochs that neither copy has and that {@code firstEpoch} starts. */
    public static long findLastAbsentEpoch(long firstEpoch, long maxEpoch) {
        return findLastAbsentEpoch(List.of(LOCAL_TABLE, CMS_TABLE), firstEpoch, maxEpoch);
    }

    private static long findLastAbsentEpoch(List<String> tables, long firstEpoch, long maxEpoch) {
        long lastEpoch = Math.min(maxEpoch, firstEpoch + PAGE_ENTRY_COUNT - 1);
        return tables.stream()
                .flatMap(table -> selectRows(table, "epoch", firstEpoch, lastEpoch).keySet().stream())
                .filter(epoch -> epoch > firstEpoch)
                .mapToLong(epoch -> epoch - 1)
                .min()
                .orElse(lastEpoch);
    }

    /** Like {@link #readPage(long, long)}, for the node's own copy alone. */
    public static List<LogEntry> readLocalPage(long firstEpoch, long maxEpoch) {
        return readPage(List.of(LOCAL_TABLE), firstEpoch, maxEpoch);
    }

    /** Like {@link #findLastAbsentEpoch(long, long)}, for the node's own copy alone. */
    public static long findLastLocallyAbsentEpoch(long firstEpoch, long maxEpoch) {
        return findLastAbsentEpoch(List.of(LOCAL_TABLE), firstEpoch, maxEpoch);
    }

    /**
     * Returns when this node applied an entry, by its own clock. For an entry that it has skipped with a snapshot, returns
     * an upper bound: the time of its next entry, or else the current time.
     */
    public static long readApplyMillis(long epoch) {
        long maxEpoch = ClusterMetadata.current().epoch.getEpoch();
        for (long firstEpoch = epoch; firstEpoch <= maxEpoch; firstEpoch += PAGE_ENTRY_COUNT) {
            Map<Long, UntypedResultSet.Row> rows = selectRows(
                    LOCAL_TABLE, "epoch, writetime(kind) AS micros", firstEpoch, firstEpoch + PAGE_ENTRY_COUNT - 1);
            if (!rows.isEmpty()) {
                return TimeUnit.MICROSECONDS.toMillis(Collections.min(rows.entrySet(), Map.Entry.comparingByKey())
                        .getValue()
                        .getLong("micros"));
            }
        }
        return System.currentTimeMillis();
    }

    /** Returns the rows by epoch. The tables' partitioner orders epochs from the highest to the lowest. */
    private static Map<Long, UntypedResultSet.Row> selectRows(
            String table, String columns, long firstEpoch, long lastEpoch) {
        String query =
                "SELECT " + columns + " FROM " + table + " WHERE token(epoch) <= token(?) AND token(epoch) >= token(?)";
        return Maps.uniqueIndex(
                table.equals(LOCAL_TABLE)
                        ? QueryProcessor.executeInternal(query, firstEpoch, lastEpoch)
                        : QueryProcessor.execute(query, ConsistencyLevel.QUORUM, firstEpoch, lastEpoch),
                row -> row.getLong("epoch"));
    }

    /** Stops at the first absent epoch. */
    private static List<LogEntry> selectEntries(String table, String columns, long firstEpoch, long lastEpoch) {
        Map<Long, UntypedResultSet.Row> rows = selectRows(table, columns, firstEpoch, lastEpoch);
        return LongStream.rangeClosed(firstEpoch, lastEpoch)
                .takeWhile(rows::containsKey)
                .mapToObj(epoch -> Objects.requireNonNull(rows.get(epoch)))
                .map(row -> new LogEntry(
                        row.getLong("epoch"),
                        Transformation.Kind.fromId(row.getInt("kind")),
                        row.has("transformation") ? row.getBlob("transformation") : ByteBufferUtil.EMPTY_BYTE_BUFFER))
                .toList();
    }
}
