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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which saved grants a restore writes, and under which names: those on the keyspaces, tables, views and functions that it
 * creates. What exists on the target keeps the grants that it has.
 */
public final class GrantMapping {
    private final Map<String, String> tableResources = new HashMap<>();
    private final Map<String, KeyspaceDefinition> keyspacesBySource = new HashMap<>();
    private final Set<String> unfinishedResources = new HashSet<>();
    private final SchemaIndex current;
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
        this.current = current;
        for (TablePlan table : plan.getTablesList()) {
            boolean isUnfinished = !table.getPreviousRestoreId().isEmpty();
            // A table that an unfinished restore has created lacks the grants of roles that did not exist yet.
            boolean isCreated =
                    table.getAction() == TablePlan.Action.CREATE || (isUnfinished && !wasReplacedBefore.test(table));
            if (isUnfinished) {
                unfinishedResources.addAll(GrantClient.listResources(List.of(table)));
            }
            if (isCreated) {
                addTable(
                        new TableName(table.getSourceKeyspace(), table.getSourceName()),
                        TableName.of(table.getTarget()));
            }
            table.getViewsList().stream()
                    .map(TableName::of)
                    .filter(view -> isCreated || current.findTable(view).isEmpty())
                    .forEach(view -> addTable(
                            new TableName(
                                    table.getSourceKeyspace(),
                                    findSources(renames, view.toString())
                                            .map(name -> name.substring(name.indexOf('.') + 1))
                                            .findFirst()
                                            .orElse(view.table())),
                            view));
        }
        plan.getKeyspacesList().forEach(keyspace -> addKeyspace(keyspace, plan, renames));
    }

    private void addKeyspace(KeyspaceDefinition keyspace, RestorePlan plan, Map<String, String> renames) {
        String name = keyspace.getName();
        if (current.findKeyspace(name).isPresent()
                && keyspace.getFunctionsCount() + keyspace.getAggregatesCount() == 0) {
            return;
        }
        List<String> sources = findSources(renames, name).toList();
        // A grant on one of several merged keyspaces would also cover the tables of the others.
        Set<String> tableSources = plan.getTablesList().stream()
                .filter(table -> table.getTarget().getKeyspace().equals(name))
                .map(TablePlan::getSourceKeyspace)
                .collect(toSet());
        String source = sources.isEmpty() ? name : sources.get(0);
        if (sources.size() <= 1 && Set.of(source).containsAll(tableSources)) {
            keyspacesBySource.put(source, keyspace);
            sourceKeyspaces.add(source);
        }
    }

    /** Returns the backup's keyspaces whose grants may be needed. */
    public List<String> getSourceKeyspaces() {
        return List.copyOf(sourceKeyspaces);
    }

    /** Returns those of {@code saved} that the restore writes, still under their saved names. */
    public List<Grants.Grant> selectGrants(Grants saved) {
        return saved.getGrantsList().stream()
                .filter(grant -> mapResource(grant).isPresent())
                .toList();
    }

    public Grants mapGrants(Grants saved) {
        Grants.Builder mapped = Grants.newBuilder();
        saved.getGrantsList()
                .forEach(grant -> mapResource(grant)
                        .ifPresent(resource -> mapped.addGrants(grant.toBuilder()
                                .setResource(resource)
                                .setUnlessRevoked(unfinishedResources.contains(resource)
                                        || resource.equals(grant.getResource())))));
        return mapped.build();
    }

    /** A resource is {@code data} or {@code functions}, a keyspace, and perhaps a table, {@code *} or a function's signature. */
    private Optional<String> mapResource(Grants.Grant grant) {
        String resource = grant.getResource();
        List<String> parts = Splitter.on('/').limit(3).splitToList(resource);
        if (parts.get(0).equals("data") && parts.size() == 3 && !parts.get(2).equals("*")) {
            return Optional.ofNullable(tableResources.get(resource));
        }
        return Optional.ofNullable(keyspacesBySource.get(parts.get(1)))
                .filter(planned -> createsResource(planned, grant))
                .map(KeyspaceDefinition::getName)
                .map(keyspace -> parts.get(0) + "/" + keyspace
                        + (parts.size() == 2
                                ? ""
                                : "/"
                                        + parts.get(2)
                                                .replace(
                                                        "UserType(" + parts.get(1) + ",",
                                                        "UserType(" + keyspace + ",")));
    }

    private boolean createsResource(KeyspaceDefinition planned, Grants.Grant grant) {
        Optional<KeyspaceDefinition> existing = current.findKeyspace(planned.getName());
        return grant.hasFunction()
                ? GrantTargets.hasFunction(planned, grant.getFunction())
                        && existing.filter(keyspace -> GrantTargets.hasFunction(keyspace, grant.getFunction()))
                                .isEmpty()
                : existing.isEmpty();
    }

    private void addTable(TableName source, TableName target) {
        sourceKeyspaces.add(source.keyspace());
        tableResources.put(GrantClient.formatResource(source), GrantClient.formatResource(target));
    }

    private static Stream<String> findSources(Map<String, String> renames, String target) {
        return Maps.filterValues(renames, target::equals).keySet().stream();
    }
}
