package io.schemafence.plugin.worker;

import io.schemafence.plugin.memtable.EncodingDefects;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.SerializationHelper;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredSerializer;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Writes partitions in the encoding that {@link PartitionDecoder} reads. */
final class PartitionEncoder {
    private final Version version = BigFormat.getInstance().getLatestVersion();
    private final SerializationHeader header;
    private final SerializationHelper helper;
    private final UnaryOperator<UnfilteredRowIterator> encodingAdapter;
    private final DataOutputPlus output;
    private long maxRowBytes;

    PartitionEncoder(SerializationHeader header, DataOutputPlus output) {
        this.header = header;
        this.output = output;
        helper = new SerializationHelper(header);
        encodingAdapter = EncodingDefects.createAdapter(header.columns());
    }

    Version getVersion() {
        return version;
    }

    long getMaxRowBytes() {
        return maxRowBytes;
    }

    void appendPartition(UnfilteredRowIterator source) throws IOException {
        UnfilteredRowIterator partition = encodingAdapter.apply(source);
        startPartition(partition.partitionKey(), partition.partitionLevelDeletion(), partition.staticRow());
        while (partition.hasNext()) {
            appendRow(partition.next());
        }
        endPartition();
    }

    /** The caller has applied {@link EncodingDefects#createAdapter} to the partition. */
    void startPartition(DecoratedKey key, DeletionTime deletion, Row staticRow) throws IOException {
        ByteBufferUtil.writeWithShortLength(key.getKey(), output);
        DeletionTime.getSerializer(version).serialize(deletion, output);
        if (header.hasStatic()) {
            maxRowBytes = Math.max(maxRowBytes, staticRow.dataSize());
            UnfilteredSerializer.serializer.serializeStaticRow(
                    staticRow, helper, output, version.correspondingMessagingVersion());
        }
    }

    void appendRow(Unfiltered unfiltered) throws IOException {
        if (unfiltered instanceof Row row) {
            maxRowBytes = Math.max(maxRowBytes, row.dataSize());
        }
        RowTranscoder.INSTANCE.serialize(unfiltered, helper, output, 0, version.correspondingMessagingVersion());
    }

    void endPartition() throws IOException {
        UnfilteredSerializer.serializer.writeEndOfPartition(output);
    }
}
