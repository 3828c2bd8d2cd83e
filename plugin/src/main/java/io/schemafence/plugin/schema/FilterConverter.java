package io.schemafence.plugin.schema;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    FilterConverter(KeyspaceMetadata keyspace, ViewMetadata view) {
        this.keyspace = keyspace;
        this.view = view;
    }

    String renderFilter() {
        return view.whereClause.relations.stream().map(this::renderRelation).collect(Collectors.joining(" AND "));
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
            return Optional.ofNullable(type)
                    .filter(unused -> needsCurrentSchema(term))
                    .flatMap(known -> evaluateTerm(term, known))
                    .orElseGet(() -> renderExpression(term));
        }
        return term.getText();
    }

    private String renderExpression(Term.Raw term) {
        if (term instanceof TypeCast) {
            return "(" + requireField(term, "type") + ")" + renderTerm((Term.Raw) requireField(term, "term"), null);
        }
        CqlBuilder name = new CqlBuilder();
        ((FunctionName) requireField(term, "name")).appendCqlTo(name);
        return name + "(" + renderElements(term, "terms", index -> null) + ")";
    }

    /** A literal keeps a field's name after a rename. The field is then certain only if the type has no other. */
    private String renderFields(UserTypes.Literal literal, @Nullable UserType type) {
        return literal.entries.entrySet().stream()
                .map(entry -> {
                    FieldIdentifier name = type != null && type.size() == 1 ? type.fieldName(0) : entry.getKey();
                    return ColumnIdentifier.maybeQuote(name.toString()) + ": "
                            + renderTerm(
                                    entry.getValue(),
                                    type == null ? null : findSubtype(type, type.fieldPosition(name)));
                })
                .collect(Collectors.joining(", ", "{", "}"));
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
        FunctionName name = (FunctionName) requireField(term, "name");
        boolean isUserFunction = name.hasKeyspace()
                ? !name.keyspace.equals(SchemaConstants.SYSTEM_KEYSPACE_NAME)
                : !keyspace.userFunctions
                        .get(new FunctionName(keyspace.name, name.name))
                        .isEmpty();
        return isUserFunction || readTerms(term, "terms").stream().anyMatch(this::needsCurrentSchema);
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

    private static Object requireField(Object owner, String name) {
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
