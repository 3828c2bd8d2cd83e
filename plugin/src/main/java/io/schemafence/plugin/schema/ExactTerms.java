package io.schemafence.plugin.schema;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.cassandra.cql3.CQL3Type;
import org.apache.cassandra.cql3.ColumnIdentifier;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.ListType;
import org.apache.cassandra.db.marshal.MapType;
import org.apache.cassandra.db.marshal.MultiElementType;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.db.marshal.VectorType;
import org.apache.cassandra.exceptions.CassandraException;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.jspecify.annotations.Nullable;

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

    /** Renders a value whose own literal may be inexact from the exact terms of its elements. */
    static String renderElements(String keyspace, @Nullable ByteBuffer value, AbstractType<?> type) {
        if (value == null) {
            return "null";
        }
        Optional<String> exact = renderValue(keyspace, value, type.asCQL3Type());
        if (exact.isPresent() || !value.hasRemaining() || !(type.unwrap() instanceof MultiElementType<?> container)) {
            return exact.orElseGet(() -> type.asCQL3Type().toCQLLiteral(value));
        }
        List<ByteBuffer> elements = container.unpack(value);
        List<AbstractType<?>> subtypes = container.subTypes();
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < elements.size(); index++) {
            if (index > 0) {
                text.append(container instanceof MapType && index % 2 == 1 ? ": " : ", ");
            }
            if (container instanceof UserType userType) {
                text.append(ColumnIdentifier.maybeQuote(userType.fieldNameAsString(index)))
                        .append(": ");
            }
            text.append(renderElements(keyspace, elements.get(index), subtypes.get(index % subtypes.size())));
        }
        if (container instanceof ListType || container instanceof VectorType) {
            return "[" + text + "]";
        }
        return container.isTuple() ? "(" + text + ")" : "{" + text + "}";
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
