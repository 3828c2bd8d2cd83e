package io.schemafence.plugin.schema;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.cassandra.cql3.ColumnIdentifier;
import org.apache.cassandra.cql3.ColumnSpecification;
import org.apache.cassandra.cql3.ColumnsExpression;
import org.apache.cassandra.cql3.CqlBuilder;
import org.apache.cassandra.cql3.FieldIdentifier;
import org.apache.cassandra.cql3.Operator;
import org.apache.cassandra.cql3.QueryOptions;
import org.apache.cassandra.cql3.Relation;
import org.apache.cassandra.cql3.TypeCast;
import org.apache.cassandra.cql3.functions.FunctionCall;
import org.apache.cassandra.cql3.functions.FunctionName;
import org.apache.cassandra.cql3.terms.ArrayLiteral;
import org.apache.cassandra.cql3.terms.Constants;
import org.apache.cassandra.cql3.terms.Maps;
import org.apache.cassandra.cql3.terms.Sets;
import org.apache.cassandra.cql3.terms.Term;
import org.apache.cassandra.cql3.terms.Terms;
import org.apache.cassandra.cql3.terms.Tuples;
import org.apache.cassandra.cql3.terms.UserTypes;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.MapType;
import org.apache.cassandra.db.marshal.TupleType;
import org.apache.cassandra.db.marshal.UserType;
import org.apache.cassandra.exceptions.CassandraException;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.ViewMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/**
 * Renders a view's filter as CQL that selects the same rows. Cassandra's own rendering neither escapes strings nor quotes
 * field names. Casts and calls of user functions become their values: Cassandra resolves them in the node's current
 * schema, so that it can neither validate them in advance nor replay them when it starts.
 */
final class FilterConverter {
    private final KeyspaceMetadata keyspace;
    private final ViewMetadata view;
    private final FilterHistory history;
    private final Set<FunctionName> calledFunctions = new LinkedHashSet<>();
    private final Set<FieldIdentifier> ambiguousFields = new LinkedHashSet<>();
    private boolean dependsOnFieldNames;
    private final String filter;

    FilterConverter(KeyspaceMetadata keyspace, ViewMetadata view, FilterHistory history) {
        this.keyspace = keyspace;
        this.view = view;
        this.history = history;
        filter = view.whereClause.relations.stream().map(this::renderRelation).collect(Collectors.joining(" AND "));
    }

    String getFilter() {
        return filter;
    }

    /** Returns false if the results are the same for every history. */
    boolean dependsOnHistory() {
        return dependsOnFieldNames || !calledFunctions.isEmpty();
    }

    /**
     * Returns why no filter is known to describe the view's rows. A node interprets the text once in each process, so after a
     * change of its meaning the view can have rows of both meanings.
     */
    Optional<String> findAmbiguity() {
        if (!history.isComplete() && dependsOnHistory()) {
            return Optional.of("the metadata log does not show whether its fields or functions have changed");
        }
        return Stream.concat(
                        ambiguousFields.stream()
                                .map(name ->
                                        "field " + name + " was renamed, and another field may have had that name"),
                        calledFunctions.stream()
                                .filter(this::hasChanged)
                                .map(name -> "function " + name + " or one of its types has changed"))
                .sorted()
                .findFirst();
    }

    /** A function's body can address fields by name. */
    private boolean hasChanged(FunctionName name) {
        return history.functionNames().contains(name)
                || history.renames().stream()
                        .map(rename -> ByteBufferUtil.bytes(rename.typeName()))
                        .anyMatch(typeName -> keyspace.userFunctions.get(name).stream()
                                .anyMatch(function -> function.referencesUserType(typeName)));
    }

    private String renderRelation(Relation relation) {
        ColumnsExpression.Raw columns = (ColumnsExpression.Raw) requireField(relation, "rawExpressions");
        Terms.Raw terms = (Terms.Raw) requireField(relation, "rawTerms");
        Object element = readField(columns, "rawElement");
        AbstractType<?> type = element == null ? findOperandType(relation.operator(), findColumnType(columns)) : null;
        List<String> operands = terms.getText().isEmpty()
                ? List.of()
                : terms.asList().stream().map(term -> renderTerm(term, type)).toList();
        String subject = element != null && readField(element, "rawCollectionElement") instanceof Term.Raw key
                ? relation.column().toCQLString() + "[" + renderTerm(key, null) + "]"
                : columns.toCQLString();
        boolean isList = relation.operator().kind() == Operator.Kind.MULTI_VALUE;
        return subject + " " + relation.operator() + " "
                + (isList ? "(" + String.join(", ", operands) + ")" : String.join(" AND ", operands));
    }

    private static @Nullable AbstractType<?> findOperandType(Operator operator, @Nullable AbstractType<?> columnType) {
        return operator.appliesToColumnValues()
                ? columnType
                : findSubtype(columnType, columnType instanceof MapType && !operator.appliesToMapKeys() ? 1 : 0);
    }

    private @Nullable AbstractType<?> findColumnType(ColumnsExpression.Raw columns) {
        List<AbstractType<?>> types = new ArrayList<>();
        for (ColumnIdentifier name : columns.identifiers()) {
            ColumnMetadata column = view.metadata.getColumn(name);
            if (column == null) {
                return null;
            }
            types.add(column.type.unwrap());
        }
        return columns.toCQLString().startsWith("(") ? new TupleType(types) : types.get(0);
    }

