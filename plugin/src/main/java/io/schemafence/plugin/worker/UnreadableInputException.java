package io.schemafence.plugin.worker;

import java.io.IOError;
import java.io.IOException;

/** A failure to read one input of a request, as opposed to a failure to write its output. */
final class UnreadableInputException extends RuntimeException {
    private final int inputIndex;

    /** A step that reads an input. */
    interface InputStep<T> {
        T run() throws IOException;
    }

    UnreadableInputException(int inputIndex, Throwable cause) {
        super(cause.getClass() == IOException.class ? cause.getMessage() : cause.toString(), cause);
        this.inputIndex = inputIndex;
    }

    /** Runs {@code step}, and attributes a failure that names no input to this one. Cassandra reports some as errors. */
    static <T> T readInput(int inputIndex, InputStep<T> step) {
        try {
            return step.run();
        } catch (UnreadableInputException e) {
            throw e;
        } catch (IOException | RuntimeException | IOError | AssertionError e) {
            throw new UnreadableInputException(inputIndex, e);
        }
    }

    int getInputIndex() {
        return inputIndex;
    }
}
