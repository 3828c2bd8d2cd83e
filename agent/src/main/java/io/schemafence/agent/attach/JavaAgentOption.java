package io.schemafence.agent.attach;

import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The line of {@code cassandra-env.sh} that loads the plugin when the node starts. See journal/javaagent.md.
 *
 * @param cassandraConfig the node's {@code cassandra.yaml}, which is in the same directory
 */
public record JavaAgentOption(Path cassandraConfig, Path pluginDirectory, Path socketPath) {
    private static final String SUFFIX = " # schemafence";

    /** Cassandra's script splits its options at spaces, and expands globs in them. */
    private static final Pattern PLAIN_PATH = Pattern.compile("[\\w/.+@%:-]+");

    public Path getScript() {
        return cassandraConfig.resolveSibling("cassandra-env.sh");
    }

    /** A JVM exits if it cannot load the jar, so the line tries that first. Without a socket, the jar starts no plugin. */
    public String formatLine() {
        String option = "-javaagent:" + getJar();
        return "if \"${JAVA:-java}\" -Xmx32m %s -version > /dev/null 2>&1; then JVM_OPTS=\"$JVM_OPTS %s=%s\"; fi%s"
                .formatted(option, option, socketPath.toAbsolutePath(), SUFFIX);
    }

    /** Returns false also if the script is unreadable. */
    public boolean isInstalled() {
        try {
            return readLines().contains(formatLine());
        } catch (IOException e) {
            return false;
        }
    }

    /** Replaces the line of an earlier installation. */
    public void installLine() throws IOException {
        for (Path path : List.of(getJar(), socketPath.toAbsolutePath())) {
            if (!PLAIN_PATH.matcher(path.toString()).matches()) {
                throw new InvalidInputException("Cassandra's start script cannot pass the path '" + path
                        + "' to the JVM: use only ASCII letters, digits and the characters _/.+@%:-");
            }
        }
        writeLines(Stream.concat(streamOtherLines(), Stream.of(formatLine())));
    }

    public void removeLine() throws IOException {
        writeLines(streamOtherLines());
    }

    private Path getJar() {
        return pluginDirectory.toAbsolutePath().normalize().resolve("schemafence-plugin.jar");
    }

    private Stream<String> streamOtherLines() throws IOException {
        if (!Files.isWritable(getScript())) {
            throw new InvalidInputException(
                    getScript() + " is missing or not writable; use sudo, and check agent.cassandra_config");
        }
        return readLines().stream().filter(line -> !line.endsWith(SUFFIX));
    }

    private List<String> readLines() throws IOException {
        return Files.readAllLines(getScript(), StandardCharsets.ISO_8859_1);
    }

    /** Overwrites the file instead of replacing it, so that it keeps its owner, mode and links. */
    private void writeLines(Stream<String> lines) throws IOException {
        Files.writeString(getScript(), lines.collect(Collectors.joining("\n", "", "\n")), StandardCharsets.ISO_8859_1);
    }
}
