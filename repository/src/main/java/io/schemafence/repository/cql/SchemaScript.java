package io.schemafence.repository.cql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Renders a schema as a script for people and for cqlsh. */
public final class SchemaScript {
    private SchemaScript() {}

    /** Omits system keyspaces, which every cluster has, and table IDs, which collide between clusters. */
    public static String render(ClusterSchema schema) {
        Map<String, List<TableDefinition>> tablesByKeyspace = schema.getTablesList().stream()
                .sorted(Comparator.comparing(TableDefinition::hasView))
                .collect(groupingBy(TableDefinition::getKeyspace));
        List<String> statements = new ArrayList<>();
        for (KeyspaceDefinition keyspace : schema.getKeyspacesList()) {
            if (SystemKeyspaces.contains(keyspace.getName())) {
                continue;
            }
            statements.addAll(KeyspaceStatements.renderCreation(keyspace));
            statements.addAll(KeyspaceStatements.renderMembers(keyspace));
            for (TableDefinition table : tablesByKeyspace.getOrDefault(keyspace.getName(), List.of())) {
                statements.addAll(TableStatements.renderCreation(
                        table.toBuilder().clearId().build()));
                statements.addAll(TableStatements.renderIndexesAndTriggers(table));
            }
        }
        return statements.stream().map(statement -> statement + ";\n").collect(joining("\n"));
    }
}
