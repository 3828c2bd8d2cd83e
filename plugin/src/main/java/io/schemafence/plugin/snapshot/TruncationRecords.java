package io.schemafence.plugin.snapshot;

import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.plugin.CommitLogOffset;
import io.schemafence.protocol.plugin.TruncationRecord;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.tcm.ClusterMetadata;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.Pair;

/** Reads the node's truncation records. Cassandra's public methods look up one table at a time, each under a lock. */
final class TruncationRecords {
    private static final Field RECORDS = FBUtilities.getProtectedField(SystemKeyspace.class, "truncationRecords");
    private static final Field LOCK = FBUtilities.getProtectedField(SystemKeyspace.class, "truncationRecordLock");

    private TruncationRecords() {}

    /** Returns the records of the tables of {@code metadata}, in the order of their IDs. */
    static List<TruncationRecord> readRecords(ClusterMetadata metadata) {
        return readAllRecords().entrySet().stream()
                .filter(record -> metadata.schema.getTableMetadata(record.getKey()) != null)
                .sorted(Map.Entry.comparingByKey(Comparator.comparing(TableId::asUUID)))
                .map(record -> TruncationRecord.newBuilder()
                        .setTableId(SchemaConverter.convertId(record.getKey()))
                        .setTruncatedAtMillis(record.getValue().right)
                        .setDiscardedEnd(convertPosition(record.getValue().left))
                        .build())
                .toList();
    }

    /** Cassandra never changes this map: a truncation discards it, and the next lookup loads another. */
    @SuppressWarnings("unchecked")
    private static Map<TableId, Pair<CommitLogPosition, Long>> readAllRecords() {
        try {
            synchronized (LOCK.get(null)) {
                SystemKeyspace.getTruncatedAt(TableId.fromLong(0));
                return (Map<TableId, Pair<CommitLogPosition, Long>>) RECORDS.get(null);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    static CommitLogOffset convertPosition(CommitLogPosition position) {
        return CommitLogOffset.newBuilder()
                .setSegmentId(position.segmentId)
                .setOffset(position.position)
                .build();
    }
}
