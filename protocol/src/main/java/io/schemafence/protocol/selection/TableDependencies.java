package io.schemafence.protocol.selection;

import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Finds the types and functions without which tables cannot be created. */
public final class TableDependencies {
    private TableDependencies() {}

    /** Returns {@code keyspace} with only the types and masking functions that {@code tables} use. */
    public static KeyspaceDefinition retainUsed(KeyspaceDefinition keyspace, Collection<TableDefinition> tables) {
        Set<String> typeNames = new HashSet<>();
        Set<String> functionNames = new HashSet<>();
        for (TableDefinition table : tables) {
            for (ColumnDefinition column : table.getColumnsList()) {
                collectTypeNames(column.getType(), typeNames);
                if (column.getMask().getUserDefined()) {
                    functionNames.add(column.getMask().getFunctionName());
                }
            }
        }
        KeyspaceDefinition.Builder result =
                keyspace.toBuilder().clearTypes().clearFunctions().clearAggregates();
        for (FunctionDefinition function : keyspace.getFunctionsList()) {
            if (functionNames.contains(function.getName())) {
                result.addFunctions(function);
                function.getArgumentTypesList().forEach(type -> collectTypeNames(type, typeNames));
                collectTypeNames(function.getReturnType(), typeNames);
            }
        }
        keyspace.getTypesList().stream()
                .filter(type -> typeNames.contains(type.getType().getName()))
                .forEach(result::addTypes);
        return result.build();
    }

    private static void collectTypeNames(DataType type, Set<String> typeNames) {
        if (type.getKind() == DataType.Kind.USER) {
            typeNames.add(type.getName());
        }
        type.getParametersList().forEach(parameter -> collectTypeNames(parameter, typeNames));
    }
}
