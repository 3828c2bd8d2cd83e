package io.schemafence.repository.cql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collector;
import java.util.stream.Stream;

/** Renders a schema as a script for people and for cqlsh. */
public final class SchemaScript {
    private static final Collector<String, ?, String> SCRIPT_COLLECTOR =
            mapping(statement -> statement + ";\n", joining("\n"));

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
                .collect(SCRIPT_COLLECTOR);
    }

    /** Returns a script that drops {@code views} and creates them again, so that Cassandra builds them from their tables. */
    public static String renderViewRebuild(List<TableDefinition> views) {
        return views.stream()
                .map(view -> view.toBuilder().clearId().build())
                .flatMap(view -> Stream.of(TableStatements.renderDrop(view), CreateStatement.renderView(view)))
                .collect(SCRIPT_COLLECTOR);
    }

    /** Returns the statements that create a keyspace with its tables and views, in the order of a restore. */
    public static List<String> renderKeyspace(KeyspaceDefinition savedKeyspace, List<TableDefinition> savedTables) {
        TypeResolver resolver = new TypeResolver(savedKeyspace);
        List<TableDefinition> tables =
                savedTables.stream().map(resolver::resolveTable).toList();
        KeyspaceDefinition keyspace = resolver.resolveKeyspace();
        List<String> statements = new ArrayList<>(KeyspaceStatements.renderCreation(keyspace));

        Map<String, List<TableDefinition>> viewsByBase = tables.stream()
                .filter(TableDefinition::hasView)
                .collect(groupingBy(view -> view.getView().getBaseTableName()));
        List<TableDefinition> initialDefinitions = new ArrayList<>();
        List<String> initialStatements = new ArrayList<>();
        List<String> finalStatements = new ArrayList<>();
        tables.stream().filter(table -> !table.hasView()).forEach(table -> {
            List<TableDefinition> views = viewsByBase.getOrDefault(table.getName(), List.of());
            if (!InitialSchema.includesTable(table, views)) {
                finalStatements.addAll(renderTable(table, views));
                return;
            }
            TableDefinition initial = InitialSchema.reduceTable(table);
            List<TableDefinition> initialViews = InitialSchema.selectViews(table, views);
            initialDefinitions.add(initial);
            initialDefinitions.addAll(initialViews);
            initialStatements.addAll(renderTable(initial, initialViews));
            finalStatements.addAll(TableStatements.renderCompletion(initial, initialViews, table, views));
        });
        KeyspaceDefinition initialKeyspace = InitialSchema.reduceKeyspace(keyspace, initialDefinitions);
        statements.addAll(KeyspaceStatements.renderMembers(initialKeyspace));
        statements.addAll(initialStatements);
        statements.addAll(KeyspaceStatements.renderMembers(keyspace, initialKeyspace));
        statements.addAll(finalStatements);
        return statements;
    }

    private static List<String> renderTable(TableDefinition table, List<TableDefinition> views) {
        return Stream.concat(
                        TableStatements.renderCreation(table, views).stream(),
                        TableStatements.renderDependents(table, views).stream())
                .toList();
    }
}
