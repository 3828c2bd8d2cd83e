package io.schemafence.protocol.input;

import com.google.errorprone.annotations.FormatMethod;

/**
 * A value that a user supplied, in an argument, a setting or a request, is wrong. Only this type is reported as the
 * caller's fault: any other {@link IllegalArgumentException} is a bug, and is logged with its stack trace.
 */
public final class InvalidInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Throws with the formatted message unless {@code isValid}. */
    @FormatMethod
    public static void checkInput(boolean isValid, String format, Object... arguments) {
        if (!isValid) {
            throw new InvalidInputException(String.format(format, arguments));
        }
    }
}