    /** Renders a value of {@code type}, which is null if unknown. */
    private String renderTerm(Term.Raw term, @Nullable AbstractType<?> type) {
        if (term instanceof Constants.Literal literal && term.getText().startsWith("'")) {
            return OptionConverter.renderText(literal.getRawText());
        } else if (term instanceof ArrayLiteral) {
            return "[" + renderElements(term, "elements", index -> findSubtype(type, 0)) + "]";
        } else if (term instanceof Sets.Literal) {
            return "{" + renderElements(term, "elements", index -> findSubtype(type, 0)) + "}";
        } else if (term instanceof Tuples.Literal) {
            return "("
                    + renderElements(
                            term, "elements", index -> type instanceof TupleType ? findSubtype(type, index) : type)
                    + ")";
        } else if (term instanceof Maps.Literal map) {
            return map.entries.stream()
                    .map(entry -> renderTerm(entry.left, findSubtype(type, 0)) + ": "
                            + renderTerm(entry.right, findSubtype(type, 1)))
                    .collect(Collectors.joining(", ", "{", "}"));
        } else if (term instanceof UserTypes.Literal fields) {
            return renderFields(fields, type instanceof UserType userType ? userType : null);
        } else if (term instanceof TypeCast || term instanceof FunctionCall.Raw) {
            // This also records the functions and fields of a term that is replaced by its value.
            String expression = renderExpression(term);
            return Optional.ofNullable(type)
                    .filter(unused -> needsCurrentSchema(term))
                    .flatMap(known -> evaluateTerm(term, known))
                    .orElse(expression);
        }
        return term.getText();
    }

    private String renderExpression(Term.Raw term) {
        if (term instanceof TypeCast) {
            return "(" + requireField(term, "type") + ")" + renderTerm((Term.Raw) requireField(term, "term"), null);
        }
        findUserFunction(term).ifPresent(calledFunctions::add);
        CqlBuilder name = new CqlBuilder();
        ((FunctionName) requireField(term, "name")).appendCqlTo(name);
        return name + "(" + renderElements(term, "terms", index -> null) + ")";
    }

    private String renderFields(UserTypes.Literal literal, @Nullable UserType type) {
        return literal.entries.entrySet().stream()
                .map(entry -> {
                    FieldIdentifier name = resolveField(entry.getKey(), type);
                    return ColumnIdentifier.maybeQuote(name.toString()) + ": "
                            + renderTerm(
                                    entry.getValue(),
                                    type == null ? null : findSubtype(type, type.fieldPosition(name)));
                })
                .collect(Collectors.joining(", ", "{", "}"));
    }

    /** Returns the current name of a field. A literal keeps {@code name} after a rename. */
    private FieldIdentifier resolveField(FieldIdentifier name, @Nullable UserType type) {
        if (type != null && type.size() == 1) {
            return type.fieldName(0);
        }
        dependsOnFieldNames = true;
        List<Integer> indexes = type == null ? List.of() : history.findFieldIndexes(type, name);
        if (type != null && indexes.size() == 1) {
            return type.fieldName(indexes.get(0));
        }
        if (history.isRenamed(name)) {
            ambiguousFields.add(name);
        }
        return name;
    }

    private String renderElements(Term.Raw term, String fieldName, IntFunction<@Nullable AbstractType<?>> types) {
        List<Term.Raw> elements = readTerms(term, fieldName);
        return IntStream.range(0, elements.size())
                .mapToObj(index -> renderTerm(elements.get(index), types.apply(index)))
                .collect(Collectors.joining(", "));
    }

    private boolean needsCurrentSchema(Term.Raw term) {
        if (!(term instanceof FunctionCall.Raw)) {
            return term instanceof TypeCast;
        }
        return findUserFunction(term).isPresent()
                || readTerms(term, "terms").stream().anyMatch(this::needsCurrentSchema);
    }

    private Optional<FunctionName> findUserFunction(Term.Raw call) {
        FunctionName name = (FunctionName) requireField(call, "name");
        return name.hasKeyspace()
                ? Optional.of(name).filter(unused -> !name.keyspace.equals(SchemaConstants.SYSTEM_KEYSPACE_NAME))
                : Optional.of(new FunctionName(keyspace.name, name.name))
                        .filter(qualified ->
                                !keyspace.userFunctions.get(qualified).isEmpty());
    }

    /** Returns empty if the function fails or was dropped, or the value has no exact text. The backup's validation of the view then reports that. */
    private Optional<String> evaluateTerm(Term.Raw term, AbstractType<?> type) {
        ColumnSpecification receiver =
                new ColumnSpecification(keyspace.name, view.baseTableName, new ColumnIdentifier("filter", true), type);
        try {
            ByteBuffer value = term.prepare(keyspace.name, receiver).bindAndGet(QueryOptions.DEFAULT);
            return ExactTerms.renderValue(keyspace.name, value, type.asCQL3Type());
        } catch (CassandraException e) {
            return Optional.empty();
        }
    }

    private static @Nullable AbstractType<?> findSubtype(@Nullable AbstractType<?> type, int index) {
        return type != null && index >= 0 && index < type.subTypes().size()
                ? type.subTypes().get(index)
                : null;
    }

    private static List<Term.Raw> readTerms(Term.Raw term, String fieldName) {
        return ((List<?>) requireField(term, fieldName))
                .stream().map(Term.Raw.class::cast).toList();
    }

    static Object requireField(Object owner, String name) {
        return Objects.requireNonNull(readField(owner, name));
    }

    /** Cassandra's syntax tree has no accessors. */
    private static @Nullable Object readField(Object owner, String name) {
        try {
            return FBUtilities.getProtectedField(owner.getClass(), name).get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read field " + name + " of " + owner.getClass(), e);
        }
    }
}
