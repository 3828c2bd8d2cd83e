package io.schemafence.repository.cql;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.format.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Returns a view's filter as CQL. Unless a definition says otherwise, its text is Cassandra's own rendering, which neither
 * escapes strings nor quotes field names.
 */
public final class ViewFilter {
    /** An apostrophe ends a string only before text that can follow a term. */
    private static final String STRING = "'(?<text>.*?)'(?=\\z| AND |, |: |[)\\]}])";

    /** A cast of a whole operand changes no value, and a node cannot replay a statement that has one. */
    private static final String CAST = "(?<=[=<>] )\\([a-z][\\w<>, .]*\\)(?=[\\w'{\\[(-])";

    private static final Pattern CALL = Pattern.compile("(?:(?<keyspace>[\\w\"]+)\\.)?(?<function>[\\w\"]+)\\(");

    private ViewFilter() {}

    /** Returns why a view that is created from the definition {@code view} of {@code schema} may have other rows than the saved one. */
    public static Optional<String> findAmbiguity(ClusterSchema schema, TableDefinition view) {
        Optional<String> cause = !view.hasView() || view.getView().getWhereClauseEscaped()
                ? Optional.of(view.getView().getFilterAmbiguity()).filter(text -> !text.isEmpty())
                : findAmbiguityOfUnescapedText(schema, view, KeyStrings.getDefaultInstance());
        return cause.map(text ->
                "the filter " + renderFilter(view) + " may select other rows than the view had, because " + text);
    }

    /** Returns whether {@link #resolveFilter} can gain from the saved rows of {@code view}. */
    public static boolean needsKeyStrings(TableDefinition view) {
        return view.hasView()
                && !view.getView().getWhereClauseEscaped()
                && !hasProvenStrings(view, KeyStrings.getDefaultInstance());
    }

    /** Returns the unescaped {@code view} with an escaped filter if {@code keyStrings} leave one meaning, and otherwise unchanged. */
    public static TableDefinition resolveFilter(ClusterSchema schema, TableDefinition view, KeyStrings keyStrings) {
        if (findAmbiguityOfUnescapedText(schema, view, keyStrings).isPresent()) {
            return view;
        }
        TableDefinition.Builder resolved = view.toBuilder();
        resolved.getViewBuilder().setWhereClause(renderFilter(view)).setWhereClauseEscaped(true);
        return resolved.build();
    }

    private static Optional<String> findAmbiguityOfUnescapedText(
            ClusterSchema schema, TableDefinition view, KeyStrings keyStrings) {
        if (!hasProvenStrings(view, keyStrings)) {
            return Optional.of("an earlier version saved it without escapes, so two of its strings may be one");
        }
        if (matchTokens(view)
                .results()
                .anyMatch(match -> match.group(1) != null && hasOtherFields(view, match.group(1)))) {
            return Optional.of("an earlier version did not save whether its fields were renamed");
        }
        String withoutStrings = matchTokens(view).replaceAll(match -> match.group(2) == null ? "$0" : "''");
        return CALL.matcher(withoutStrings)
                .results()
                .filter(call -> isUserFunction(schema, view, call))
                .findFirst()
                .map(call -> "an earlier version did not save whether function " + call.group(2) + " was replaced");
    }

    private static boolean hasProvenStrings(TableDefinition view, KeyStrings keyStrings) {
        List<MatchResult> strings = matchTokens(view)
                .results()
                .filter(match -> match.group(2) != null)
                .toList();
        return new StringBoundaries(view, strings, keyStrings).areProven();
    }

    /** Only another field of the same type can have had {@code fieldName}. */
    private static boolean hasOtherFields(TableDefinition view, String fieldName) {
        return streamTypes(view)
                .anyMatch(type -> type.getFieldNamesCount() > 1
                        && type.getFieldNamesList().contains(fieldName));
    }

    private static boolean isUserFunction(ClusterSchema schema, TableDefinition view, MatchResult call) {
        if (call.group(1) != null) {
            return !call.group(1).equals("system");
        }
        return schema.getKeyspacesList().stream()
                .filter(keyspace -> keyspace.getName().equals(view.getKeyspace()))
                .flatMap(keyspace -> keyspace.getFunctionsList().stream())
                .anyMatch(function -> function.getName().equals(call.group(2).replace("\"", "")));
    }

    static String renderFilter(TableDefinition view) {
        return view.getView().getWhereClauseEscaped()
                ? view.getView().getWhereClause()
                : matchTokens(view).replaceAll(match -> Matcher.quoteReplacement(repairToken(match)));
    }

    private static Matcher matchTokens(TableDefinition view) {
        String fieldNames = streamTypes(view)
                .flatMap(type -> type.getFieldNamesList().stream())
                .map(name -> "|" + Pattern.quote(name))
                .collect(Collectors.joining());
        return Pattern.compile(
                        "(?<=\\{|, )(?<field>(?!)" + fieldNames + ")(?=: )|" + STRING + "|(?<name>"
                                + CqlText.QUOTED_IDENTIFIER + ")|" + CAST,
                        Pattern.DOTALL)
                .matcher(view.getView().getWhereClause());
    }

    private static String repairToken(MatchResult match) {
        if (match.group(1) != null) {
            return CqlText.quoteIdentifier(match.group(1));
        }
        return match.group(2) != null ? CqlText.quoteText(match.group(2)) : Strings.nullToEmpty(match.group(3));
    }

    /** Returns the types of the columns of {@code view}, and all types that they contain. */
    private static Stream<DataType> streamTypes(TableDefinition view) {
        return Streams.stream(Traverser.forTree(DataType::getParametersList)
                .depthFirstPreOrder(Lists.transform(view.getColumnsList(), ColumnDefinition::getType)));
    }
}
