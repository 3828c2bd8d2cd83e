package io.schemafence.manager.restore.schema;

import com.google.common.base.Splitter;
import io.schemafence.manager.restore.plan.SchemaIndex;
import io.schemafence.manager.restore.plan.TableName;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TablePlan;
import io.schemafence.protocol.id.TableId;
import io.schemafence.protocol.schema.Grants;
import io.schemafence.repository.cql.KeyspaceStatements;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares what saved grants refer to with the target's schema. */
public final class GrantTargets {
    /** What has the name of a grant's resource. */
    public enum State {
        ABSENT,
        /** A view that does not exist, of a table that the restore has created or fills. */
        PENDING_VIEW,
        /** What the restore has planned. */
        PRESENT,
        /** A table or view that a client has created. */
        OF_CLIENT,
        /** A table that another restore fills or has created, or a view that is planned for it. */
        OF_OTHER_RESTORE
    }

    private final Map<String, TablePlan> plansByResource = new HashMap<>();
    private final SchemaIndex current;

    public GrantTargets(List<TablePlan> tables, SchemaIndex current) {
        this.current = current;
        tables.forEach(table ->
                GrantClient.listResources(List.of(table)).forEach(resource -> plansByResource.put(resource, table)));
    }

    public State getState(Grants.Grant grant) {
        List<String> parts = Splitter.on('/').limit(3).splitToList(grant.getResource());
        TablePlan plan = plansByResource.get(grant.getResource());
        if (plan != null) {
            return getTableState(plan, current.findTable(new TableName(parts.get(1), parts.get(2))));
        }
        return current.findKeyspace(parts.get(1))
                        .filter(keyspace -> !grant.hasFunction() || hasFunction(keyspace, grant.getFunction()))
                        .isPresent()
                ? State.PRESENT
                : State.ABSENT;
    }

    /** Returns whether {@code keyspace} has a function or an aggregate with the signature of {@code expected}. */
    static boolean hasFunction(KeyspaceDefinition keyspace, FunctionDefinition expected) {
        return Stream.concat(
                        keyspace.getFunctionsList().stream()
                                .map(function -> renderSignature(function.getName(), function.getArgumentTypesList())),
                        keyspace.getAggregatesList().stream()
                                .map(aggregate ->
                                        renderSignature(aggregate.getName(), aggregate.getArgumentTypesList())))
                .anyMatch(renderSignature(expected.getName(), expected.getArgumentTypesList())::equals);
    }

    /** A resource's name and a function's definition can differ in which nested types are frozen. */
    private static String renderSignature(String name, List<DataType> argumentTypes) {
        return KeyspaceStatements.renderSignature(name, freezeTypes(argumentTypes));
    }

    private static List<DataType> freezeTypes(List<DataType> types) {
        return types.stream()
                .map(type -> type.toBuilder()
                        .setMultiCell(false)
                        .clearParameters()
                        .addAllParameters(freezeTypes(type.getParametersList()))
                        .build())
                .toList();
    }

    /** Classifies {@code named}, which has the name of the table of {@code plan} or of one of its views. */
    private State getTableState(TablePlan plan, Optional<TableDefinition> named) {
        TableName baseName = TableName.of(plan.getTarget());
        Optional<TableDefinition> base = current.findTable(baseName);
        if (base.filter(table -> table.getId().equals(plan.getTarget().getId())
                        || table.getId().equals(plan.getReplacedId()))
                .isPresent()) {
            return named.map(table ->
                            named.equals(base) || current.getViews(baseName).contains(table)
                                    ? State.PRESENT
                                    : State.OF_CLIENT)
                    .orElse(State.PENDING_VIEW);
        }
        if (base.filter(table -> !table.getFillingRestoreId().isEmpty()
                        || TableId.fromBytes(table.getId()).isDerived())
                .isPresent()) {
            return State.OF_OTHER_RESTORE;
        }
        return named.isPresent() ? State.OF_CLIENT : State.ABSENT;
    }
}
