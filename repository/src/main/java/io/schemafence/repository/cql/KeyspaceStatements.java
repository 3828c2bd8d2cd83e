package io.schemafence.repository.cql;

import static io.schemafence.repository.cql.CqlText.qualifyName;
import static io.schemafence.repository.cql.CqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.format.AggregateDefinition;
import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.UserTypeDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Generates the idempotent statements that create a keyspace and its types, functions and aggregates. */
public final class KeyspaceStatements {
    private static final Annotations NONE = Annotations.getDefaultInstance();

    private KeyspaceStatements() {}

    /** Creates the keyspace alone. */
    public static List<String> renderCreation(KeyspaceDefinition keyspace) {
        String name = quoteIdentifier(keyspace.getName());
        StringBuilder create = new StringBuilder("CREATE KEYSPACE IF NOT EXISTS " + name + " WITH replication = ")
                .append(CqlText.renderMap(keyspace.getReplicationMap()));
        List<String> statements = new ArrayList<>();
        new TreeMap<>(keyspace.getOptionsMap()).forEach((option, value) -> {
            // Cassandra cannot parse its own rendering of a CREATE KEYSPACE whose fast_path is a map.
            if (value.startsWith("{")) {
                statements.add("ALTER KEYSPACE " + name + " WITH " + option + " = " + value);
            } else {
                create.append(" AND " + option + " = " + value);
            }
        });
        statements.add(0, create.toString());
        statements.addAll(CqlText.renderAnnotations("KEYSPACE " + name, NONE, keyspace.getAnnotations()));
        return statements;
    }

    /** Creates the types, functions and aggregates, each after those that it uses. */
    public static List<String> renderMembers(KeyspaceDefinition keyspace) {
        return renderMembers(keyspace, KeyspaceDefinition.getDefaultInstance());
    }

    /** Creates the members, and adds the missing fields to the types of which {@code present} has the first ones. */
    public static List<String> renderMembers(KeyspaceDefinition keyspace, KeyspaceDefinition present) {
        Map<String, Integer> fieldCounts = new HashMap<>();
        present.getTypesList()
                .forEach(type ->
                        fieldCounts.put(type.getType().getName(), type.getType().getFieldNamesCount()));
        List<String> statements = new ArrayList<>();
        sortTypes(keyspace)
                .forEach(type -> statements.addAll(renderType(
                        keyspace.getName(),
                        type,
                        fieldCounts.getOrDefault(type.getType().getName(), Integer.MAX_VALUE))));
        keyspace.getFunctionsList().forEach(function -> statements.add(renderFunction(keyspace.getName(), function)));
        keyspace.getAggregatesList()
                .forEach(aggregate -> statements.add(renderAggregate(keyspace.getName(), aggregate)));
        return statements;
    }

    /** Returns what distinguishes a function or aggregate from its overloads. */
    public static String renderSignature(String name, List<DataType> argumentTypes) {
        return argumentTypes.stream().map(CqlTypes::renderUnfrozen).collect(joining(", ", name + "(", ")"));
    }

    private static List<UserTypeDefinition> sortTypes(KeyspaceDefinition keyspace) {
        return keyspace.getTypesList().stream()
                .sorted(Comparator.comparingInt(type -> computeDepth(type.getType())))
                .toList();
    }

    private static int computeDepth(DataType type) {
        return 1
                + type.getParametersList().stream()
                        .mapToInt(KeyspaceStatements::computeDepth)
                        .max()
                        .orElse(0);
    }

    private static List<String> renderType(String keyspace, UserTypeDefinition definition, int maxInitialFieldCount) {
        DataType type = definition.getType();
        String name = qualifyName(keyspace, type.getName());
        List<String> statements = new ArrayList<>();
        List<String> fields = IntStream.range(0, type.getFieldNamesCount())
                .mapToObj(index -> renderField(type, index))
                .toList();
        List<String> initialFields = StatementSize.splitDeclarations(
                        name, fields.subList(0, Math.min(fields.size(), maxInitialFieldCount)), field -> field)
                .get(0);
        statements.add(
                "CREATE TYPE IF NOT EXISTS " + name + " (\n    " + String.join(",\n    ", initialFields) + "\n)");
        IntStream.range(initialFields.size(), fields.size())
                .forEach(index -> statements.add(renderFieldAddition(keyspace, type, index)));
        statements.addAll(CqlText.renderAnnotations("TYPE " + name, NONE, definition.getAnnotations()));
        new TreeMap<>(definition.getFieldAnnotationsMap())
                .forEach((field, annotations) -> statements.addAll(
                        CqlText.renderAnnotations("FIELD " + name + "." + quoteIdentifier(field), NONE, annotations)));
        return statements;
    }

    static String renderFieldAddition(String keyspace, DataType type, int index) {
        return "ALTER TYPE " + qualifyName(keyspace, type.getName()) + " ADD IF NOT EXISTS " + renderField(type, index);
    }

    private static String renderField(DataType type, int index) {
        return quoteIdentifier(type.getFieldNames(index)) + " " + CqlTypes.render(type.getParameters(index));
    }

    static String renderFunction(String keyspace, FunctionDefinition function) {
        String arguments = IntStream.range(0, function.getArgumentNamesCount())
                .mapToObj(index -> quoteIdentifier(function.getArgumentNames(index)) + " "
                        + CqlTypes.renderUnfrozen(function.getArgumentTypes(index)))
                .collect(joining(", "));
        return "CREATE FUNCTION IF NOT EXISTS %s(%s) %s ON NULL INPUT RETURNS %s LANGUAGE %s AS %s"
                .formatted(
                        qualifyName(keyspace, function.getName()),
                        arguments,
                        function.getCalledOnNullInput() ? "CALLED" : "RETURNS NULL",
                        CqlTypes.renderUnfrozen(function.getReturnType()),
                        function.getLanguage(),
                        CqlText.quoteText(function.getBody()));
    }

    static String renderAggregate(String keyspace, AggregateDefinition aggregate) {
        return "CREATE AGGREGATE IF NOT EXISTS "
                + renderSignature(qualifyName(keyspace, aggregate.getName()), aggregate.getArgumentTypesList())
                + " SFUNC " + quoteIdentifier(aggregate.getStateFunction())
                + " STYPE " + CqlTypes.renderUnfrozen(aggregate.getStateType())
                + (aggregate.getFinalFunction().isEmpty()
                        ? ""
                        : " FINALFUNC " + quoteIdentifier(aggregate.getFinalFunction()))
                + (aggregate.getInitialCondition().isEmpty()
                        ? ""
                        : " INITCOND " + CqlText.escapeForSecondParse(aggregate.getInitialCondition()));
    }
}
