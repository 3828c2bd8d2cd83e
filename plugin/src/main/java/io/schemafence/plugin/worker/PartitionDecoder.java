package io.schemafence.plugin.worker;

import java.io.IOError;
import java.io.IOException;
import java.util.Optional;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ClusteringBoundOrBoundary;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.TypeSizes;
import org.apache.cassandra.db.UnfilteredDeserializer;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.DeserializationHelper;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.SSTableSimpleIterator;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.io.util.TrackedDataInputPlus;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

/** Decodes the partitions of one file in the encoding of Data.db. */
final class PartitionDecoder {
    private static final int LIVE_FLAG = 0x80;

    /** A larger row is decoded from the stream, so that a corrupt size allocates nothing. */
    private static final int MAX_ENCODED_ROW_BYTES = 1 << 20;

    private final TableMetadata metadata;
    private final RegularAndStaticColumns mergeColumns;
    private final SerializationHeader header;
    private final DeserializationHelper helper;
    private final Version version;
    private final Optional<RowFormat> rowFormat;
    private boolean hasNegativeDeletion;

    PartitionDecoder(TableLayout layout, SerializationHeader.Component fileHeader, Version version) throws IOException {
        metadata = layout.getMetadata();
        header = layout.resolveHeader(fileHeader);
        helper = layout.createHelper(version.correspondingMessagingVersion());
        mergeColumns = layout.getMergeColumns();
        this.version = version;
        rowFormat = RowFormat.create(
                layout,
                header.columns().regulars.stream()
                        .map(column -> column.withNewType(header.getType(column)))
                        .toList());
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
                if (rowFormat.isEmpty()) {
                    return rows.hasNext() ? rows.next() : endOfData();
                }
                try {
                    Unfiltered next = readEntry(rowFormat.get(), input);
                    while (next != null && next.isEmpty()) {
                        next = readEntry(rowFormat.get(), input);
                    }
                    return next == null ? endOfData() : next;
                } catch (IOException e) {
                    throw new IOError(e);
                }
            }
        };
    }

    /** Returns the next row or range deletion marker, or null at the partition's end. */
    private @Nullable Unfiltered readEntry(RowFormat format, DataInputPlus input) throws IOException {
        int flags = input.readUnsignedByte();
        if (UnfilteredSerializer.isEndOfPartition(flags)) {
            return null;
        }
        int extendedFlags = UnfilteredSerializer.readExtendedFlags(input, flags);
        if (UnfilteredSerializer.isTombstoneMarker(flags)) {
            return UnfilteredSerializer.serializer.deserializeMarkerBody(
                    input,
                    header,
                    ClusteringBoundOrBoundary.serializer.deserialize(input, helper.version, header.clusteringTypes()));
        }
        if (UnfilteredSerializer.isStatic(extendedFlags)) {
            throw new IOException("A static row follows the start of its partition");
        }
        Clustering<?> clustering = Clustering.serializer.deserialize(input, helper.version, header.clusteringTypes());
        if (EncodedRow.acceptsFlags(flags)) {
            return readBody(format, clustering, flags, input);
        }
        Row.Builder builder = BTreeRow.sortedBuilder();
        builder.newRow(clustering);
        return UnfilteredSerializer.serializer.deserializeRowBody(input, header, helper, flags, extendedFlags, builder);
    }

    private Row readBody(RowFormat format, Clustering<?> clustering, int flags, DataInputPlus input)
            throws IOException {
        long size = input.readUnsignedVInt();
        size -= TypeSizes.sizeofUnsignedVInt(input.readUnsignedVInt());
        if (size < 0) {
            throw new IOException("A row has the size " + size);
        }
        if (size > MAX_ENCODED_ROW_BYTES) {
            return decodeBody(format, clustering, flags, input, size);
        }
        byte[] body = new byte[(int) size];
        input.readFully(body);
        ByteCursor cursor = new ByteCursor(body, 0, body.length);
        Row row = EncodedRow.scanBody(format, header.stats(), clustering, flags, cursor);
        return row != null && cursor.isAtEnd()
                ? row
                : decodeBody(format, clustering, flags, new DataInputBuffer(body), size);
    }

    private Row decodeBody(RowFormat format, Clustering<?> clustering, int flags, DataInputPlus input, long size)
            throws IOException {
        TrackedDataInputPlus body = new TrackedDataInputPlus(input, size);
        Row row = format.decodeBody(clustering, flags, header.stats(), body, helper);
        if (body.getBytesRead() != size) {
            throw new IOException("A row of " + body.getBytesRead() + " bytes states a size of " + size);
        }
        return row;
    }
}
