package io.schemafence.repository.cql;

import io.schemafence.protocol.format.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Rewrites the user type values in a literal as tuples. A mask keeps the field names that its types had before a rename,
 * and Cassandra renders its fields in their order, so only their positions are reliable.
 */
final class PositionalLiteral {
    private static final Pattern TOKEN = Pattern.compile(
            "(?:'[^']*+')++|" + CqlText.QUOTED_IDENTIFIER + "|system\\.blob_as_\\w++\\(\\w++\\)|[\\w.+µ-]++|\\S");
    private static final Map<String, String> CLOSERS = Map.of("{", "}", "[", "]", "(", ")");

    private PositionalLiteral() {}

    /** Converts {@code literal}, which Cassandra has rendered from a value of {@code type} or of its earlier definition. */
    static String convertLiteral(String literal, DataType type) {
        return convertValue(
                new ArrayDeque<>(
                        TOKEN.matcher(literal).results().map(MatchResult::group).toList()),
                type);
    }

    private static String convertValue(Queue<String> tokens, DataType type) {
        String first = tokens.remove();
        String closer = CLOSERS.get(first);
        if (closer == null) {
            return first;
        }
        boolean isUserType = type.getKind() == DataType.Kind.USER;
        List<String> elements = new ArrayList<>();
        while (!tokens.element().equals(closer)) {
            if (!elements.isEmpty()) {
                tokens.remove();
            }
            if (isUserType) {
                // The name and its colon.
                tokens.remove();
                tokens.remove();
            }
            String element = convertValue(
                    tokens,
                    type.getParameters(isUserType || type.getKind() == DataType.Kind.TUPLE ? elements.size() : 0));
            elements.add(
                    type.getKind() == DataType.Kind.MAP
                            ? element + tokens.remove() + " " + convertValue(tokens, type.getParameters(1))
                            : element);
        }
        tokens.remove();
        if (!isUserType) {
            return first + String.join(", ", elements) + closer;
        }
        elements.addAll(Collections.nCopies(type.getParametersCount() - elements.size(), "null"));
        return "(" + String.join(", ", elements) + ")";
    }
}
