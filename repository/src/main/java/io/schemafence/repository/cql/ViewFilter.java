package io.schemafence.repository.cql;

import com.google.common.base.Strings;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.TableDefinition;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Returns a view's filter as CQL. Unless a definition says otherwise, its text is Cassandra's own rendering, which neither
 * escapes strings nor quotes field names.
 */
final class ViewFilter {
    /** An apostrophe ends a string only before text that can follow a term. */
    private static final String STRING = "'(?<text>.*?)'(?=\\z| AND |, |: |[)\\]}])";

    /** A cast of a whole operand changes no value, and a node cannot replay a statement that has one. */
    private static final String CAST = "(?<=[=<>] )\\([a-z][\\w<>, .]*\\)(?=[\\w'{\\[(-])";

    private ViewFilter() {}

    static String renderFilter(TableDefinition view) {
        String filter = view.getView().getWhereClause();
        if (view.getView().getWhereClauseEscaped()) {
            return filter;
        }
        String fieldNames = view.getColumnsList().stream()
                .flatMap(column -> streamFieldNames(column.getType()))
                .map(name -> "|" + Pattern.quote(name))
                .collect(Collectors.joining());
        return Pattern.compile(
                        "(?<=\\{|, )(?<field>(?!)" + fieldNames + ")(?=: )|" + STRING + "|(?<name>"
                                + CqlText.QUOTED_IDENTIFIER + ")|" + CAST,
                        Pattern.DOTALL)
                .matcher(filter)
                .replaceAll(match -> Matcher.quoteReplacement(repairToken(match)));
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
