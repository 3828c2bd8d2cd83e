package io.schemafence.plugin.base;

import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import io.schemafence.plugin.schema.HeaderConverter;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.DataEntry;
import io.schemafence.protocol.format.TableBase;
import java.util.Map;
import org.apache.cassandra.schema.TableMetadata;

/** Creates entries of kind TABLE_BASE. Thread-safe. */
public final class BaseEntries {
    /** By identity. Epochs share an unchanged TableMetadata object. */
    private final Map<TableMetadata, Long> headerDigests =
            new MapMaker().weakKeys().makeMap();

    /** Returns whether the entry that was created with {@code base} has the header of {@code table}. */
    public boolean hasCurrentHeader(TableMetadata table, TableBase base) {
        return base.getHeaderDigest() == getHeaderDigest(table);
    }

    /** The entry spans the ring, because the table's records can have any token. */
    public DataEntry createEntry(TableMetadata table, TableBase base) {
        return DataEntry.newBuilder()
                .setTableId(SchemaConverter.convertId(table.id))
                .setKind(DataEntry.Kind.TABLE_BASE)
                .setFirstToken(Long.MIN_VALUE)
                .setLastToken(Long.MAX_VALUE)
                .setHeader(HeaderConverter.createLogHeader(table))
                .setValidated(true)
                .setBase(base.toBuilder().setHeaderDigest(getHeaderDigest(table)))
                .build();
    }

    private long getHeaderDigest(TableMetadata table) {
        return headerDigests.computeIfAbsent(
                table,
                unused -> Hashing.sha256()
                        .hashBytes(HeaderConverter.createLogHeader(table).toByteArray())
                        .asLong());
    }
}
