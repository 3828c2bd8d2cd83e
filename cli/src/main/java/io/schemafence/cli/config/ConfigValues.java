package io.schemafence.cli.config;

import io.schemafence.manager.api.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The parsed values of a configuration file, or of one of its schedules.
 *
 * @param line where the file's content or the schedule starts
 * @param entries by key path, in the file's order
 */
record ConfigValues(Path file, int line, Map<String, ParsedValue> entries, List<ConfigValues> schedules) {
    /** The elements of a list, or one scalar, or nothing for a key without a value. */
    record ParsedValue(ConfigKey<?> key, int line, List<?> elements) {}

    <T> List<T> getList(ConfigKey<T> key) {
        ParsedValue value = entries.get(key.path());
        return value == null
                ? List.of()
                : value.elements().stream().map(key.type()::cast).toList();
    }

    <T> Optional<T> find(ConfigKey<T> key) {
        return getList(key).stream().findFirst();
    }

    <T> T require(ConfigKey<T> key) {
        return requireList(key).get(0);
    }

    <T> List<T> requireList(ConfigKey<T> key) {
        List<T> elements = getList(key);
        if (elements.isEmpty()) {
            String section = key.path().substring(0, key.path().lastIndexOf('.'));
            throw new ConfigurationException(file, findLine(section, key.getName()), key.path() + " is required");
        }
        return elements;
    }

    /** Returns the key's path, or {@code defaultName} in the directory of the configuration file. */
    Path getPath(ConfigKey<Path> key, String defaultName) {
        return find(key).orElse(file.resolveSibling(defaultName));
    }

    /** Returns the content of a file that {@code key} names, without surrounding white space. */
    String readSecret(ConfigKey<Path> key, Path secretFile) {
        try {
            return Files.readString(secretFile).strip();
        } catch (IOException e) {
            // A configured value is not quoted: it could be the secret itself, pasted in place of its path.
            String problem =
                    ApiException.describeIoFailure(e).replace(find(key).isPresent() ? secretFile + ": " : "", "");
            throw createError(key, problem);
        }
    }

    ConfigurationException createError(ConfigKey<?> key, String problem) {
        return new ConfigurationException(file, findLine(key.path(), ""), key.path() + ": " + problem);
    }

    /** Builds a settings record, and reports its constructor's refusal at the line of the key that the message names. */
    <T> T buildSettings(String section, Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(
                    file, findLine(section, String.valueOf(e.getMessage())), section + ": " + e.getMessage());
        }
    }

    private int findLine(String section, String message) {
        String text = message.toLowerCase(Locale.ROOT).replace("_", "");
        return entries.values().stream()
                .filter(value -> value.key().path().startsWith(section))
                // As an unsigned number, -1 for a key that is not named sorts last.
                .min(Comparator.comparing(
                        value -> text.indexOf(value.key().getName().replace("_", "")), Integer::compareUnsigned))
                .map(ParsedValue::line)
                .orElse(line);
    }

    /** Returns the values that are set, by key path. */
    Map<String, Object> toMap() {
        Map<String, Object> values = new TreeMap<>();
        entries.values().stream()
                .filter(value -> !value.elements().isEmpty())
                .forEach(value -> values.put(
                        value.key().path(),
                        value.key().repeated()
                                ? value.elements()
                                : value.elements().get(0)));
        if (!schedules.isEmpty()) {
            values.put(
                    ConfigKeys.SCHEDULES,
                    schedules.stream().map(ConfigValues::toMap).toList());
        }
        return values;
    }
}
