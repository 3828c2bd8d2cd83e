package io.schemafence.repository.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.schemafence.junit.ExpectedFailure;
import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.FunctionDefinition;
import io.schemafence.protocol.format.KeyStrings;
import io.schemafence.protocol.format.KeyspaceDefinition;
import io.schemafence.protocol.format.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that a backup stores as Cassandra rendered it. */
class SavedTextTest {
    private static final ClusterSchema SCHEMA = ClusterSchema.newBuilder()
            .addKeyspaces(KeyspaceDefinition.newBuilder()
                    .setName("shop")
                    .addFunctions(FunctionDefinition.newBuilder().setName("increment")))
            .build();
    private static final Pattern VALID_LIST = Pattern.compile("c IN \\((?:'(?:[^']|'')*+'(?:, (?=')|(?=\\))))+\\)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            c = 'Macy's' AND k IS NOT NULL     | c = 'Macy''s' AND k IS NOT NULL
            c = '5'''                          | c = '5'''''
            c IN ('', ', ', 'it's')            | c IN ('', ', ', 'it''s')
            "it's" = 'a' AND "'" = 'b'         | "it's" = 'a' AND "'" = 'b'
            c = {Zip: '{Zip: 1}'}              | c = {"Zip": '{Zip: 1}'}
            c = (int)2 AND (d) > (3)           | c = 2 AND (d) > (3)
            """)
    void filterOfAnEarlierVersionIsEscaped(String saved, String expected) {
        assertThat(ViewFilter.renderFilter(createView(saved, false))).isEqualTo(expected);
        assertThat(ViewFilter.renderFilter(createView(expected, true))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            c IN ('a', 'b')                             | saved it without escapes, so two of its strings may be one
            k IS NOT NULL AND c = 'a' AND k = 'b'       | saved it without escapes, so two of its strings may be one
            c >= 'a' AND c < 'b'                        | saved it without escapes, so two of its strings may be one
            day = '2027-01-01' AND c IN ('a', 'b')      | saved it without escapes, so two of its strings may be one
            day > '2027-01-01' AND (c, d) > ('a', 'b')  | saved it without escapes, so two of its strings may be one
            c BETWEEN 'a' AND 'b' AND k BETWEEN 'c' AND 'd' | saved it without escapes, so two of its strings may be one
            c = {a: 1, b: 2}                            | did not save whether its fields were renamed
            c = increment(1)                            | did not save whether function increment was replaced
            c = other.decrement(1)                      | did not save whether function decrement was replaced
            """)
    void filterOfAnEarlierVersionWithSeveralMeaningsIsAmbiguous(String saved, String expectedCause) {
        assertThat(ViewFilter.findAmbiguity(SCHEMA, createView(saved, false)))
                .hasValue("the filter " + saved
                        + " may select other rows than the view had, because an earlier version " + expectedCause);
        assertThat(ViewFilter.findAmbiguity(SCHEMA, createView(saved, true))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c = 'Macy's' AND k IS NOT NULL",
                "c = 'a' AND k = 'b'",
                "c = 'k' AND k IS NOT NULL AND k = 'b'",
                "day IN ('2027-01-01', '2027-01-02', '2027-01-03')",
                "k IS NOT NULL AND day >= '2027-01-01' AND day < '2027-02-01' AND k = 'a'",
                "day BETWEEN '2027-01-01' AND '2027-02-01' AND c = 'a'",
                "c BETWEEN 'a' AND 'b' AND k = 'c'",
                "c = {Zip: 1}",
                "c = 'increment(1), {a: 1}'",
                "c IN (1, 2) AND k = system.abs(abs(1))"
            })
    void filterOfAnEarlierVersionWithOneMeaningIsAccepted(String saved) {
        assertThat(ViewFilter.findAmbiguity(SCHEMA, createView(saved, false))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            c IN ('a', 'b')                       | a        | c IN ('a', 'b')
            c IN ('a', 'b')                       | b        | c IN ('a', 'b')
            c IN ('a', 'it's', 'c')               | it's     | c IN ('a', 'it''s', 'c')
            c = 'a' AND d = 'a'                   | a        | c = 'a' AND d = 'a'
            c IN ('a', 'b') AND k IN ('a', 'b')   | a        |
            c IN ('a', 'b', 'c')                  | a        |
            c IN ('a', 'b', 'a')                  | a        |
            c IN ('a', 'b')                       | a;a', 'b |
            c IN ('a', 'b', blob_as_text(0x61))   | a        |
            c >= 'a' AND c < 'b'                  | a        |
            d = 'a' AND c = 'b'                   | a;b      |
            """)
    void savedRowsProveStrings(String saved, String values, @Nullable String expected) {
        assertThat(resolveFilter(saved, Splitter.on(';').splitToList(values))).isEqualTo(Optional.ofNullable(expected));
    }

    @Property(seed = "1")
    void savedRowsNeverProveAnotherFilter(
            @ForAll("createLists") List<String> elements, @ForAll @IntRange(max = 15) int rowMask) {
        String saved = elements.stream().collect(Collectors.joining("', '", "c IN ('", "')"));
        String original = elements.stream().map(CqlText::quoteText).collect(Collectors.joining(", ", "c IN (", ")"));
        List<String> values = IntStream.range(0, elements.size())
                .filter(index -> (rowMask >> index & 1) == 1)
                .mapToObj(elements::get)
                .toList();

        // Cassandra rejects a result that is not a list of strings.
        assertThat(resolveFilter(saved, values)
                        .filter(VALID_LIST.asMatchPredicate())
                        .orElse(original))
                .isEqualTo(original);
    }

    @Provide
    Arbitrary<List<String>> createLists() {
        return Arbitraries.of("a", "b", "'", ", ", "', '")
                .list()
                .ofMaxSize(3)
                .map(parts -> String.join("", parts))
                .list()
                .ofMinSize(1)
                .ofMaxSize(4);
    }

    /** journal/view-filter-text.md */
    @Test
    @ExpectedFailure("filter with one value")
    void filterOfAnEarlierVersionKeepsAStringThatResemblesAList() {
        assertThat(resolveFilter("c IN ('a', 'b')", List.of("a', 'b")))
                .as("filter with one value")
                .hasValue("c IN ('a'', ''b')");
    }

    @Property(seed = "1")
    void filterWithoutApostropheInItsStringsIsUnchanged(
            @ForAll @Chars({' ', ',', ':', '"', '(', ')', '{', '}', '$', '\\', '\n', 'a'}) String text) {
        String filter = "c IN ('" + text + "', '" + text + "') AND d = '" + text + "'";
        assertThat(ViewFilter.renderFilter(createView(filter, false))).isEqualTo(filter);
    }

    @Test
    void maskArgumentNamesNoFieldAndHasTheAddedOnes() {
        DataType text = DataType.newBuilder()
                .setKind(DataType.Kind.NATIVE)
                .setName("text")
                .build();
        DataType.Builder map = DataType.newBuilder().setKind(DataType.Kind.MAP).addParameters(text);
        map.addParametersBuilder()
                .setKind(DataType.Kind.USER)
                .addParameters(text)
                .addParameters(text);

        assertThat(PositionalLiteral.convertLiteral(
                        "{'k': {\"a \"\"}\": 'it''s {x: 1}'}, 'l': {a: null, b: ''}}", map.build()))
                .isEqualTo("{'k': ('it''s {x: 1}', null), 'l': (null, '')}");
    }

    /** Returns the filter that a restore creates if the view's rows have {@code values} in column c, or empty if it refuses. */
    private static Optional<String> resolveFilter(String saved, List<String> values) {
        KeyStrings.Builder keyStrings = KeyStrings.newBuilder();
        values.forEach(value -> keyStrings.addEntriesBuilder().setColumn("c").setValue(value));
        TableDefinition view = ViewFilter.resolveFilter(SCHEMA, createView(saved, false), keyStrings.build());
        return ViewFilter.findAmbiguity(SCHEMA, view).isEmpty()
                ? Optional.of(ViewFilter.renderFilter(view))
                : Optional.empty();
    }

    private static TableDefinition createView(String filter, boolean isEscaped) {
        TableDefinition.Builder view = TableDefinition.newBuilder().setKeyspace("shop");
        view.addColumnsBuilder().setName("k").setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY);
        view.addColumnsBuilder().setName("c");
        view.addColumnsBuilder().setName("d");
        view.addColumnsBuilder()
                .setName("day")
                .getTypeBuilder()
                .setKind(DataType.Kind.NATIVE)
                .setName("date");
        view.addColumnsBuilder()
                .setName("home")
                .getTypeBuilder()
                .setKind(DataType.Kind.USER)
                .addFieldNames("Zip");
        view.addColumnsBuilder()
                .setName("pair")
                .getTypeBuilder()
                .setKind(DataType.Kind.USER)
                .addAllFieldNames(List.of("a", "b"));
        view.getViewBuilder().setWhereClause(filter).setWhereClauseEscaped(isEscaped);
        return view.build();
    }
}
