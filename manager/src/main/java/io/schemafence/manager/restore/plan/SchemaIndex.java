package io.schemafence.manager.restore.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the elements of a schema by name. */
public final class SchemaIndex {
    private final Map<String, KeyspaceDefinition> keyspaces;
    private final Map<TableName, TableDefinition> tables;
    private final ListMultimap<TableName, TableDefinition> viewsByBase = ArrayListMultimap.create();

    public SchemaIndex(ClusterSchema schema) {
        keyspaces = Maps.uniqueIndex(schema.getKeyspacesList(), KeyspaceDefinition::getName);
        tables = Maps.uniqueIndex(schema.getTablesList(), TableName::of);
        schema.getTablesList().stream()
                .filter(TableDefinition::hasView)
                .forEach(view -> viewsByBase.put(
                        new TableName(view.getKeyspace(), view.getView().getBaseTableName()), view));
    }

    public Optional<KeyspaceDefinition> findKeyspace(String name) {
        return Optional.ofNullable(keyspaces.get(name));
    }

    /** Finds a table or a view. */
    public Optional<TableDefinition> findTable(TableName name) {
        return Optional.ofNullable(tables.get(name));
    }

    public List<TableDefinition> getViews(TableName baseTable) {
        return List.copyOf(viewsByBase.get(baseTable));
    }
}
