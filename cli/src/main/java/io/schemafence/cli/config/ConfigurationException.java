package io.schemafence.cli.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The configuration is unreadable or invalid. The message names the file and, where there is one, the line. */
public final class ConfigurationException extends RuntimeException {
    ConfigurationException(String message) {
        super(message);
    }

    ConfigurationException(Path file, int line, @Nullable String message) {
        this(file + ", line " + line + ": " + message);
    }
}
