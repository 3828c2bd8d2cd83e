package io.schemafence.agent.backup;

import io.schemafence.agent.reuse.TableHeader;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.SchemaLayerReference;
import io.schemafence.protocol.format.SchemaReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableFinding;
import io.schemafence.protocol.id.TableId;
import io.schemafence.repository.schema.HeaderCheck;
import io.schemafence.repository.schema.SchemaStore;
import io.schemafence.store.ObjectStore;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** What consecutive header checks share while the stored schema keeps its base layer. Thread-safe. */
final class SchemaCache {
    private final SchemaLayerReference baseLayer;
    private final SchemaStore schemaStore;

    /** Headers are interned and the schema store caches definitions, so a pair that has passed is known by identity. */
    private volatile IdentityHashMap<TableHeader, TableDefinition> previouslyPassed = new IdentityHashMap<>();

    SchemaCache(ObjectStore store, SchemaLayerReference baseLayer) {
        this.baseLayer = baseLayer;
        this.schemaStore = new SchemaStore(store);
    }

    boolean hasBaseLayer(SchemaLayerReference layer) {
        return baseLayer.equals(layer);
    }

    ClusterSchema readSchema(SchemaReference reference) {
        return schemaStore.read(reference);
    }

    /** Returns each way in which {@code tables} fail to describe {@code headers}. */
    List<TableFinding> findMismatches(List<TableHeader> headers, Map<TableId, TableDefinition> tables) {
        List<TableFinding> findings = new ArrayList<>();
        IdentityHashMap<TableHeader, TableDefinition> passed = new IdentityHashMap<>(headers.size());
        for (TableHeader header : headers) {
            TableDefinition table = tables.get(header.tableId());
            List<String> details =
                    table == null ? List.of("the schema lacks a table that has files") : checkHeader(header, table);
            if (details.isEmpty()) {
                passed.put(header, table);
            }
            details.forEach(detail -> findings.add(TableFinding.newBuilder()
                    .setTableId(header.tableId().toBytes())
                    .setDetail(detail)
                    .build()));
        }
        previouslyPassed = passed;
        return findings;
    }

    @SuppressWarnings("ReferenceEquality")
    private List<String> checkHeader(TableHeader header, TableDefinition table) {
        return previouslyPassed.get(header) == table ? List.of() : HeaderCheck.findMismatches(header.header(), table);
    }
}
