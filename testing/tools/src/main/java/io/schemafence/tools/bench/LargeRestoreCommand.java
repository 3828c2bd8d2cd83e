package io.schemafence.tools.bench;

import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.LargeRestoreBenchmark;
import io.schemafence.testkit.bench.Scenario;
import picocli.CommandLine.Command;

@Command(
        name = "large-restore",
        description =
                "Restore six nodes with few large tables, a third of them in the log, into other tokens and their own.")
final class LargeRestoreCommand extends ScenarioCommand {
    LargeRestoreCommand() {
        super(Scenario.LARGE_RESTORE);
        store = BenchmarkSettings.Store.MINIO;
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        new ContinuousBenchmark(environment, getOutput().stderr()).storeBases();
        return new LargeRestoreBenchmark(environment).runRestores();
    }
}
