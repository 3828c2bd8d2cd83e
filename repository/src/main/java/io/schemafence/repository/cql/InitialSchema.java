package io.schemafence.repository.cql;

import com.google.common.collect.Iterables;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.IndexDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.UserTypeDefinition;
import io.schemafence.protocol.selection.TableDependencies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The part of a keyspace that must exist before its types have all of their fields. Cassandra creates no key and no index
 * on a type that has a duration, but adds a duration to a type that is already used so.
 */
public final class InitialSchema {
    private static final Pattern INDEX_FUNCTION =
            Pattern.compile("^(?:keys|values|entries|full)\\((.*)\\)$", Pattern.DOTALL);

    private InitialSchema() {}

    /** Returns whether {@code table} belongs to the initial schema. */
    public static boolean includesTable(TableDefinition table, List<TableDefinition> views) {
        return hasRejectedType(table) || views.stream().anyMatch(InitialSchema::hasRejectedType);
    }

    /** Returns the initial form of an included table. Masks and vectors would not get the fields that are added later. */
    public static TableDefinition reduceTable(TableDefinition table) {
        return table.toBuilder()
                .clearTriggers()
                .clearIndexes()
                .addAllIndexes(table.getIndexesList().stream()
                        .filter(index -> table.getColumnsList().stream()
                                .anyMatch(column -> isTarget(index, column) && hasDuration(column.getType())))
                        .toList())
                .clearColumns()
                .addAllColumns(table.getColumnsList().stream()
                        .filter(column ->
                                isKeyOrIndexed(table, column) || !hasUserTypeInVector(column.getType(), false))
                        .map(column -> column.toBuilder().clearMask().build())
                        .toList())
                .build();
    }

    /** Returns those of an included table's {@code views} that belong to the initial schema. */
    public static List<TableDefinition> selectViews(TableDefinition table, List<TableDefinition> views) {
        List<TableDefinition> earlyViews = TableStatements.selectEarlyViews(table, views);
        return views.stream()
                .filter(view -> hasRejectedType(view) || earlyViews.contains(view))
                .toList();
    }

    /** Returns the keyspace for {@code definitions}, which are the results of {@link #reduceTable} and {@link #selectViews}. */
    public static KeyspaceDefinition reduceKeyspace(KeyspaceDefinition keyspace, List<TableDefinition> definitions) {
        Map<String, Integer> fieldCounts = new HashMap<>();
        definitions.stream()
                .flatMap(InitialSchema::streamRejectedTypes)
                .forEach(type -> collectFieldCounts(type, fieldCounts));
        KeyspaceDefinition.Builder result = TableDependencies.retainUsed(keyspace, definitions).toBuilder();
        for (UserTypeDefinition.Builder type : result.getTypesBuilderList()) {
            if (fieldCounts.containsKey(type.getType().getName())) {
                // ALTER TYPE ADD removes them.
                type.clearAnnotations().clearFieldAnnotations();
            }
            type.setType(limitFields(type.getType(), fieldCounts));
        }
        return result.build();
    }

    /** Returns whether a key or an indexed column of {@code table} has a duration. */
    public static boolean hasRejectedType(TableDefinition table) {
        return streamRejectedTypes(table).findAny().isPresent();
    }

    private static Stream<DataType> streamRejectedTypes(TableDefinition table) {
        return table.getColumnsList().stream()
                .filter(column -> hasDuration(column.getType()) && isKeyOrIndexed(table, column))
                .map(ColumnDefinition::getType);
    }

    private static boolean isKeyOrIndexed(TableDefinition table, ColumnDefinition column) {
        return TableStatements.isKey(column)
                || table.getIndexesList().stream().anyMatch(index -> isTarget(index, column));
    }

    private static boolean isTarget(IndexDefinition index, ColumnDefinition column) {
        String target =
                INDEX_FUNCTION.matcher(index.getOptionsOrDefault("target", "")).replaceFirst("$1");
        return column.getName()
                .equals(
                        target.startsWith("\"")
                                ? target.substring(1, target.length() - 1).replace("\"\"", "\"")
                                : target);
    }

    private static boolean hasUserTypeInVector(DataType type, boolean isInVector) {
        return (isInVector && type.getKind() == DataType.Kind.USER)
                || type.getParametersList().stream()
                        .anyMatch(parameter ->
                                hasUserTypeInVector(parameter, isInVector || type.getKind() == DataType.Kind.VECTOR));
    }

    private static boolean hasDuration(DataType type) {
        return isDuration(type) || getCheckedParameters(type).stream().anyMatch(InitialSchema::hasDuration);
    }

    /** Returns whether {@code type} has a duration even if each user type in it has only its first field. */
    private static boolean requiresDuration(DataType type) {
        return isDuration(type)
                || getCheckedParameters(type).stream()
                        .limit(type.getKind() == DataType.Kind.USER ? 1 : Long.MAX_VALUE)
                        .anyMatch(InitialSchema::requiresDuration);
    }

    private static boolean isDuration(DataType type) {
        return type.getKind() == DataType.Kind.NATIVE && type.getName().equals("duration");
    }

    /** Returns the parameters in which Cassandra looks for a duration. */
    private static List<DataType> getCheckedParameters(DataType type) {
        return switch (type.getKind()) {
            case LIST, TUPLE, USER -> type.getParametersList();
            case MAP -> List.of(type.getParameters(1));
            default -> List.of();
        };
    }

    /** Adds, by name, the number of fields before the first duration of each user type in {@code type} that has one. */
    private static void collectFieldCounts(DataType type, Map<String, Integer> fieldCounts) {
        List<DataType> parameters = getCheckedParameters(type);
        for (int index = 0; index < parameters.size(); index++) {
            if (type.getKind() == DataType.Kind.USER && index > 0 && requiresDuration(parameters.get(index))) {
                fieldCounts.put(type.getName(), index);
                return;
            }
            collectFieldCounts(parameters.get(index), fieldCounts);
        }
    }

    private static DataType limitFields(DataType type, Map<String, Integer> fieldCounts) {
        int count = type.getKind() == DataType.Kind.USER
                ? fieldCounts.getOrDefault(type.getName(), Integer.MAX_VALUE)
                : Integer.MAX_VALUE;
        return type.toBuilder()
                .clearFieldNames()
                .addAllFieldNames(Iterables.limit(type.getFieldNamesList(), count))
                .clearParameters()
                .addAllParameters(type.getParametersList().stream()
                        .limit(count)
                        .map(parameter -> limitFields(parameter, fieldCounts))
                        .toList())
                .build();
    }
}
