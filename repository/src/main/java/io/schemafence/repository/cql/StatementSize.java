package io.schemafence.repository.cql;

import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Keeps statements below the 32,767 bytes that a node with assertions can write to the metadata log. */
final class StatementSize {
    /** Leaves room for Cassandra's own rendering of CREATE TABLE, which is what it logs. */
    private static final int MAX_BYTES = 24_000;

    private static final int SEPARATOR_BYTES = 8;

    private StatementSize() {}

    /**
     * Splits {@code elements} into non-empty groups whose declarations each fit one statement beside {@code fixedText}.
     * An element that is too long by itself forms its own group.
     */
    static <T> List<List<T>> splitDeclarations(String fixedText, List<T> elements, Function<T, String> render) {
        List<List<T>> groups = new ArrayList<>();
        int freeBytes = 0;
        for (T element : elements) {
            int bytes = Utf8.encodedLength(render.apply(element)) + SEPARATOR_BYTES;
            if (bytes > freeBytes) {
                groups.add(new ArrayList<>());
                freeBytes = MAX_BYTES - Utf8.encodedLength(fixedText);
            }
            groups.get(groups.size() - 1).add(element);
            freeBytes -= bytes;
        }
        return groups;
    }
}
