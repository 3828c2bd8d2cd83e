package io.schemafence.tools.bench;

import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.LoadBenchmark;
import io.schemafence.testkit.bench.Scenario;
import io.schemafence.testkit.cluster.ServiceProcess;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "client-latency",
        description =
                "Like 'loaded', under Shenandoah, without schema changes, and with four processors for each node and its agent.")
final class ClientLatencyCommand extends ScenarioCommand {
    @Option(
            names = "--cpu-cgroup",
            paramLabel = "DIR",
            description = "Give each agent a cgroup in this directory, as under systemd. Needs root.")
    @Nullable
    Path cpuCgroup;

    ClientLatencyCommand() {
        super(Scenario.CLIENT_LATENCY);
        requestOption.usesApi = true;
        runCount = 20;
        windowSeconds = 8;
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        for (int number = 1; cpuCgroup != null && number <= nodeCount; number++) {
            ServiceProcess agent = environment.getSource().getAgent(number);
            agent.stop();
            agent.setCpuCgroup(cpuCgroup.resolve("schemafence-agent" + number));
            agent.start();
        }
        LoadBenchmark benchmark = new LoadBenchmark(environment);
        benchmark.pinProcessors();
        var unused = benchmark.measureLatency();
        return "WRITE overall p99 ratio";
    }
}
