package io.schemafence.agent.download;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.schemafence.agent.restore.StagingClient;
import io.schemafence.protocol.plugin.PluginClient;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A child JVM that builds SSTables with Cassandra's own code, whose libraries conflict with ours. */
public final class ConverterProcess implements Closeable {
    private static final String MAIN_CLASS = "io.schemafence.plugin.restore.OfflineConverter";
    private static final List<String> OPENED_PACKAGES = List.of(
            "java.io",
            "java.lang",
            "java.lang.reflect",
            "java.nio",
            "java.util",
            "java.util.concurrent",
            "java.util.concurrent.atomic",
            "jdk.internal.misc",
            "jdk.internal.ref",
            "sun.nio.ch");

    private final Path socketDirectory = Files.createTempDirectory("schemafence");
    private final Path socketPath = socketDirectory.resolve("converter.sock");
    private final Process process;
    private final Path homeDirectory;
    private boolean ready;

    /** Launches the converter from the plugin's and Cassandra's jars under {@code homeDirectory}, without waiting. */
    public ConverterProcess(Path homeDirectory) throws IOException {
        this.homeDirectory = homeDirectory;
        process = new ProcessBuilder(buildCommand(homeDirectory, socketPath))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Returns when the converter listens. */
    StagingClient createClient() throws IOException {
        ready = ready || process.inputReader(StandardCharsets.UTF_8).lines().anyMatch("ready"::equals);
        if (!ready) {
            throw new IOException("The SSTable converter in " + homeDirectory + " has not started");
        }
        return new StagingClient(new PluginClient(socketPath), socketPath);
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        MoreFiles.deleteRecursively(socketDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private static List<String> buildCommand(Path homeDirectory, Path socketPath) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        OPENED_PACKAGES.forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        // Like cp, a download leaves syncing to the operating system.
        command.addAll(List.of(
                "-Xms256m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dcassandra.skip_sync=true"));
        String classpath =
                homeDirectory.resolve("plugin/*") + File.pathSeparator + homeDirectory.resolve("cassandra/*");
        command.addAll(List.of("-cp", classpath, MAIN_CLASS, socketPath.toString()));
        return command;
    }
}
