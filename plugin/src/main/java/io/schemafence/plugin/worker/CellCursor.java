package io.schemafence.plugin.worker;

import java.io.IOException;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.schema.ColumnMetadata;

/** Visits the simple cells of one encoded row, without reading their values. It follows {@link Cell.Serializer}. */
final class CellCursor {
    private static final int KNOWN_FLAGS = 0x1f;

    private final RowFormat format;
    private final EncodingStats stats;
    private final LivenessInfo liveness;
    private final ByteCursor input;
    private long remainingColumns;
    private int columnIndex;
    private int flags;
    private long timestamp;
    private long localDeletionTime;
    private int ttl;
    private int valueStart;

    /** {@code columns} has a bit for the index in {@code format} of each column that has a cell. */
    CellCursor(RowFormat format, EncodingStats stats, LivenessInfo liveness, long columns, ByteCursor input) {
        this.format = format;
        this.stats = stats;
        this.liveness = liveness;
        this.input = input;
        remainingColumns = columns;
    }

    /** Returns whether Cassandra reads these times of an expiring or deleted value as they are. */
    static boolean areOrdinaryTimes(int ttl, long localDeletionTime) {
        return ttl >= 0
                && ttl != LivenessInfo.EXPIRED_LIVENESS_TTL
                && localDeletionTime >= ttl
                && localDeletionTime <= Cell.MAX_DELETION_TIME;
    }

    /** Returns false after the last cell. */
    boolean moveToNext() throws IOException {
        if (remainingColumns == 0) {
            return false;
        }
        columnIndex = Long.numberOfTrailingZeros(remainingColumns);
        remainingColumns &= remainingColumns - 1;
        flags = input.readByte();
        timestamp = hasOwnTimestamp() ? input.readVint() + stats.minTimestamp : liveness.timestamp();
        if (hasOwnDeletionTime()) {
            localDeletionTime = input.readVint32() + stats.minLocalDeletionTime;
            ttl = Cell.Serializer.isExpiring(flags) ? input.readVint32() + stats.minTTL : Cell.NO_TTL;
        } else {
            boolean usesRowTtl = Cell.Serializer.useRowTTL(flags);
            localDeletionTime = usesRowTtl ? liveness.localExpirationTime() : Cell.NO_DELETION_TIME;
            ttl = usesRowTtl ? liveness.ttl() : Cell.NO_TTL;
        }
        valueStart = input.getPosition();
        if (Cell.Serializer.hasValue(flags)) {
            input.skipValue(format.getValueLength(columnIndex));
        }
        return true;
    }

    /** Returns whether Cassandra would decode the cell without correcting or dropping it, and give it the same meaning again. */
    boolean isOrdinary() {
        boolean isExpiring = Cell.Serializer.isExpiring(flags);
        boolean isDeleted = Cell.Serializer.isDeleted(flags);
        return (flags & ~KNOWN_FLAGS) == 0
                && timestamp != LivenessInfo.NO_TIMESTAMP
                && isExpiring == (ttl != Cell.NO_TTL)
                && !(isDeleted && (isExpiring || Cell.Serializer.useRowTTL(flags)))
                && (!(isExpiring || isDeleted) || areOrdinaryTimes(ttl, localDeletionTime));
    }

    boolean hasOwnTimestamp() {
        return !Cell.Serializer.useRowTimestamp(flags);
    }

    boolean hasOwnDeletionTime() {
        return !Cell.Serializer.useRowTTL(flags)
                && (Cell.Serializer.isDeleted(flags) || Cell.Serializer.isExpiring(flags));
    }

    ColumnMetadata getColumn() {
        return format.getColumn(columnIndex);
    }

    int getFlags() {
        return flags;
    }

    long getTimestamp() {
        return timestamp;
    }

    long getLocalDeletionTime() {
        return localDeletionTime;
    }

    int getTtl() {
        return ttl;
    }

    /** Returns the offset of the value, with its length if it has one. */
    int getValueStart() {
        return valueStart;
    }

    int getValueEnd() {
        return input.getPosition();
    }
}
