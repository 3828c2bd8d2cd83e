package io.schemafence.cli.config;

import java.nio.file.Path;

/** The configuration is unreadable or invalid. The message names the file and, where there is one, the line. */
public final class ConfigurationException extends RuntimeException {
    private final String problem;

    ConfigurationException(String problem) {
        super(problem);
        this.problem = problem;
    }

    ConfigurationException(Path file, int line, String problem) {
        super(file + ", line " + line + ": " + problem);
        this.problem = problem;
    }

    /** Returns the message without the line. */
    public String getProblem() {
        return problem;
    }
}
