package io.schemafence.plugin.replica;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.tcm.Transformation;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Reads the cluster metadata log in pages: from the node's own copy, and from the CMS where that has a gap. */
final class MetadataLogReader {
    private static final String LOCAL_TABLE = "system.local_metadata_log";
    private static final String CMS_TABLE = "system_cluster_metadata.distributed_metadata_log";
    private static final int PAGE_ENTRY_COUNT = 256;
    /** These hold a whole cluster metadata, which is too large to load. */
    private static final Set<Transformation.Kind> SNAPSHOT_KINDS =
            Set.of(Transformation.Kind.INITIALIZE_CMS, Transformation.Kind.FORCE_SNAPSHOT);

    /** {@code transformation} is empty if the entry holds a whole cluster metadata. */
    record LogEntry(long epoch, Transformation.Kind kind, ByteBuffer transformation) {}

    private MetadataLogReader() {}

    /** Returns at least one entry: consecutive ones from {@code firstEpoch}, and none after {@code maxEpoch}. */
    static List<LogEntry> readPage(long firstEpoch, long maxEpoch) throws IOException {
        long lastEpoch = Math.min(maxEpoch, firstEpoch + PAGE_ENTRY_COUNT - 1);
        for (String table : List.of(LOCAL_TABLE, CMS_TABLE)) {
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
        throw new IOException("The metadata log has no entry at epoch " + firstEpoch);
    }

    /** Returns when the CMS committed an entry. A node that was down or joined later wrote its own copy much later. */
    static long readCommitMillis(long epoch) {
        return TimeUnit.MICROSECONDS.toMillis(QueryProcessor.execute(
                        "SELECT writetime(kind) AS micros FROM " + CMS_TABLE + " WHERE epoch = ?",
                        ConsistencyLevel.QUORUM,
                        epoch)
                .one()
                .getLong("micros"));
    }

    /** Stops at the first absent epoch. The tables' partitioner orders epochs from the highest to the lowest. */
    private static List<LogEntry> selectEntries(String table, String columns, long firstEpoch, long lastEpoch) {
        String query =
                "SELECT " + columns + " FROM " + table + " WHERE token(epoch) <= token(?) AND token(epoch) >= token(?)";
        Map<Long, UntypedResultSet.Row> rows = Maps.uniqueIndex(
                table.equals(LOCAL_TABLE)
                        ? QueryProcessor.executeInternal(query, firstEpoch, lastEpoch)
                        : QueryProcessor.execute(query, ConsistencyLevel.QUORUM, firstEpoch, lastEpoch),
                row -> row.getLong("epoch"));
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
