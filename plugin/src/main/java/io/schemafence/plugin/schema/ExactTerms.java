package io.schemafence.plugin.schema;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import org.apache.cassandra.cql3.CQL3Type;
import org.apache.cassandra.exceptions.CassandraException;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Renders a value as CQL that denotes the same bytes. */
final class ExactTerms {
    private ExactTerms() {}

    /** Returns empty if {@code type} is not native and its literal is not exact. */
    static Optional<String> renderValue(String keyspace, ByteBuffer value, CQL3Type type) {
        return findExactLiteral(keyspace, value, type)
                .or(() -> Optional.ofNullable(value)
                        .filter(unused -> type instanceof CQL3Type.Native)
                        .map(bytes -> "system.blob_as_" + type + "(0x" + ByteBufferUtil.bytesToHex(bytes) + ")"));
    }

    /** Returns empty if Cassandra's literal denotes other bytes, as for a zero duration or a timestamp before year 1. */
    private static Optional<String> findExactLiteral(String keyspace, ByteBuffer value, CQL3Type type) {
        try {
            return Optional.of(type.toCQLLiteral(value))
                    .filter(literal -> Objects.equals(value, type.fromCQLLiteral(keyspace, literal)));
        } catch (CassandraException e) {
            return Optional.empty();
        }
    }
}
