package io.schemafence.tools.bench;

import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.Scenario;
import picocli.CommandLine.Command;

@Command(
        name = "slow-store",
        description =
                "Back up three nodes under traffic to a store with variable latency, and count the serial requests.")
final class SlowStoreCommand extends ScenarioCommand {
    SlowStoreCommand() {
        super(Scenario.SLOW_STORE);
        store = BenchmarkSettings.Store.MINIO;
        storeLatencyMillis = 60;
        writeRate = 5_000;
        runCount = 10;
        windowSeconds = 13;
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        ContinuousBenchmark benchmark =
                new ContinuousBenchmark(environment, getOutput().stderr());
        benchmark.storeBases();
        return benchmark.measureBackups(tableCount);
    }
}
