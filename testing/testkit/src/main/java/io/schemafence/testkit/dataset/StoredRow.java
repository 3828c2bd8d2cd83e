package io.schemafence.testkit.dataset;

import com.datastax.oss.driver.api.core.cql.Row;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A row as Cassandra returns it, with the write timestamp of its payload. */
record StoredRow(
        long key, int streamId, long rowNumber, @Nullable ByteBuffer payload, long timestamp, boolean hasTtl) {
    static final String SELECTORS = "key, stream, sequence, payload, WRITETIME(payload), TTL(payload)";

    static StoredRow fromRow(Row row) {
        return new StoredRow(
                row.getLong(0), row.getInt(1), row.getLong(2), row.getByteBuffer(3), row.getLong(4), !row.isNull(5));
    }
}
