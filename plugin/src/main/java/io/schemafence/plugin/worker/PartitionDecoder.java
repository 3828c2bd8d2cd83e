package io.schemafence.plugin.worker;

import java.io.IOException;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.UnfilteredDeserializer;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.DeserializationHelper;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.SSTableSimpleIterator;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Decodes the partitions of one file in the encoding of Data.db. */
final class PartitionDecoder {
    private static final int LIVE_FLAG = 0x80;

    private final TableMetadata metadata;
    private final RegularAndStaticColumns mergeColumns;
    private final SerializationHeader header;
    private final DeserializationHelper helper;
    private final Version version;
    private boolean hasNegativeDeletion;

    PartitionDecoder(TableLayout layout, SerializationHeader.Component fileHeader, Version version) throws IOException {
        metadata = layout.getMetadata();
        header = layout.resolveHeader(fileHeader);
        helper = layout.createHelper(version.correspondingMessagingVersion());
        mergeColumns = layout.getMergeColumns();
        this.version = version;
    }

    static DecoratedKey readKey(DataInputPlus input) throws IOException {
        return Murmur3Partitioner.instance.decorateKey(ByteBufferUtil.readWithShortLength(input));
    }

    SerializationHeader getHeader() {
        return header;
    }

    /** Unlike Cassandra's deserializer, this reads the negative timestamps that its serializer writes. */
    DeletionTime readDeletion(DataInputPlus input) throws IOException {
        if (!version.hasUIntDeletionTime()) {
            return DeletionTime.getSerializer(version).deserialize(input);
        }
        long firstByte = input.readUnsignedByte();
        if (firstByte == LIVE_FLAG) {
            return DeletionTime.LIVE;
        }
        long timestamp = firstByte;
        for (int index = 1; index < Long.BYTES; index++) {
            timestamp = (timestamp << Byte.SIZE) | input.readUnsignedByte();
        }
        hasNegativeDeletion |= timestamp < 0;
        return DeletionTime.build(timestamp, Cell.deletionTimeUnsignedIntegerToLong(input.readInt()));
    }

    /** Returns whether a partition that was read or skipped has a deletion that Cassandra cannot read. */
    boolean hasNegativeDeletion() {
        return hasNegativeDeletion;
    }

    /** Skips what follows the key, without decoding a cell. */
    void skipPartition(DataInputPlus input) throws IOException {
        var unused = readDeletion(input);
        if (header.hasStatic()) {
            UnfilteredSerializer.serializer.skipStaticRow(input, header, helper);
        }
        UnfilteredDeserializer rows = UnfilteredDeserializer.create(metadata, input, header, helper);
        while (rows.hasNext()) {
            rows.skipNext();
        }
    }

    /** Reads what follows the key. Rows are read from {@code input} as the result is consumed. */
    UnfilteredRowIterator readPartition(DecoratedKey key, DataInputPlus input) throws IOException {
        DeletionTime deletion = readDeletion(input);
        SSTableSimpleIterator rows = SSTableSimpleIterator.create(metadata, input, header, helper, deletion);
        return new AbstractUnfilteredRowIterator(
                metadata, key, deletion, mergeColumns, rows.readStaticRow(), false, header.stats()) {
            @Override
            protected Unfiltered computeNext() {
                return rows.hasNext() ? rows.next() : endOfData();
            }
        };
    }
}
