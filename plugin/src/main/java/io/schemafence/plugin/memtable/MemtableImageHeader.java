package io.schemafence.plugin.memtable;

import java.io.IOException;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.sstable.format.big.BigFormat;
import org.apache.cassandra.io.util.DataInputPlus;
import org.apache.cassandra.io.util.DataOutputPlus;

/**
 * The start of a memtable image. After it, each partition is the byte 1 and the partition in the encoding of Data.db,
 * in token order. The byte 0 ends the image.
 */
public record MemtableImageHeader(Version version, SerializationHeader.Component header, long partitionCountEstimate) {
    /** "SFM1" in ASCII. */
    private static final int MAGIC = 0x53464d31;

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
        SerializationHeader.serializer.serialize(version, header, output);
        output.writeUnsignedVInt(partitionCountEstimate);
    }
}
