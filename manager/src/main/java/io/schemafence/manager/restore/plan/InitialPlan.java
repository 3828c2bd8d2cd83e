package io.schemafence.manager.restore.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.format.UserTypeDefinition;
import io.schemafence.repository.cql.InitialSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The {@link InitialSchema} of a restore, which is created before the types are completed. Most restores have none. */
public record InitialPlan(List<KeyspaceDefinition> keyspaces, List<TablePlan> tables) {
    public static InitialPlan derivePlan(RestorePlan plan) {
        List<TablePlan> tables =
                TablePlans.filterByAction(plan, TablePlan.Action.CREATE, TablePlan.Action.REPLACE).stream()
                        .filter(table -> InitialSchema.includesTable(table.getTarget(), table.getViewsList()))
                        .map(table -> table.toBuilder()
                                .setTarget(InitialSchema.reduceTable(table.getTarget()))
                                .clearViews()
                                .addAllViews(InitialSchema.selectViews(table.getTarget(), table.getViewsList()))
                                .build())
                        .toList();
        ListMultimap<String, TableDefinition> definitions = ArrayListMultimap.create();
        for (TablePlan table : tables) {
            definitions.put(table.getTarget().getKeyspace(), table.getTarget());
            definitions.putAll(table.getTarget().getKeyspace(), table.getViewsList());
        }
        return new InitialPlan(
                plan.getKeyspacesList().stream()
                        .filter(keyspace -> definitions.containsKey(keyspace.getName()))
                        .map(keyspace -> InitialSchema.reduceKeyspace(keyspace, definitions.get(keyspace.getName())))
                        .toList(),
                tables);
    }

    public Optional<KeyspaceDefinition> findKeyspace(String name) {
        return keyspaces.stream()
                .filter(keyspace -> keyspace.getName().equals(name))
                .findFirst();
    }

    /** Returns the initial form of {@code table}, if it has one. */
    public Optional<TablePlan> findTable(TablePlan table) {
        return tables.stream()
                .filter(initial ->
                        initial.getTarget().getId().equals(table.getTarget().getId()))
                .findFirst();
    }

    /** Cassandra cannot remove a field, so a type that already has its duration prevents the initial schema. */
    void checkTypes(RestorePlan plan, SchemaIndex target, Findings findings) {
        for (KeyspaceDefinition planned : plan.getKeyspacesList()) {
            Map<String, Integer> plannedCounts = countFields(Optional.of(planned));
            Map<String, Integer> existingCounts = countFields(target.findKeyspace(planned.getName()));
            countFields(findKeyspace(planned.getName())).forEach((name, initialCount) -> {
                if (initialCount
                        < Math.min(plannedCounts.getOrDefault(name, 0), existingCounts.getOrDefault(name, 0))) {
                    findings.addProblem("Type " + planned.getName() + "." + name
                            + " has a duration, so Cassandra cannot create the keys or indexes"
                            + " that use it; restore into another keyspace with --rename, or into the truncated table");
                }
            });
        }
    }

    private static Map<String, Integer> countFields(Optional<KeyspaceDefinition> keyspace) {
        return keyspace.stream()
                .flatMap(definition -> definition.getTypesList().stream())
                .map(UserTypeDefinition::getType)
                .collect(Collectors.toMap(DataType::getName, DataType::getFieldNamesCount));
    }
}
