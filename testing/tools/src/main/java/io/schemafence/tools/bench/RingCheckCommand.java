package io.schemafence.tools.bench;

import io.schemafence.testkit.dataset.Differences;
import io.schemafence.testkit.dataset.RowChecker;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.scale.Ring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "check", description = "Read every row, and compare with the acknowledged rows.")
final class RingCheckCommand implements Callable<Integer> {
    @Mixin
    RingOptions options = new RingOptions();

    @Mixin
    RowOptions rows = new RowOptions();

    @Option(names = "--no-counters", description = "Skip the counter table, which recovery points omit.")
    boolean countersSkipped;

    @Option(names = "--differences", paramLabel = "FILE", description = "Write every difference to this file.")
    @Nullable
    Path outputFile;

    @Option(
            names = "--source-differences",
            paramLabel = "FILE",
            description =
                    "The --differences of a check of the source ring. Those are counted, and do not fail this check.")
    List<Path> sourceFiles = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        Set<String> sourceDifferences = new HashSet<>();
        for (Path file : sourceFiles) {
            sourceDifferences.addAll(Files.readAllLines(file));
        }
        Differences differences = new Differences(sourceDifferences);
        Ring ring = options.openRing();
        RowChecker checker = new RowChecker(ring.getDataset(), rows.parsePrefixes(ring.getDataset()), differences);
        try (RowClient client = ring.openClient()) {
            long rowCount = countersSkipped
                    ? checker.checkTablesExceptCounters(client, rows::isInShard)
                    : checker.checkTables(client, rows::isInShard);
            System.out.println("checked rows: " + rowCount);
            System.out.println("differences that the source had too: " + differences.countSourceDifferences());
        } finally {
            if (outputFile != null) {
                Files.write(outputFile, differences.listDifferences());
            }
        }
        return 0;
    }
}
