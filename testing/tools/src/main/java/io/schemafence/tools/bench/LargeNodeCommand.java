package io.schemafence.tools.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.store.ObjectStore;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.Scenario;
import io.schemafence.testkit.dataset.Dataset;
import io.schemafence.testkit.density.BaseInjector;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "large-node",
        description =
                "Back up one node with 9,000 tables and the generated files of 3.3 TB, at 50,000 writes a second.")
final class LargeNodeCommand extends ScenarioCommand {
    @Option(
            names = "--files",
            paramLabel = "COUNT",
            description = "Generated files in the bases of the tables without rows (default: ${DEFAULT-VALUE}).")
    int fileCount = 720_000;

    LargeNodeCommand() {
        super(Scenario.LARGE_NODE);
        store = BenchmarkSettings.Store.MINIO;
        writeRate = 50_000;
        runCount = 10;
        windowSeconds = 13;
    }

    @Override
    public Integer call() throws IOException {
        checkInput(fileCount >= 0, "--files must not be negative, but is %s", fileCount);
        checkInput(
                fileCount == 0 || countRealTables() < tableCount,
                "--files needs --tables above %s, but that is %s",
                countRealTables(),
                tableCount);
        return super.call();
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        ContinuousBenchmark benchmark =
                new ContinuousBenchmark(environment, getOutput().stderr());
        benchmark.storeBases();
        if (fileCount > 0) {
            try (ObjectStore objects = environment.openRepositoryStore()) {
                BaseInjector.injectFiles(
                        environment.getSource(),
                        objects,
                        environment.getRepositoryDirectory(),
                        environment.getDataset(),
                        countRealTables(),
                        fileCount);
            }
            environment.getReport().measureSeconds("agent restart", benchmark::awaitBases);
        }
        return benchmark.measureBackups(Math.min(countRealTables(), tableCount));
    }

    /** The keyspaces after these tables have no rows. */
    private int countRealTables() {
        return Dataset.roundUpToKeyspace(changedTableCount);
    }
}
