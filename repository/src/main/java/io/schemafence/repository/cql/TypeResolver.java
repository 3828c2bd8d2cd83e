package io.schemafence.repository.cql;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.AggregateDefinition;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.DroppedColumnDefinition;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.MaskDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.UserTypeDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes every user type in one keyspace's definitions a type of that keyspace. Cassandra neither updates a user type
 * inside a vector when it is altered, nor prevents its drop, so the vector keeps a definition that no statement can name.
 */
public final class TypeResolver {
    private final KeyspaceDefinition keyspace;
    private final Map<String, DataType> savedTypes = new HashMap<>();
    private final Map<String, DataType> resolvedTypes = new LinkedHashMap<>();
    private final Set<String> resolvingNames = new HashSet<>();

    public TypeResolver(KeyspaceDefinition keyspace) {
        this(keyspace, KeyspaceDefinition.getDefaultInstance());
    }

    /** Creates a resolver that leaves unchanged the types of which {@code existing} has an equal one. */
    public TypeResolver(KeyspaceDefinition keyspace, KeyspaceDefinition existing) {
        this.keyspace = keyspace;
        keyspace.getTypesList().forEach(type -> savedTypes.put(type.getType().getName(), type.getType()));
        existing.getTypesList().stream()
                .map(UserTypeDefinition::getType)
                .filter(type -> type.equals(savedTypes.get(type.getName())))
                .forEach(type -> resolvedTypes.put(type.getName(), type));
    }

    /** Returns the table or view with the types that its creation gives it. */
    public TableDefinition resolveTable(TableDefinition table) {
        TableDefinition.Builder result = table.toBuilder();
        for (ColumnDefinition.Builder column : result.getColumnsBuilderList()) {
            if (column.hasMask()) {
                resolveMask(column.getMaskBuilder(), column.getType());
            }
            column.setType(resolveType(column.getType(), false));
        }
        for (DroppedColumnDefinition.Builder dropped : result.getDroppedColumnsBuilderList()) {
            // A column can be added again only with the type that its drop record has.
            boolean isAddedAgain = table.getColumnsList().stream()
                    .anyMatch(column -> column.getName().equals(dropped.getName()));
            dropped.setType(resolveType(dropped.getType(), !isAddedAgain));
        }
        return result.build();
    }

    /** Returns the keyspace, with the dropped types that it and the tables which were resolved so far need. */
    public KeyspaceDefinition resolveKeyspace() {
        KeyspaceDefinition.Builder result = keyspace.toBuilder();
        result.getTypesBuilderList().forEach(type -> type.setType(resolveType(type.getType(), false)));
        for (FunctionDefinition.Builder function : result.getFunctionsBuilderList()) {
            List<DataType> arguments = resolveTypes(function.getArgumentTypesList(), false);
            function.clearArgumentTypes()
                    .addAllArgumentTypes(arguments)
                    .setReturnType(resolveType(function.getReturnType(), false));
        }
        for (AggregateDefinition.Builder aggregate : result.getAggregatesBuilderList()) {
            List<DataType> arguments = resolveTypes(aggregate.getArgumentTypesList(), false);
            aggregate
                    .clearArgumentTypes()
                    .addAllArgumentTypes(arguments)
                    .setStateType(resolveType(aggregate.getStateType(), false));
        }
        Maps.filterKeys(resolvedTypes, name -> !savedTypes.containsKey(name))
                .values()
                .forEach(type -> result.addTypesBuilder().setType(type));
        return result.build();
    }

    private void resolveMask(MaskDefinition.Builder mask, DataType columnType) {
        for (int index = 0; index < mask.getArgumentsCount(); index++) {
            List<DataType> types =
                    mask.getUserDefined() ? findArgumentTypes(mask.build(), columnType, index) : List.of(columnType);
            if (types.size() == 1 && hasUserType(types.get(0))) {
                mask.setArguments(
                        index,
                        PositionalLiteral.convertLiteral(mask.getArguments(index), resolveType(types.get(0), false)));
            }
        }
    }

    /** Returns the types that the overloads of a masking function have for the mask's argument at {@code index}. */
    private List<DataType> findArgumentTypes(MaskDefinition mask, DataType columnType, int index) {
        return keyspace.getFunctionsList().stream()
                .filter(function -> function.getName().equals(mask.getFunctionName())
                        && function.getArgumentTypesCount() == mask.getArgumentsCount() + 1
                        && CqlTypes.renderUnfrozen(function.getArgumentTypes(0))
                                .equals(CqlTypes.renderUnfrozen(columnType)))
                .map(function -> function.getArgumentTypes(index + 1))
                .distinct()
                .toList();
    }

    private static boolean hasUserType(DataType type) {
        return type.getKind() == DataType.Kind.USER
                || type.getParametersList().stream().anyMatch(TypeResolver::hasUserType);
    }

    private List<DataType> resolveTypes(List<DataType> types, boolean allowsTuple) {
        return types.stream().map(type -> resolveType(type, allowsTuple)).toList();
    }

    private DataType resolveType(DataType type, boolean allowsTuple) {
        if (type.getKind() != DataType.Kind.USER) {
            return type.getParametersCount() == 0
                    ? type
                    : resolveParameters(type, allowsTuple).build();
        }
        DataType unfrozen = type.toBuilder().setMultiCell(true).clearReversed().build();
        for (String name = type.getName(); ; name += "_dropped") {
            DataType namesake = savedTypes.getOrDefault(name, resolvedTypes.get(name));
            boolean isCompatible = namesake != null && TypeCompatibility.describesKey(namesake, unfrozen);
            if (!isCompatible && allowsTuple) {
                return resolveParameters(type, true)
                        .setKind(DataType.Kind.TUPLE)
                        .clearName()
                        .clearFieldNames()
                        .clearMultiCell()
                        .build();
            }
            // A type can have a vector of its own earlier definition.
            if ((isCompatible || namesake == null) && !resolvingNames.contains(name)) {
                return defineType(name, namesake == null ? unfrozen : namesake).toBuilder()
                        .setMultiCell(type.getMultiCell())
                        .setReversed(type.getReversed())
                        .build();
            }
        }
    }

    private DataType defineType(String name, DataType definition) {
        DataType resolved = resolvedTypes.get(name);
        if (resolved == null) {
            resolvingNames.add(name);
            resolved = resolveParameters(definition, false).setName(name).build();
            resolvingNames.remove(name);
            resolvedTypes.put(name, resolved);
        }
        return resolved;
    }

    private DataType.Builder resolveParameters(DataType type, boolean allowsTuple) {
        return type.toBuilder().clearParameters().addAllParameters(resolveTypes(type.getParametersList(), allowsTuple));
    }
}
