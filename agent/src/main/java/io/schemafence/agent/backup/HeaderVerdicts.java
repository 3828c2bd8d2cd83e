package io.schemafence.agent.backup;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.protocol.format.IndexedSchema;
import io.schemafence.protocol.format.SchemaLayer;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.repository.schema.HeaderCheck;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Checks headers against a schema, and repeats a check only if the header or its table's definition is new. Thread-safe. */
final class HeaderVerdicts {
    private record GroupVerdict(
            ListMultimap<ByteString, TableHeader> headersByTableId,
            IndexedSchema schema,
            List<TableHeader> undescribedHeaders) {}

    /** Both compare their keys by identity. Headers are interned, and schemas share their unchanged definitions. */
    private final Map<List<TableHeader>, GroupVerdict> verdictsByGroup =
            new MapMaker().weakKeys().makeMap();

    private final Map<TableHeader, TableDefinition> describingTables =
            new MapMaker().weakKeys().makeMap();

    /**
     * Returns the distinct headers whose table {@code schema} lacks, or has with a definition that does not describe them.
     *
     * @param groups immutable lists; one that an earlier call has seen costs only the tables that have changed since
     */
    synchronized Set<TableHeader> findUndescribedHeaders(List<List<TableHeader>> groups, IndexedSchema schema) {
        IdentityHashMap<IndexedSchema, List<ByteString>> changedIdsByBase = new IdentityHashMap<>();
        Set<TableHeader> result = new LinkedHashSet<>();
        for (List<TableHeader> group : groups) {
            GroupVerdict last = verdictsByGroup.get(group);
            ListMultimap<ByteString, TableHeader> headers = last != null
                    ? last.headersByTableId()
                    : Multimaps.index(group, header -> header.tableId().toBytes());
            Stream<TableHeader> candidates = last == null
                    ? group.stream()
                    : Stream.concat(
                            last.undescribedHeaders().stream(),
                            changedIdsByBase
                                    .computeIfAbsent(last.schema(), base -> listChangedIds(base, schema))
                                    .stream()
                                    .flatMap(id -> headers.get(id).stream()));
            List<TableHeader> undescribed = candidates
                    .filter(header -> !isDescribed(header, schema))
                    .distinct()
                    .toList();
            verdictsByGroup.put(group, new GroupVerdict(headers, schema, undescribed));
            result.addAll(undescribed);
        }
        return result;
    }

    private static List<ByteString> listChangedIds(IndexedSchema base, IndexedSchema schema) {
        SchemaLayer delta = schema.computeDelta(base);
        List<ByteString> ids = new ArrayList<>(delta.getRemovedTableIdsList());
        delta.getSchema().getTablesList().forEach(table -> ids.add(table.getId()));
        return ids;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isDescribed(TableHeader header, IndexedSchema schema) {
        Optional<TableDefinition> table = schema.findTable(header.tableId().toBytes());
        if (table.isEmpty()) {
            return false;
        }
        if (describingTables.get(header) != table.get()) {
            if (!HeaderCheck.findMismatches(header.header(), table.get()).isEmpty()) {
                return false;
            }
            describingTables.put(header, table.get());
        }
        return true;
    }
}
