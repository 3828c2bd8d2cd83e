package io.schemafence.repository.cql;

import com.google.common.base.Strings;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
                : findAmbiguityOfUnescapedText(schema, view);
        return cause.map(text ->
                "the filter " + renderFilter(view) + " may select other rows than the view had, because " + text);
    }

    private static Optional<String> findAmbiguityOfUnescapedText(ClusterSchema schema, TableDefinition view) {
        String filter = view.getView().getWhereClause();
        List<MatchResult> strings = matchTokens(view)
                .results()
                .filter(match -> match.group(2) != null)
                .toList();
        if (IntStream.range(1, strings.size())
                .anyMatch(index -> !hasRequiredRelation(
                        view,
                        filter.substring(
                                strings.get(index - 1).end(), strings.get(index).start())))) {
            return Optional.of("an earlier version saved it without escapes, so two of its strings may be one");
        }
        if (matchTokens(view).results().anyMatch(match -> match.group(1) != null)) {
            return Optional.of("an earlier version did not save whether its fields were renamed");
        }
        String withoutStrings = matchTokens(view).replaceAll(match -> match.group(2) == null ? "$0" : "''");
        return CALL.matcher(withoutStrings)
                .results()
                .filter(call -> isUserFunction(schema, view, call))
                .findFirst()
                .map(call -> "an earlier version did not save whether function " + call.group(2) + " was replaced");
    }

    /** A filter restricts every key column, so {@code text} is not inside a string if it has the only mention of one. */
    private static boolean hasRequiredRelation(TableDefinition view, String text) {
        return view.getColumnsList().stream()
                .filter(TableStatements::isKey)
                .map(column -> CqlText.quoteIdentifier(column.getName()))
                .filter(name -> text.contains(" AND " + name + " "))
                .anyMatch(name -> Pattern.compile("(?<!\\w)" + Pattern.quote(name) + "(?!\\w)")
                                .matcher(view.getView().getWhereClause())
                                .results()
                                .count()
                        == 1);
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
        String fieldNames = view.getColumnsList().stream()
                .flatMap(column -> streamFieldNames(column.getType()))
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

    private static Stream<String> streamFieldNames(DataType type) {
        return Stream.concat(
                type.getFieldNamesList().stream(),
                type.getParametersList().stream().flatMap(ViewFilter::streamFieldNames));
    }
}
