package io.schemafence.manager.restore.schema;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.RestorePlan;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.schema.Grants;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which saved grants a restore writes, and under which names: those on the keyspaces, tables and views that it
 * creates. What exists on the target keeps the grants that it has.
 */
public final class GrantMapping {
    private final Map<String, String> tableResources = new HashMap<>();
    private final Map<String, String> createdKeyspaces = new HashMap<>();
    private final Set<String> sourceKeyspaces = new TreeSet<>();

    /**
     * Creates the mapping for {@code plan}, with the request's {@code renames}, into a target with the schema {@code current}.
     *
     * @param wasReplacedBefore whether the unfinished restore that marked a table had replaced it, and so kept its grants
     */
    public GrantMapping(
            RestorePlan plan,
            Map<String, String> renames,
            SchemaIndex current,
            Predicate<TablePlan> wasReplacedBefore) {
        for (TablePlan table : plan.getTablesList()) {
            // A table that an unfinished restore has created may never have got its grants.
            if (table.getAction() == TablePlan.Action.CREATE
                    || (!table.getPreviousRestoreId().isEmpty() && !wasReplacedBefore.test(table))) {
                addTable(
                        new TableName(table.getSourceKeyspace(), table.getSourceName()),
                        TableName.of(table.getTarget()));
                table.getViewsList().stream()
                        .map(TableName::of)
                        .forEach(view -> addTable(
                                new TableName(
                                        table.getSourceKeyspace(),
                                        findSources(renames, view.toString())
                                                .map(name -> name.substring(name.indexOf('.') + 1))
                                                .findFirst()
                                                .orElse(view.table())),
                                view));
            }
        }
        plan.getKeyspacesList().stream()
                .map(KeyspaceDefinition::getName)
                .filter(name -> current.findKeyspace(name).isEmpty())
                .forEach(name -> {
                    List<String> sources = findSources(renames, name).toList();
                    // A grant on one of several merged keyspaces would also cover the tables of the others.
                    Set<String> tableSources = plan.getTablesList().stream()
                            .filter(table -> table.getTarget().getKeyspace().equals(name))
                            .map(TablePlan::getSourceKeyspace)
                            .collect(toSet());
                    String source = sources.isEmpty() ? name : sources.get(0);
                    if (sources.size() <= 1 && Set.of(source).containsAll(tableSources)) {
                        createdKeyspaces.put(source, name);
                        sourceKeyspaces.add(source);
                    }
                });
    }

    /** Returns the backup's keyspaces whose grants may be needed. */
    public List<String> getSourceKeyspaces() {
        return List.copyOf(sourceKeyspaces);
    }

    public Grants mapGrants(Grants saved) {
        Grants.Builder mapped = Grants.newBuilder();
        saved.getGrantsList()
                .forEach(grant -> mapResource(grant.getResource())
                        .ifPresent(
                                resource -> mapped.addGrants(grant.toBuilder().setResource(resource))));
        return mapped.build();
    }

    /** A resource is {@code data} or {@code functions}, a keyspace, and perhaps a table, {@code *} or a function's signature. */
    private Optional<String> mapResource(String resource) {
        List<String> parts = Splitter.on('/').limit(3).splitToList(resource);
        if (parts.get(0).equals("data") && parts.size() == 3 && !parts.get(2).equals("*")) {
            return Optional.ofNullable(tableResources.get(resource));
        }
        return Optional.ofNullable(createdKeyspaces.get(parts.get(1)))
                .map(keyspace -> parts.get(0) + "/" + keyspace
                        + (parts.size() == 2
                                ? ""
                                : "/"
                                        + parts.get(2)
                                                .replace(
                                                        "UserType(" + parts.get(1) + ",",
                                                        "UserType(" + keyspace + ",")));
    }

    private void addTable(TableName source, TableName target) {
        sourceKeyspaces.add(source.keyspace());
        tableResources.put(GrantClient.formatResource(source), GrantClient.formatResource(target));
    }

    private static Stream<String> findSources(Map<String, String> renames, String target) {
        return Maps.filterValues(renames, target::equals).keySet().stream();
    }
}
