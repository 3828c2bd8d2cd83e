package io.schemafence.plugin.loader;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The Java agent's entry point. The JVM keeps the first version of this package that it loads, so the package only
 * replaces the running plugin with the one in a given directory, and its arguments must stay compatible.
 *
 * <p>The arguments are the socket's path and, optionally after a newline, the directory of the plugin's jars.
 *
 * <p>The package is compiled for Java 11, Cassandra's oldest, because a JVM exits if it cannot load a premain class.
 */
public final class PluginLoader {
    private static final int MIN_JAVA_VERSION = 17;

    private static @Nullable AutoCloseable runningPlugin;

    private PluginLoader() {}

    /** Runs for {@code -javaagent}. Never throws, because that would stop the JVM. */
    public static void premain(@Nullable String arguments) {
        try {
            agentmain(arguments);
        } catch (Exception | LinkageError e) {
            System.err.println("The schemafence plugin did not load: " + (e.getCause() == null ? e : e.getCause()));
        }
    }

    /** Runs for the attach API, which reports an exception to the attaching process. */
    public static synchronized void agentmain(@Nullable String arguments) throws Exception {
        if (arguments == null || arguments.isBlank()) {
            throw new IllegalArgumentException("Expected -javaagent:schemafence-plugin.jar=SOCKET_PATH");
        }
        if (Runtime.version().feature() < MIN_JAVA_VERSION) {
            throw new IllegalStateException(
                    "It needs Java " + MIN_JAVA_VERSION + " or later, but Cassandra runs on Java " + Runtime.version());
        }
        List<Path> paths = arguments.lines().map(Path::of).collect(Collectors.toList());
        Path jarDirectory = paths.size() > 1 ? paths.get(1) : findOwnDirectory();
        Class<?> pluginClass = PluginClassLoader.open(jarDirectory).loadClass("io.schemafence.plugin.Plugin");
        AutoCloseable previousPlugin = runningPlugin;
        runningPlugin = null;
        if (previousPlugin != null) {
            previousPlugin.close();
        }
        runningPlugin = (AutoCloseable)
                pluginClass.getMethod("start", Path.class, Path.class).invoke(null, paths.get(0), jarDirectory);
    }

    private static Path findOwnDirectory() throws URISyntaxException {
        return Path.of(PluginLoader.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI())
                .resolveSibling("");
    }
}
