package io.schemafence.protocol.plugin;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The names under which the agent stores the plugin's SSTables and memtable images. */
public final class EntryNames {
    private static final int IMAGE_NAME_BYTES = 16;

    private EntryNames() {}

    public static String createImageName(ByteString sha256) {
        return "memtable-" + HexFormat.of().formatHex(sha256.toByteArray(), 0, IMAGE_NAME_BYTES);
    }

    /** {@code indexName} is empty for the table's own data. Stored fingerprints depend on the result. */
    public static long hashName(ByteString tableId, String indexName, String name) {
        return ByteBuffer.wrap(Hashing.murmur3_128()
                        .newHasher()
                        .putBytes(tableId.toByteArray())
                        .putUnencodedChars(indexName + "/" + name)
                        .hash()
                        .asBytes())
                .getLong();
    }
}
