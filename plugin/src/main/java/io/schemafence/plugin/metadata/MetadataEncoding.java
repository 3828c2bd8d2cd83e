package io.schemafence.plugin.metadata;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.apache.cassandra.io.util.DataInputBuffer;
import org.apache.cassandra.io.util.WrappedDataOutputStreamPlus;
import org.apache.cassandra.tcm.membership.NodeVersion;
import org.apache.cassandra.tcm.serialization.MetadataSerializer;
import org.apache.cassandra.tcm.serialization.VerboseMetadataSerializer;

/** Cassandra's versioned encoding of the cluster metadata and its parts. */
public final class MetadataEncoding {
    private MetadataEncoding() {}

    public static <T> ByteString encodeValue(MetadataSerializer<T> serializer, T value) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        VerboseMetadataSerializer.serialize(
                serializer, value, new WrappedDataOutputStreamPlus(bytes), NodeVersion.CURRENT.serializationVersion());
        return bytes.toByteString();
    }

    public static <T> T decodeValue(MetadataSerializer<T> serializer, ByteString bytes) throws IOException {
        // Cassandra treats a read-only heap buffer as a direct one, which crashes the JVM.
        try (DataInputBuffer input = new DataInputBuffer(bytes.toByteArray())) {
            return VerboseMetadataSerializer.deserialize(serializer, input);
        }
    }
}
