package io.schemafence.cli.config;

import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * Checks a YAML file against {@link ConfigKeys}. It works on the node tree, which has line numbers and keeps each scalar
 * as written, so that YAML's own typing never turns {@code 010} into 8 or {@code no} into false.
 */
final class ConfigParser {
    private final Path file;
    private final Map<String, ConfigValues.ParsedValue> entries = new LinkedHashMap<>();
    private final Set<String> seenPaths = new HashSet<>();
    private final List<ConfigValues> schedules = new ArrayList<>();

    private ConfigParser(Path file) {
        this.file = file;
    }

    /** Parses {@code content}. Errors name the absolute path {@code file}, and relative paths start at its directory. */
    static ConfigValues parseContent(Path file, InputStream content) {
        LoaderOptions options = new LoaderOptions();
        options.setMergeOnCompose(true);
        try {
            Node root = new Composer(
                            new ParserImpl(new StreamReader(new UnicodeReader(content)), options),
                            new Resolver(),
                            options)
                    .getSingleNode();
            if (root == null) {
                throw new ConfigurationException(file + " is empty");
            }
            return new ConfigParser(file).parseValues("", root);
        } catch (MarkedYAMLException e) {
            // The full message quotes the line, which could hold a secret.
            String hint = String.valueOf(e.getContext()).contains("alias")
                    ? "; put a value that starts with * in quotes"
                    : "";
            throw new ConfigurationException(
                    file, e.getProblemMark().getLine() + 1, "invalid YAML: " + e.getProblem() + hint);
        } catch (YAMLException e) {
            throw new ConfigurationException(file + " is not a YAML file in UTF-8: " + e.getMessage());
        }
    }

    private ConfigValues parseValues(String prefix, Node node) {
        readMapping(prefix, node);
        return new ConfigValues(file, getLine(node), entries, schedules);
    }

    private void readMapping(String prefix, Node node) {
        if (node instanceof MappingNode mapping) {
            for (NodeTuple tuple : mapping.getValue()) {
                readEntry(prefix, tuple.getKeyNode(), tuple.getValueNode());
            }
        } else if (!node.getTag().equals(Tag.NULL)) {
            throw createError(node, "expected 'key: value' lines with the keys " + ConfigKeys.getChildNames(prefix));
        }
    }

    private void readEntry(String prefix, Node name, Node value) {
        String path = prefix + readScalar("a key", name);
        if (!seenPaths.add(path)) {
            throw createError(name, "duplicate key " + path);
        }
        Optional<ConfigKey<?>> key = ConfigKeys.findKey(path);
        boolean outsideSchedule = prefix.isEmpty() && path.startsWith(ConfigKeys.SCHEDULES + ".");
        if (outsideSchedule
                || (key.isEmpty() && ConfigKeys.getChildNames(path + ".").isEmpty())) {
            throw createError(name, "unknown key " + path + "; expected one of " + ConfigKeys.getChildNames(prefix));
        } else if (key.isPresent()) {
            entries.put(path, new ConfigValues.ParsedValue(key.get(), getLine(name), parseElements(key.get(), value)));
        } else if (path.equals(ConfigKeys.SCHEDULES)) {
            for (Node schedule : listElements(path, value)) {
                schedules.add(new ConfigParser(file).parseValues(path + ".", schedule));
            }
        } else {
            readMapping(path + ".", value);
        }
    }

    private List<?> parseElements(ConfigKey<?> key, Node value) {
        return (key.repeated() ? listElements(key.path(), value) : List.of(value))
                .stream().map(element -> parseScalar(key, element)).toList();
    }

    private Object parseScalar(ConfigKey<?> key, Node node) {
        String text = readScalar(key.path(), node);
        requireValue(key.path(), node);
        if (text.contains("${")) {
            throw createError(node, key.path() + " contains ${...}, but variables are not expanded in this file");
        }
        try {
            Object value = key.parser().apply(text);
            return value instanceof Path path ? file.resolveSibling(path) : value;
        } catch (IllegalArgumentException e) {
            throw createError(node, key.path() + ": " + e.getMessage());
        }
    }

    private String readScalar(String description, Node node) {
        if (node instanceof ScalarNode scalar) {
            return scalar.getValue().strip();
        }
        throw createError(node, description + " must be a single value, not a list or a mapping");
    }

    /** An unset template variable must not silently turn off encryption, shorten retention or widen a selection. */
    private void requireValue(String path, Node node) {
        if (node instanceof ScalarNode scalar
                && (scalar.getValue().isBlank() || node.getTag().equals(Tag.NULL))) {
            throw createError(node, path + " has no value; set one or remove the key");
        }
    }

    private List<Node> listElements(String path, Node node) {
        if (node instanceof SequenceNode sequence) {
            return sequence.getValue();
        }
        requireValue(path, node);
        return List.of(node);
    }

    private ConfigurationException createError(Node node, String message) {
        return new ConfigurationException(file, getLine(node), message);
    }

    private static int getLine(Node node) {
        return node.getStartMark().getLine() + 1;
    }
}
