package io.schemafence.testkit.process;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The jars of a build or a distribution, under the directory that the property {@code schemafence.home} names. */
public record Installation(Path homeDirectory) {
    public static final String MAIN_CLASS = "io.schemafence.cli.Main";

    public static Installation getCurrent() {
        String home =
                requireNonNull(System.getProperty("schemafence.home"), "system property schemafence.home is not set");
        return new Installation(Path.of(home).toAbsolutePath().normalize());
    }

    public static String getJavaExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** Returns a class path with every jar of {@code lib}, {@code cassandra}, {@code testnode} or {@code s3proxy}. */
    public String getClasspath(String subdirectory) {
        return homeDirectory.resolve(subdirectory) + "/*";
    }

    public Path getPluginJar() {
        return homeDirectory.resolve("plugin/schemafence-plugin.jar");
    }

    /** Returns the command line that runs {@code schemafence arguments}. */
    public List<String> buildCliCommand(List<String> jvmFlags, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(getJavaExecutable(), "-Dschemafence.home=" + homeDirectory));
        command.addAll(jvmFlags);
        command.addAll(List.of("-cp", getClasspath("lib"), MAIN_CLASS));
        command.addAll(arguments);
        return command;
    }
}
