package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Predicate;

/** The rows that the text of {@code status} shows of one list, and a line that counts the others. */
record RowLimit(List<JsonNode> rows, String remainder) {
    private static final int MAX_ROW_COUNT = 12;

    /** Of a long list, keeps only the first {@code elements} that need attention, unless {@code showsAll} is set. */
    static RowLimit selectRows(
            List<JsonNode> elements, Predicate<JsonNode> needsAttention, boolean showsAll, String noun) {
        if (showsAll || elements.size() <= MAX_ROW_COUNT) {
            return new RowLimit(elements, "");
        }
        List<JsonNode> notable = elements.stream().filter(needsAttention).toList();
        List<JsonNode> rows = notable.subList(0, Math.min(notable.size(), MAX_ROW_COUNT));
        return new RowLimit(
                rows,
                "%d %s, of which %d need attention; --all lists them\n"
                        .formatted(elements.size(), noun, notable.size()));
    }
}
