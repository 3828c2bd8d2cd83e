package io.schemafence.manager.token;

import io.schemafence.protocol.input.InvalidInputException;
import java.util.regex.Pattern;

/** The holder of a token. The audit log records {@code name}. */
public record TokenIdentity(String name, Role role) {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}");

    public TokenIdentity {
        if (!NAME.matcher(name).matches()) {
            throw new InvalidInputException(
                    "name must be 1 to 64 letters, digits or ._@- and start with a letter or a digit");
        }
    }
}
