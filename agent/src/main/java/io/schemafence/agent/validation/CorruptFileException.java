package io.schemafence.agent.validation;

import io.schemafence.agent.source.SourceFile;

/** A file on the node was read without an I/O error, but its content is invalid. */
public final class CorruptFileException extends Exception {
    private static final long serialVersionUID = 1;

    /** The message is the path of {@code file}, followed by {@code detail}. */
    CorruptFileException(SourceFile file, String detail) {
        super(file.path() + " " + detail);
    }
}
