package io.schemafence.tools.bench;

import io.schemafence.cli.command.Subcommand;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.density.RepositoryBenchmark;
import io.schemafence.testkit.density.RepositoryShape;
import io.schemafence.testkit.process.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "density",
        description =
                "Run list, verify, restore planning and cleanup on a generated repository. Its packs have no content.")
final class DensityCommand extends Subcommand {
    @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes (default: ${DEFAULT-VALUE}).")
    int nodeCount = 120;

    @Option(names = "--backups", paramLabel = "COUNT", description = "Retained backups (default: ${DEFAULT-VALUE}).")
    int backupCount = 720;

    @Option(names = "--files", paramLabel = "COUNT", description = "Files of each node (default: ${DEFAULT-VALUE}).")
    int fileCount = 720_000;

    @Option(
            names = "--packs",
            paramLabel = "COUNT",
            description = "Packs of 16 MiB of each node (default: ${DEFAULT-VALUE}).")
    int packCount = 198_000;

    @Option(names = "--full-cleanup", description = "Also time a cleanup that examines every object.")
    boolean includeFullCleanup;

    @Mixin
    DirectoryOption directoryOption = new DirectoryOption();

    @Override
    public Integer call() throws IOException {
        RepositoryShape shape = new RepositoryShape(nodeCount, backupCount, fileCount, packCount);
        Path directory =
                Files.createTempDirectory(Files.createDirectories(directoryOption.getParentDirectory()), "bench");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> Directories.deleteRecursively(directory)));
        Report report = new Report(getOutput().stderr());
        RepositoryBenchmark benchmark = new RepositoryBenchmark(directory, shape, report);
        benchmark.runBenchmark(includeFullCleanup);
        benchmark.measureListCommand();
        ReportOutput.printReport(getOutput(), report, RepositoryBenchmark.MAIN_FIGURE);
        return 0;
    }
}
