package io.schemafence.repository.cql;

import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.format.DataType;

/** Renders stored types as CQL. */
public final class CqlTypes {
    private CqlTypes() {}

    /** Returns the type as a column declares it. Clustering order is not part of that. */
    public static String render(DataType type) {
        return switch (type.getKind()) {
            case LIST, SET, MAP, USER ->
                type.getMultiCell() ? renderUnfrozen(type) : "frozen<" + renderUnfrozen(type) + ">";
            default -> renderUnfrozen(type);
        };
    }

    /** Returns the type as a function signature declares it: without an outer {@code frozen}. */
    static String renderUnfrozen(DataType type) {
        String parameters =
                type.getParametersList().stream().map(CqlTypes::render).collect(joining(", "));
        return switch (type.getKind()) {
            case NATIVE ->
                type.getName().equals("empty") ? "'org.apache.cassandra.db.marshal.EmptyType'" : type.getName();
            case CUSTOM -> CqlText.quoteText(type.getName());
            case USER -> CqlText.quoteIdentifier(type.getName());
            case LIST -> "list<" + parameters + ">";
            case SET -> "set<" + parameters + ">";
            case MAP -> "map<" + parameters + ">";
            case TUPLE -> "tuple<" + parameters + ">";
            case VECTOR -> "vector<" + parameters + ", " + type.getDimension() + ">";
            case KIND_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalArgumentException("Unknown type kind " + type.getKindValue());
        };
    }
}
