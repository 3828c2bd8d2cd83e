package io.schemafence.tools.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.config.ConfigurationException;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.Output;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.testkit.bench.BenchmarkEnvironment;
import io.schemafence.testkit.bench.BenchmarkSettings;
import io.schemafence.testkit.bench.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;

/** Runs a benchmark in a new {@link BenchmarkEnvironment}, which is removed afterwards and on Ctrl-C. */
final class BenchmarkRunner {
    private BenchmarkRunner() {}

    /** Prints the figures of {@code benchmark}, which starts the environment and returns the name of its main figure. */
    static void runBenchmark(
            Output output, BenchmarkSettings settings, Function<BenchmarkEnvironment, String> benchmark)
            throws IOException {
        settings.config().forEach(BenchmarkRunner::checkConfigValue);
        output.printMessage("Setting up with the seed " + settings.seed());
        Report report = new Report(output.stderr());
        try (BenchmarkEnvironment environment = new BenchmarkEnvironment(settings, report)) {
            Runtime.getRuntime().addShutdownHook(new Thread(environment::close));
            ReportOutput.printReport(output, report, benchmark.apply(environment));
        }
    }

    /** Throws {@link IllegalArgumentException} unless the services would accept {@code --set key=value}. */
    private static void checkConfigValue(String key, String value) {
        ObjectNode document = JsonTrees.createObject();
        String pointer = "/" + key.replace('.', '/');
        int nameIndex = pointer.lastIndexOf('/');
        document.withObject(pointer.substring(0, nameIndex)).put(pointer.substring(nameIndex + 1), value);
        try {
            Configuration.parse(Path.of("schemafence.yaml"), JsonTrees.format(document));
        } catch (ConfigurationException e) {
            throw new InvalidInputException("--set: " + e.getProblem(), e);
        }
    }
}
