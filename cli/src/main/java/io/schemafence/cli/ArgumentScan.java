package io.schemafence.cli;

import org.jspecify.annotations.Nullable;

/**
 * What the start-up needs from the arguments before picocli has parsed them. A wrong guess costs only time.
 *
 * @param commandName the first argument that is not a global option, or empty
 */
record ArgumentScan(String commandName, @Nullable String configFile) {
    private static final String CONFIG_OPTION = "--config";

    static ArgumentScan of(String... arguments) {
        String commandName = "";
        String configFile = null;
        for (int index = 0; index < arguments.length; index++) {
            String argument = arguments[index];
            if (argument.equals(CONFIG_OPTION) && index + 1 < arguments.length) {
                configFile = arguments[++index];
            } else if (argument.startsWith(CONFIG_OPTION + "=")) {
                configFile = argument.substring(CONFIG_OPTION.length() + 1);
            } else if (commandName.isEmpty() && !argument.equals("--json")) {
                commandName = argument;
            }
        }
        return new ArgumentScan(commandName, configFile);
    }
}
