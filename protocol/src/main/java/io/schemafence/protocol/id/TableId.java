package io.schemafence.protocol.id;

import com.google.protobuf.ByteString;
import java.util.UUID;

/** Identifies a table within one cluster. A table that is dropped and created again gets a new ID. Ordered as its unsigned bytes. */
public record TableId(UUID value) implements Comparable<TableId> {
    private static final int NAME_BASED_UUID_VERSION = 3;

    public static TableId parse(String text) {
        return new TableId(UUID.fromString(text));
    }

    public static TableId fromBytes(ByteString bytes) {
        return new TableId(UuidBytes.decode(bytes));
    }

    public ByteString toBytes() {
        return UuidBytes.encode(value);
    }

    /** Returns whether some restore has derived this ID. Cassandra gives no user table a name-based UUID. */
    public boolean isDerived() {
        return value.version() == NAME_BASED_UUID_VERSION;
    }

    @Override
    public int compareTo(TableId other) {
        return UuidBytes.compare(value, other.value);
    }

    @Override
    public String toString() {
        return value.toString();
    }
}
