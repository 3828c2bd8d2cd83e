package io.schemafence.manager.token;

import com.fasterxml.jackson.annotation.JsonValue;
import io.schemafence.protocol.input.InvalidInputException;
import java.util.Locale;

/** What a token permits. The string form is the name that users see. */
public enum Role {
    READ_ONLY,
    ADMINISTRATOR;

    public static Role parse(String text) {
        return switch (text) {
            case "read-only", "read_only" -> READ_ONLY;
            case "administrator", "admin" -> ADMINISTRATOR;
            default -> throw new InvalidInputException("role must be read-only or administrator");
        };
    }

    public boolean includes(Role requiredRole) {
        return this == ADMINISTRATOR || requiredRole == READ_ONLY;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
