package io.schemafence.testkit.process;

import com.google.common.collect.ImmutableList;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The class data archives with which the JVMs of a full build's tests start (journal/build-time.md). */
public enum ClassArchive {
    SCHEMAFENCE("lib"),
    CASSANDRA("cassandra", "testnode");

    /** If set, each JVM writes the names of its classes to a file in this directory, and uses no archive. */
    public static final String LIST_DIRECTORY_PROPERTY = "schemafence.class.lists";

    private final ImmutableList<String> subdirectories;

    ClassArchive(String... subdirectories) {
        this.subdirectories = ImmutableList.copyOf(subdirectories);
    }

    /** A JVM uses the archive only if its class path begins with this one. */
    public String getClasspath() {
        return subdirectories.stream()
                .map(Installation.getCurrent()::getClasspath)
                .collect(Collectors.joining(File.pathSeparator));
    }

    public Path getFile() {
        return Installation.getCurrent()
                .homeDirectory()
                .resolve("test-archives")
                .resolve(name().toLowerCase(Locale.ROOT) + ".jsa");
    }

    /** Returns the flags of {@code profile}, and for the light one those that select this archive, if the build has it. */
    public List<String> getFlags(JvmProfile profile) {
        return Stream.concat(profile.getFlags().stream(), profile == JvmProfile.LIGHT ? streamFlags() : Stream.empty())
                .toList();
    }

    private Stream<String> streamFlags() {
        String listDirectory = System.getProperty(LIST_DIRECTORY_PROPERTY);
        if (listDirectory != null) {
            return Stream.of("-XX:DumpLoadedClassList=" + listDirectory + "/" + name() + "-%p");
        }
        // Another JDK or class path ignores the archive, with a warning that would go to stdout.
        return Files.exists(getFile())
                ? Stream.of("-XX:SharedArchiveFile=" + getFile(), "-Xlog:disable", "-Xlog:all=warning,cds*=off:stderr")
                : Stream.empty();
    }
}
