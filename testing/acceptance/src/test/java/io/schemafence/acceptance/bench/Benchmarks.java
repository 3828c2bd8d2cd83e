package io.schemafence.acceptance.bench;

import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs a scenario of {@code schemafence bench} at a small size. */
final class Benchmarks {
    private Benchmarks() {}

    static CommandResult runBenchmark(String scenario, Path directory) {
        return runBenchmark(scenario, 20, directory);
    }

    static CommandResult runBenchmark(String scenario, int tableCount, Path directory) {
        String options = " --tables " + tableCount
                + " --megabytes 2 --changed-tables 5 --changed-megabytes 1 --runs 1 --seed 1 --heap 512m --directory";
        List<String> arguments = new ArrayList<>(List.of(("bench " + scenario + options).split(" ")));
        arguments.add(directory.toString());
        return CommandResult.runCommand(
                        Installation.getCurrent().buildCliCommand(List.of(), arguments), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
    }
}
