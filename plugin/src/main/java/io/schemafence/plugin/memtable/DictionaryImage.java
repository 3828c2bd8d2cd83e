package io.schemafence.plugin.memtable;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import io.schemafence.plugin.spool.DiskAccess;
import io.schemafence.plugin.spool.SpoolRegion;
import io.schemafence.plugin.spool.SpoolWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.cassandra.db.RegularAndStaticColumns;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.compression.CompressionDictionary;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.schema.TableMetadata;

/**
 * Saves a table's current compression dictionary as an image without partitions. Cassandra keeps dictionaries in another
 * keyspace, and the table's own files hold one only after a compaction.
 */
final class DictionaryImage {
    private DictionaryImage() {}

    /** Writes the image. It spans the ring, so every merge of the table reads it. */
    static MemtableImage writeImage(
            SpoolWriter output, TableMetadata table, CompressionDictionary dictionary, long handle) throws IOException {
        SerializationHeader header =
                new SerializationHeader(true, table, RegularAndStaticColumns.NONE, EncodingStats.NO_STATS);
        Hasher checksums = ImageWriter.SHA256_AND_CRC32.newHasher();
        output.startRegion(DiskAccess.DIRECT, checksums);
        new MemtableImageHeader(BigFormat.getInstance().getLatestVersion(), header.toComponent(), 0).write(output);
        output.writeBoolean(false);
        dictionary.serialize(output);
        SpoolRegion region = output.finishRegion();
        ByteBuffer hashes = ByteBuffer.wrap(checksums.hash().asBytes()).order(ByteOrder.LITTLE_ENDIAN);
        return new MemtableImage(
                handle,
                /* memtableId= */ -1,
                region,
                ByteString.copyFrom(hashes, hashes.remaining() - Integer.BYTES),
                hashes.getInt(),
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                header);
    }
}
