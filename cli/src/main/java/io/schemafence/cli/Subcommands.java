package io.schemafence.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The table of commands. Classes are named by strings and loaded on demand, because picocli inspects every registered
 * command by reflection at each start (journal/cli-start-up.md).
 */
final class Subcommands {
    private static final Map<String, String> CLASS_NAMES = new LinkedHashMap<>();

    static {
        CLASS_NAMES.put("token", "setup.TokenCommand");
        CLASS_NAMES.put("completion", "CompletionCommand");
    }

    private Subcommands() {}

    static List<String> getNames() {
        return List.copyOf(CLASS_NAMES.keySet());
    }

    /** Returns the command that {@code arguments} name, or all commands, for help and suggestions, if they name none. */
    static List<String> selectNames(String... arguments) {
        int index = 0;
        while (index < arguments.length
                && (arguments[index].startsWith("--config") || arguments[index].equals("--json"))) {
            index += arguments[index].equals("--config") ? 2 : 1;
        }
        return index < arguments.length && CLASS_NAMES.containsKey(arguments[index])
                ? List.of(arguments[index])
                : getNames();
    }

    static Class<?> loadClass(String name) {
        try {
            return Class.forName("io.schemafence.cli." + CLASS_NAMES.get(name));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("The class of command " + name + " is missing", e);
        }
    }
}
