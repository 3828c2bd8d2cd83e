package io.schemafence.agent.restore.worker;

import io.schemafence.protocol.error.AgentException;
import io.schemafence.protocol.plugin.StagingTarget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** How to start an SSTable worker: a JVM with the plugin's and Cassandra's jars, whose libraries conflict with ours. */
public record WorkerCommand(String javaExecutable, List<String> classpath, List<String> jvmFlags) {
    private static final String MAIN_CLASS = "io.schemafence.plugin.worker.WorkerMain";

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

    /** Together these keep the process under 2 GiB resident. */
    private static final List<String> MEMORY_FLAGS = List.of(
            "-Xmx1400m",
            "-Xms256m",
            "-Xmn160m",
            "-XX:+UseSerialGC",
            "-XX:MaxDirectMemorySize=192m",
            "-XX:ReservedCodeCacheSize=96m",
            "-XX:MetaspaceSize=128m",
            "-Djdk.nio.maxCachedBufferSize=262144");

    /** With the default limits, compiling Cassandra's deeply nested merge takes 20 s of CPU. See journal/log-conversion.md. */
    private static final List<String> COMPILER_FLAGS = List.of("-XX:FreqInlineSize=120", "-XX:InlineSmallCode=1000");

    private static final List<String> EXIT_FLAGS = List.of(
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+ErrorFileToStderr",
            "-XX:+DisplayVMOutputToStderr",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:-UsePerfData");

    /** Returns the command for a restore, which runs on the node's own JVM and jars. */
    public static WorkerCommand forNode(Path homeDirectory, StagingTarget node) {
        if (node.getClasspathCount() == 0) {
            throw new AgentException(
                    AgentException.Kind.REFUSED,
                    "The node runs an older version of the plugin; restart the node to load the installed one");
        }
        List<String> classpath =
                new ArrayList<>(List.of(homeDirectory.resolve("plugin/*").toString()));
        classpath.addAll(node.getClasspathList());
        return new WorkerCommand(node.getJavaExecutable(), classpath, List.of());
    }

    /** Returns the command for a host without a node, which runs on the Cassandra jars of the installation. */
    public static WorkerCommand forInstallation(Path homeDirectory) {
        return new WorkerCommand(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                List.of(
                        homeDirectory.resolve("plugin/*").toString(),
                        homeDirectory.resolve("cassandra/*").toString()),
                List.of());
    }

    ProcessBuilder createBuilder(Path socketPath, Path temporaryDirectory) {
        List<String> command = new ArrayList<>(List.of(javaExecutable));
        OPENED_PACKAGES.forEach(name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
        command.addAll(MEMORY_FLAGS);
        command.addAll(COMPILER_FLAGS);
        command.addAll(EXIT_FLAGS);
        // Cassandra's writer syncs a directory several times for each SSTable. The worker syncs each finished file
        // once.
        command.addAll(List.of(
                "-Dcassandra.skip_sync=true",
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-Djna.tmpdir=" + temporaryDirectory));
        // The worker has assertions if this process has them.
        command.add(WorkerCommand.class.desiredAssertionStatus() ? "-ea" : "-da");
        command.addAll(jvmFlags);
        command.addAll(
                List.of("-cp", String.join(java.io.File.pathSeparator, classpath), MAIN_CLASS, socketPath.toString()));
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("MALLOC_ARENA_MAX", "2");
        return builder;
    }
}
