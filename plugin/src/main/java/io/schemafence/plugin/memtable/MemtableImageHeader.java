package io.schemafence.plugin.memtable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.io.util.DataOutputPlus;
import org.apache.cassandra.utils.ByteBufferUtil;

/**
 * The start of a memtable image. After it, each partition is the byte 1 and the partition in the encoding of Data.db,
 * in token order. The byte 0 ends the partitions. If there are none, the table's compression dictionary follows.
 */
public record MemtableImageHeader(Version version, SerializationHeader.Component header, long partitionCountEstimate) {
    /** "SFM1" in ASCII. */
    private static final int MAGIC = 0x53464d31;

    private static final Pattern DEFAULT_PACKAGE =
            Pattern.compile("(?<![\\w.$])org\\.apache\\.cassandra\\.db\\.marshal\\.(?=[A-Z])");

    public static MemtableImageHeader read(DataInputPlus input) throws IOException {
        int magic = input.readInt();
        if (magic != MAGIC) {
            throw new IOException("A memtable image starts with %08x instead of %08x".formatted(magic, MAGIC));
        }
        Version version = BigFormat.getInstance().getVersion(input.readUTF());
        return new MemtableImageHeader(
                version, SerializationHeader.serializer.deserialize(version, input), input.readUnsignedVInt());
    }

    public void write(DataOutputPlus output) throws IOException {
        output.writeInt(MAGIC);
        output.writeUTF(version.version);
        writeSerializationHeader(output);
        output.writeUnsignedVInt(partitionCountEstimate);
    }

    /** Writes Cassandra's encoding without the package of its own types, which is most of a header and optional. */
    private void writeSerializationHeader(DataOutputPlus output) throws IOException {
        EncodingStats.serializer.serialize(header.getEncodingStats(), output);
        writeType(header.getKeyType(), output);
        output.writeUnsignedVInt32(header.getClusteringTypes().size());
        for (AbstractType<?> type : header.getClusteringTypes()) {
            writeType(type, output);
        }
        writeColumns(header.getStaticColumns(), output);
        writeColumns(header.getRegularColumns(), output);
    }

    private static void writeColumns(Map<ByteBuffer, AbstractType<?>> columns, DataOutputPlus output)
            throws IOException {
        output.writeUnsignedVInt32(columns.size());
        for (Map.Entry<ByteBuffer, AbstractType<?>> column : columns.entrySet()) {
            ByteBufferUtil.writeWithVIntLength(column.getKey(), output);
            writeType(column.getValue(), output);
        }
    }

    private static void writeType(AbstractType<?> type, DataOutputPlus output) throws IOException {
        ByteBufferUtil.writeWithVIntLength(
                ByteBufferUtil.bytes(DEFAULT_PACKAGE.matcher(type.toString()).replaceAll("")), output);
    }
}
