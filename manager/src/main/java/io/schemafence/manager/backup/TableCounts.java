package io.schemafence.manager.backup;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.TableDefinition;
import java.util.Objects;
import java.util.stream.Stream;

/** Groups the tables of a schema by keys. A repeated query visits only the tables that have changed since. Thread-safe. */
final class TableCounts {
    private static final int MAX_QUERY_COUNT = 128;

    /** A pure function. Equal queries share a result, so implementations are records. */
    interface Query<K> {
        Stream<K> streamKeys(TableDefinition table);
    }

    private record Result<K>(IndexedSchema schema, ImmutableMultiset<K> counts) {}

    private final Cache<Query<?>, Result<?>> results =
            CacheBuilder.newBuilder().maximumSize(MAX_QUERY_COUNT).build();

    /** Returns how many tables of {@code schema} have each key, in no defined order. */
    @SuppressWarnings("unchecked") // Each result has the key type of its query.
    <K> ImmutableMultiset<K> countKeys(IndexedSchema schema, Query<K> query) {
        Result<K> last = Objects.requireNonNullElse(
                (Result<K>) results.getIfPresent(query), new Result<>(IndexedSchema.EMPTY, ImmutableMultiset.of()));
        SchemaLayer delta = schema.computeDelta(last.schema());
        ImmutableMultiset<K> counts = last.counts();
        if (delta.getSchema().getTablesCount() + delta.getRemovedTableIdsCount() > 0) {
            Multiset<K> updated = HashMultiset.create(counts);
            Stream<ByteString> changedIds =
                    delta.getSchema().getTablesList().stream().map(TableDefinition::getId);
            Stream.concat(changedIds, delta.getRemovedTableIdsList().stream())
                    .flatMap(id -> last.schema().findTable(id).stream())
                    .flatMap(query::streamKeys)
                    .forEach(updated::remove);
            delta.getSchema().getTablesList().stream()
                    .flatMap(query::streamKeys)
                    .forEach(updated::add);
            counts = ImmutableMultiset.copyOf(updated);
        }
        results.put(query, new Result<>(schema, counts));
        return counts;
    }
}
