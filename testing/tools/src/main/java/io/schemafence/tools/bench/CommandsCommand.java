package io.schemafence.tools.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.Scenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "commands",
        description = "Time list, show, status, verify, cleanup, download and more, through the CLI and the API.")
final class CommandsCommand extends ScenarioCommand {
    @Option(names = "--backups", paramLabel = "COUNT", description = "Retained backups (default: ${DEFAULT-VALUE}).")
    int backupCount = 5;

    CommandsCommand() {
        super(Scenario.MANY_TABLES);
        tableCount = 30;
        totalMegabytes = 20;
        changedTableCount = 10;
        changedMegabytes = 1;
    }

    @Override
    public Integer call() throws IOException {
        checkInput(backupCount > 0, "--backups must be positive, but is %s", backupCount);
        return super.call();
    }

    @Override
    String runScenario(BenchmarkEnvironment environment) {
        return new CommandBenchmark(environment, getOutput()).runBenchmark(backupCount);
    }
}
