package io.schemafence.protocol.id;

import com.google.protobuf.ByteString;
import java.util.UUID;

/** Identifies a node within one cluster, whatever its address. Host IDs repeat across clusters. Ordered as its unsigned bytes. */
public record HostId(UUID value) implements Comparable<HostId> {
    public static HostId parse(String text) {
        return new HostId(UUID.fromString(text));
    }

    public static HostId fromBytes(ByteString bytes) {
        return new HostId(UuidBytes.decode(bytes));
    }

    public ByteString toBytes() {
        return UuidBytes.encode(value);
    }

    @Override
    public int compareTo(HostId other) {
        return UuidBytes.compare(value, other.value);
    }

    @Override
    public String toString() {
        return value.toString();
    }
}
