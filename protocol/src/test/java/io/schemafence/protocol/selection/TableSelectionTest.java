package io.schemafence.protocol.selection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class TableSelectionTest {
    @Property(seed = "1", tries = 3_000)
    void globMatchesWhatItsRegularExpressionMatches(
            @ForAll("globs") String glob, @ForAll("names") String keyspace, @ForAll("names") String table) {
        String expression = glob.replace(".", "\\.").replace("?", ".").replace("*", ".*");
        assertThat(new TableSelection(List.of(glob), List.of()).matches(keyspace, table))
                .isEqualTo((keyspace + "." + table).matches(expression));
    }

    @Property(seed = "2", tries = 3_000)
    void noKeyspaceOfAMatchingTableIsRuledOut(
            @ForAll("globs") String glob, @ForAll("names") String keyspace, @ForAll("names") String table) {
        TableSelection selection = new TableSelection(List.of(glob), List.of());
        if (selection.matches(keyspace, table)) {
            assertThat(selection.mayMatchKeyspace(keyspace)).isTrue();
            assertThat(new TableSelection(List.of("other.*"), List.of(glob)).mayMatchKeyspace(keyspace))
                    .isTrue();
        }
    }

    @Test
    void aLiteralPrefixRulesOutOtherKeyspaces() {
        assertThat(List.of("sho", "shop", "shop2", "team1", "web"))
                .filteredOn(new TableSelection(List.of("shop.orders", "team?.*"), List.of())::mayMatchKeyspace)
                .containsExactly("shop", "team1");
    }

    @Test
    void excludeOverridesInclude() {
        TableSelection selection = new TableSelection(List.of("shop.*", "absent.*"), List.of("*.cache"));
        assertThat(selection.matches("shop", "orders")).isTrue();
        assertThat(selection.matches("shop", "cache")).isFalse();
        assertThat(selection.matches("Shop", "orders")).isFalse();
        assertThat(selection.findUnmatchedIncludes(List.of("shop.orders"))).containsExactly("absent.*");
    }

    @Test
    void bareKeyspaceNameIsRefused() {
        assertThatThrownBy(() -> new TableSelection(List.of(), List.of("shop"))).hasMessageContaining("KEYSPACE.*");
    }

    @Provide("globs")
    Arbitrary<String> generateGlobs() {
        return Arbitraries.strings().withChars("ab.*?").ofMaxLength(6).filter(glob -> !glob.matches("[ab]*"));
    }

    @Provide("names")
    Arbitrary<String> generateNames() {
        return Arbitraries.strings().withChars("ab").ofMinLength(1).ofMaxLength(3);
    }

    @Test
    void findsExcludesThatDifferInCaseFromAQuotedName() {
        List<String> globs = List.of("Shop.CreditCards", "shop.creditcards");

        assertThat(new TableSelection(List.of(), globs).findExcludesWithWrongCase(List.of("shop.CreditCards")))
                .isEqualTo(globs);
    }

    @Test
    void refusesExcludeWithInnerWhiteSpace() {
        assertThatThrownBy(new TableSelection(List.of(), List.of("shop.secrets shop.orders"))::checkExcludeSyntax)
                .hasMessageContaining("white space");
    }

    @Test
    void partialSelectionHasDictionariesAndTracesOnlyIfItNamesTheirKeyspace() {
        TableSelection selection = new TableSelection(List.of("*", "system_traces.events"), List.of("shop.cards"));

        assertThat(selection.selectsRows("system_distributed", "compression_dictionaries"))
                .isFalse();
        assertThat(selection.selectsRows("system_traces", "sessions")).isFalse();
        assertThat(selection.selectsRows("system_traces", "events")).isTrue();
        assertThat(TableSelection.ALL.selectsRows("system_traces", "sessions")).isTrue();
    }
}
