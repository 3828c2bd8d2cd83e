package io.schemafence.repository.catalog;

/** Why an operation did not fully succeed: a stable {@code code} for programs and a {@code message} for people. */
public record Reason(ReasonCode code, String message) {
    private static final int MAX_MESSAGE_LENGTH = 4_000;

    /** Truncates the message, since every checkpoint repeats it. */
    public Reason {
        if (message.length() > MAX_MESSAGE_LENGTH) {
            message = message.substring(0, MAX_MESSAGE_LENGTH - 3) + "...";
        }
    }
}
