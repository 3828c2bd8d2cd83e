package io.schemafence.tools.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.cli.command.Subcommand;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.Scenario;
import io.schemafence.testkit.bench.Shape;
import io.schemafence.testkit.history.HistoryBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "history",
        description = "Take 720 backups of one node in a row, with compaction, retention and cleanup.")
final class HistoryCommand extends Subcommand {
    @Option(names = "--backups", paramLabel = "COUNT", description = "Backups to take (default: ${DEFAULT-VALUE}).")
    int backupCount = 720;

    @Option(
            names = "--retained",
            paramLabel = "COUNT",
            description = "Backups that retention keeps (default: ${DEFAULT-VALUE}).")
    int retainedCount = 720;

    @Option(
            names = "--tables",
            paramLabel = "COUNT",
            description = "Tables, of which a tenth change (default: ${DEFAULT-VALUE}).")
    int tableCount = 100;

    @Option(
            names = "--megabytes",
            paramLabel = "MB",
            description = "Initial payload; each backup adds 0.2%% (default: ${DEFAULT-VALUE}).")
    long megabytes = 50;

    @Mixin
    DirectoryOption directoryOption = new DirectoryOption();

    @Override
    public Integer call() throws IOException {
        checkInput(
                backupCount > 0 && retainedCount > 0,
                "--backups and --retained must be positive, but are %s and %s",
                backupCount,
                retainedCount);
        Shape shape = new Shape(
                1, tableCount, megabytes * 1_000_000, Math.max(1, tableCount / 10), megabytes * 2_000, 1_000, "1g");
        BenchmarkSettings settings = new BenchmarkSettings(
                Scenario.SMALL,
                shape,
                backupCount,
                ThreadLocalRandom.current().nextLong(1_000_000_000),
                BenchmarkSettings.Store.DIRECTORY,
                List.of(),
                directoryOption.getParentDirectory(),
                0,
                Duration.ZERO,
                Duration.ZERO,
                Map.of("retention.last", Integer.toString(retainedCount)));
        BenchmarkRunner.runBenchmark(getOutput(), settings, environment -> {
            new HistoryBenchmark(environment).runBenchmark(backupCount);
            return HistoryBenchmark.MAIN_FIGURE;
        });
        return 0;
    }
}
