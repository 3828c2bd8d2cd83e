package io.schemafence.repository.cql;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One schema element that differs between two schemas.
 *
 * @param element its kind, such as "table", "column" or "option"
 * @param name its qualified name
 * @param before its old definition; null if it was added
 * @param after its new definition; null if it was removed
 */
public record SchemaDifference(
        String element,
        String name,
        @Nullable String before,
        @Nullable String after) {
    public SchemaDifference {
        if (Objects.equals(before, after)) {
            throw new IllegalArgumentException("before and after of " + element + " " + name + " are both " + before);
        }
    }

    /** Returns one line that starts with {@code +}, {@code -} or {@code ~}. */
    public String toLine() {
        String subject = element + " " + name + ": ";
        if (before == null) {
            return "+ " + subject + after;
        }
        return after == null ? "- " + subject + before : "~ " + subject + before + " -> " + after;
    }
}
