package io.schemafence.plugin.worker;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.UUID;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.Columns;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.RangeTombstone;
import org.apache.cassandra.db.Slice;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.ListType;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.CellPath;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Generates updates with every kind of cell and deletion, for a table whose key columns are all of type int. */
final class RandomUpdates {
    static final int MAX_TIMESTAMP = 1000;
    static final long NOW_SECONDS = 1_800_000_000;

    private final Random random;
    private final int keyCount;

    RandomUpdates(Random random, int keyCount) {
        this.random = random;
        this.keyCount = keyCount;
    }

    PartitionUpdate generateUpdate(TableMetadata table) {
        PartitionUpdate.Builder update = new PartitionUpdate.Builder(
                table, ByteBufferUtil.bytes(random.nextInt(keyCount)), table.regularAndStaticColumns(), 4);
        if (random.nextInt(40) == 0) {
            update.addPartitionDeletion(generateDeletion());
        }
        if (random.nextInt(8) == 0) {
            int start = random.nextInt(30);
            update.add(new RangeTombstone(
                    Slice.make(createClustering(start + random.nextInt(5)), createClustering(start)),
                    generateDeletion()));
        }
        if (random.nextInt(4) == 0) {
            update.add(generateRow(Clustering.STATIC_CLUSTERING, table.staticColumns()));
        }
        random.ints(random.nextInt(3), 0, 30)
                .distinct()
                .boxed()
                .toList()
                .forEach(index -> update.add(generateRow(createClustering(index), table.regularColumns())));
        return update.build();
    }

    private Row generateRow(Clustering<?> clustering, Columns columns) {
        Row.Builder row = BTreeRow.unsortedBuilder();
        row.newRow(clustering);
        long timestamp = random.nextInt(MAX_TIMESTAMP);
        // The longest TTL ends after 2038.
        int ttl = random.nextInt(3) == 0 ? random.nextInt(1, 600_000_000) : Cell.NO_TTL;
        if (clustering.size() > 0 && random.nextBoolean()) {
            row.addPrimaryKeyLivenessInfo(LivenessInfo.withExpirationTime(timestamp, ttl, NOW_SECONDS + ttl));
        }
        if (clustering.size() > 0 && random.nextInt(10) == 0) {
            row.addRowDeletion(Row.Deletion.regular(generateDeletion()));
        }
        for (ColumnMetadata column : columns) {
            if (column.isComplex() && random.nextInt(10) == 0) {
                row.addComplexDeletion(column, generateDeletion());
            }
            if (random.nextInt(4) == 0) {
                CellPath path = column.isComplex() ? generatePath(column.type) : null;
                long expiration = ttl == Cell.NO_TTL ? Cell.NO_DELETION_TIME : NOW_SECONDS + ttl;
                row.addCell(
                        random.nextInt(5) == 0
                                ? BufferCell.tombstone(column, timestamp, NOW_SECONDS, path)
                                : new BufferCell(column, timestamp, ttl, expiration, generateValue(column.type), path));
            }
        }
        return row.build();
    }

    private CellPath generatePath(AbstractType<?> type) {
        if (type instanceof UserType userType) {
            return userType.cellPathForField(userType.fieldName(random.nextInt(userType.size())));
        }
        return CellPath.create(
                type instanceof ListType
                        ? ByteBufferUtil.bytes(new UUID(0x1000, random.nextInt(20)))
                        : ByteBufferUtil.bytes(random.nextInt(20)));
    }

    /** Only the length of a value affects its encoding. */
    private ByteBuffer generateValue(AbstractType<?> type) {
        int length = type.isValueLengthFixed() ? type.valueLengthIfFixed() : random.nextInt(200);
        byte[] value = new byte[random.nextInt(20) == 0 ? 0 : length];
        random.nextBytes(value);
        return ByteBuffer.wrap(value);
    }

    private DeletionTime generateDeletion() {
        return DeletionTime.build(random.nextInt(MAX_TIMESTAMP * 2 / 3), NOW_SECONDS);
    }

    private static Clustering<?> createClustering(int value) {
        return Clustering.make(ByteBufferUtil.bytes(value));
    }
}
