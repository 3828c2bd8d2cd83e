package io.schemafence.cli.config;

import java.util.function.Function;

/**
 * One key of the configuration file.
 *
 * @param path the names from the top of the file, joined by dots
 * @param parser converts one scalar, or throws {@link IllegalArgumentException}
 * @param repeated whether the value is a list; one scalar then stands for a list of one
 */
record ConfigKey<T>(String path, Class<T> type, Function<String, T> parser, boolean repeated) {
    /** Returns the last name of the path. */
    String getName() {
        return path.substring(path.lastIndexOf('.') + 1);
    }
}
