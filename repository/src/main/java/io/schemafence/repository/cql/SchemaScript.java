package io.schemafence.repository.cql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Renders a schema as a script for people and for cqlsh. */
public final class SchemaScript {
    private SchemaScript() {}

    /** Omits system keyspaces, which every cluster has, and table IDs, which collide between clusters. */
    public static String render(ClusterSchema schema) {
        Map<String, List<TableDefinition>> tablesByKeyspace = schema.getTablesList().stream()
                .map(table -> table.toBuilder().clearId().build())
                .collect(groupingBy(TableDefinition::getKeyspace));
        return schema.getKeyspacesList().parallelStream()
                .filter(keyspace -> !SystemKeyspaces.contains(keyspace.getName()))
                .flatMap(keyspace ->
                        renderKeyspace(keyspace, tablesByKeyspace.getOrDefault(keyspace.getName(), List.of())).stream())
                .map(statement -> statement + ";\n")
                .collect(joining("\n"));
    }

    private static List<String> renderKeyspace(KeyspaceDefinition keyspace, List<TableDefinition> tables) {
        List<String> statements = new ArrayList<>(KeyspaceStatements.renderCreation(keyspace));
        statements.addAll(KeyspaceStatements.renderMembers(keyspace));
        Map<String, List<TableDefinition>> viewsByBase = tables.stream()
                .filter(TableDefinition::hasView)
                .collect(groupingBy(view -> view.getView().getBaseTableName()));
        tables.stream().filter(table -> !table.hasView()).forEach(table -> {
            List<TableDefinition> views = viewsByBase.getOrDefault(table.getName(), List.of());
            statements.addAll(TableStatements.renderCreation(table, views));
            statements.addAll(TableStatements.renderDependents(table, views));
        });
        return statements;
    }
}
