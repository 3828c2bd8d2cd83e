package io.schemafence.protocol.selection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TableSetTest {
    private static final List<String> GLOBS =
            List.of("*", "*.*", "a.*", "b.*", "a*", "*b", "*.a", "?.b", "a.a", "a.b", "b.a", "ab.?", "a*.*b", "??.*");
    private static final List<String> NAMES = List.of("a", "b", "c", "ab", "ba", "abc");

    @Property(seed = "3", tries = 5_000)
    void comparisonsNeverContradictTheNames(@ForAll long seed) {
        Random random = new Random(seed);
        List<TableSelection> selections = Stream.generate(
                        () -> new TableSelection(drawGlobs(random), drawGlobs(random)))
                .limit(4)
                .toList();
        List<TableSet> sets = selections.stream().map(TableSet::of).toList();
        for (String keyspace : NAMES) {
            for (String table : NAMES) {
                List<Boolean> matches = selections.stream()
                        .map(selection -> selection.matches(keyspace, table))
                        .toList();
                if (matches.equals(List.of(true, false, false, false))) {
                    assertThat(sets.get(0).isSubsetOf(sets.subList(1, 4)))
                            .as("%s.%s in %s", keyspace, table, sets)
                            .isFalse();
                    assertThat(sets.get(0).isEmpty()).isFalse();
                }
                if (matches.get(0) && matches.get(1)) {
                    assertThat(sets.get(0).mayOverlap(sets.get(1)))
                            .as("%s.%s in %s", keyspace, table, sets)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void setsCoverEachOthersExcludes() {
        TableSet all = TableSet.of(TableSelection.ALL);
        TableSet withoutLogs = all.subtractGlobs(List.of("logs.*"));
        TableSet logs = TableSet.of("logs.*").subtractGlobs(List.of("logs.raw"));

        assertThat(all.isSubsetOf(List.of(logs, withoutLogs))).isFalse();
        assertThat(all.isSubsetOf(List.of(logs, withoutLogs, TableSet.of("*.raw"))))
                .isTrue();
        assertThat(TableSet.of("shop.*").isSubsetOf(List.of(withoutLogs))).isTrue();
        assertThat(logs.mayOverlap(withoutLogs)).isFalse();
    }

    private static List<String> drawGlobs(Random random) {
        return random.ints(random.nextInt(3), 0, GLOBS.size())
                .mapToObj(GLOBS::get)
                .toList();
    }
}
