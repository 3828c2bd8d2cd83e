package io.schemafence.tools.bench;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --directory} option of the one-machine benchmarks. */
final class DirectoryOption {
    @Option(
            names = "--directory",
            paramLabel = "DIR",
            description = "Parent of the temporary data (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    Path getParentDirectory() {
        return parentDirectory.toAbsolutePath();
    }
}
