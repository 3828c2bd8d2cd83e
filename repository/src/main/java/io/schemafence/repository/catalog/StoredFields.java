package io.schemafence.repository.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of one stored JSON object, while it is written or read. */
final class StoredFields {
    private final ObjectNode json;

    StoredFields(ObjectNode json) {
        this.json = json;
    }

    /** Writes a field, unless {@code value} is null. */
    @CanIgnoreReturnValue
    <T> StoredFields put(String name, StoredType<T> type, @Nullable T value) {
        if (value != null) {
            json.set(name, type.encode(value));
        }
        return this;
    }

    /** Reads a field that every version has written. */
    <T> T get(String name, StoredType<T> type) {
        T value = getOrNull(name, type);
        checkArgument(value != null, "field %s is missing", name);
        return value;
    }

    /** Reads a field that older records and checkpoints lack. */
    <T> T getOrDefault(String name, StoredType<T> type, T defaultValue) {
        return Objects.requireNonNullElse(getOrNull(name, type), defaultValue);
    }

    <T> @Nullable T getOrNull(String name, StoredType<T> type) {
        try {
            return json.hasNonNull(name) ? type.decode(json.get(name)) : null;
        } catch (IllegalArgumentException | ArithmeticException | DateTimeParseException e) {
            throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
        }
    }
}
