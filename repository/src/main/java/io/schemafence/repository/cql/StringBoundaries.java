package io.schemafence.repository.cql;

import com.google.common.base.CharMatcher;
import io.schemafence.protocol.format.ColumnDefinition;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.format.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Proves that no string of an unescaped filter includes the next one, as {@code 'a'', ''b'} would in {@code IN ('a', 'b')}.
 * The proof of each string's end relies on those of the earlier strings.
 */
final class StringBoundaries {
    /** The types that have string literals, none of which contains an apostrophe. */
    private static final Set<String> FORMATTED_TYPES = Set.of("date", "time", "timestamp", "inet");

    private static final Pattern CALL_OR_CAST = Pattern.compile("[\\w\"]\\(|\\)'");

    private final TableDefinition view;
    private final String filter;
    private final List<MatchResult> strings;
    private final KeyStrings keyStrings;
    private final Map<String, ColumnDefinition> columnsByIdentifier;
    private final String columnPattern;

    /** {@code prefix} is the relation's text between the column and the operand, with each string reduced to {@code ''}. */
    private record Operand(ColumnDefinition column, String prefix) {}

    /** Each of {@code strings} includes its apostrophes, and ends at the first one that can end it. */
    StringBoundaries(TableDefinition view, List<MatchResult> strings, KeyStrings keyStrings) {
        this.view = view;
        this.strings = strings;
        this.keyStrings = keyStrings;
        filter = view.getView().getWhereClause();
        columnsByIdentifier = view.getColumnsList().stream()
                .collect(Collectors.toMap(column -> CqlText.quoteIdentifier(column.getName()), column -> column));
        columnPattern =
                columnsByIdentifier.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|", "(", ")"));
    }

    boolean areProven() {
        return IntStream.range(0, strings.size() - 1).allMatch(this::isEndProven);
    }

    private boolean isEndProven(int index) {
        return hasRequiredRelation(getTextBefore(index + 1))
                || findOperand(index)
                        .filter(operand -> hasFormattedType(operand.column())
                                || isOnlyLowerBound(index, operand)
                                || isSavedValue(index, operand)
                                || isNextElementSavedValue(index, operand))
                        .isPresent();
    }

    /** A filter restricts every key column, so {@code text} is not inside a string if it has every mention of one. */
    private boolean hasRequiredRelation(String text) {
        return view.getColumnsList().stream()
                .filter(TableStatements::isKey)
                .map(column -> CqlText.quoteIdentifier(column.getName()))
                .filter(name -> text.contains(" AND " + name + " "))
                .map(name -> Pattern.compile("(?<![\\w'])" + Pattern.quote(name) + "(?![\\w'])"))
                .anyMatch(name -> name.matcher(filter).results().count()
                        == name.matcher(text).results().count());
    }

    /** Returns empty unless the string is a whole operand of a relation of one column. */
    private Optional<Operand> findOperand(int index) {
        String precedingText =
                IntStream.rangeClosed(0, index).mapToObj(this::getTextBefore).collect(Collectors.joining("''"));
        Matcher relation = Pattern.compile(
                        "(?:\\A| AND )" + columnPattern + " ([<>=!]+ |BETWEEN (?:'' AND )?|IN \\([', ]*)\\z")
                .matcher(precedingText);
        return relation.find()
                ? Optional.ofNullable(columnsByIdentifier.get(relation.group(1)))
                        .map(column -> new Operand(column, relation.group(2)))
                : Optional.empty();
    }

    private static boolean hasFormattedType(ColumnDefinition column) {
        return column.getType().getKind() == DataType.Kind.NATIVE
                && FORMATTED_TYPES.contains(column.getType().getName());
    }

    /** A longer lower bound of BETWEEN would need a later AND that a term follows. */
    private boolean isOnlyLowerBound(int index, Operand operand) {
        return operand.prefix().equals("BETWEEN ")
                && !Pattern.compile("' AND (?!" + columnPattern + " )")
                        .matcher(filter)
                        .find(strings.get(index).end());
    }

    private boolean isNextElementSavedValue(int index, Operand operand) {
        return operand.prefix().startsWith("IN ")
                && getTextBefore(index + 1).equals(", ")
                && isSavedValue(index + 1, new Operand(operand.column(), operand.prefix() + "'', "));
    }

    /** Every row of the view equals an operand of = or IN, so a row's value proves the only text that can denote it. */
    private boolean isSavedValue(int index, Operand operand) {
        List<String> savedTexts = keyStrings.getEntriesList().stream()
                .filter(entry -> entry.getColumn().equals(operand.column().getName()))
                .map(entry -> "'" + entry.getValue() + "'")
                .toList();
        String text = strings.get(index).group();
        // Another text shows that the view also has rows of a longer string.
        if (!savedTexts.contains(text)
                || !strings.stream().map(MatchResult::group).toList().containsAll(savedTexts)) {
            return false;
        }
        if (!operand.prefix().startsWith("IN ")) {
            return operand.prefix().equals("= ");
        }
        int firstIndex = index - CharMatcher.is(',').countIn(operand.prefix());
        String elements = ", " + filter.substring(strings.get(firstIndex).start());
        return elements.indexOf(", " + text) == elements.lastIndexOf(", " + text)
                && !CALL_OR_CAST.matcher(elements).find();
    }

    private String getTextBefore(int index) {
        return filter.substring(
                index == 0 ? 0 : strings.get(index - 1).end(),
                strings.get(index).start());
    }
}
