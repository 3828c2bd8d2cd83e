package io.schemafence.protocol.id;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The 16-byte big-endian encoding of a UUID. */
final class UuidBytes {
    private static final int LENGTH = 16;

    private UuidBytes() {}

    static ByteString encode(UUID uuid) {
        return ByteString.copyFrom(ByteBuffer.allocate(LENGTH)
                .putLong(uuid.getMostSignificantBits())
                .putLong(uuid.getLeastSignificantBits())
                .array());
    }

    static UUID decode(ByteString bytes) {
        if (bytes.size() != LENGTH) {
            throw new IllegalArgumentException("an ID must have " + LENGTH + " bytes, but has " + bytes.size());
        }
        ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    static int compare(UUID left, UUID right) {
        int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
        return order != 0
                ? order
                : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
    }
}
