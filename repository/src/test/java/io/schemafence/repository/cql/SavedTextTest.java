package io.schemafence.repository.cql;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.ClusterSchema;
import io.schemafence.protocol.format.ColumnKind;
import io.schemafence.protocol.format.DataType;
import io.schemafence.protocol.format.TableDefinition;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that a backup stores as Cassandra rendered it. */
class SavedTextTest {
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
            c IN ('a', 'b')                       | two of its strings
            k IS NOT NULL AND c = 'a' AND k = 'b' | two of its strings
            c = {Zip: 1}                          | fields were renamed
            c = increment(1)                      | function increment
            c = other.decrement(1)                | function decrement
            """)
    void filterOfAnEarlierVersionWithSeveralMeaningsIsAmbiguous(String saved, String expectedCause) {
        assertThat(findAmbiguity(saved, false).orElseThrow()).contains(expectedCause);
        assertThat(findAmbiguity(saved, true)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "c = 'Macy's' AND k IS NOT NULL",
                "c = 'a' AND k = 'b'",
                "c = 'increment(1), {Zip: 1}'",
                "c IN (1, 2) AND k = system.abs(abs(1))"
            })
    void filterOfAnEarlierVersionWithOneMeaningIsAccepted(String saved) {
        assertThat(findAmbiguity(saved, false)).isEmpty();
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

    private static Optional<String> findAmbiguity(String filter, boolean isEscaped) {
        ClusterSchema.Builder schema = ClusterSchema.newBuilder();
        schema.addKeyspacesBuilder().setName("shop").addFunctionsBuilder().setName("increment");
        TableDefinition.Builder view = createView(filter, isEscaped).toBuilder().setKeyspace("shop");
        view.addColumnsBuilder().setName("k").setKind(ColumnKind.COLUMN_KIND_PARTITION_KEY);
        return ViewFilter.findAmbiguity(schema.build(), view.build());
    }

    private static TableDefinition createView(String filter, boolean isEscaped) {
        TableDefinition.Builder view = TableDefinition.newBuilder();
        view.addColumnsBuilder().getTypeBuilder().setKind(DataType.Kind.USER).addFieldNames("Zip");
        view.getViewBuilder().setWhereClause(filter).setWhereClauseEscaped(isEscaped);
        return view.build();
    }
}
