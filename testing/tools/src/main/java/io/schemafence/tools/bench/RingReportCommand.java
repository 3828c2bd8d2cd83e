package io.schemafence.tools.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.testkit.bench.MachineSample;
import io.schemafence.testkit.bench.TimeBreakdown;
import io.schemafence.testkit.bench.TimedBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "report", description = "Print where the time of backups went, with the machines' usage.")
final class RingReportCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "RESULTS", description = "The --results of 'backups', or some of its lines.")
    Path resultsFile = Path.of("");

    @Parameters(index = "1..*", paramLabel = "SAMPLES", description = "The output of 'sample' on each machine.")
    List<Path> sampleFiles = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        List<List<MachineSample>> machines = new ArrayList<>();
        for (Path file : sampleFiles) {
            machines.add(
                    Files.readAllLines(file).stream().map(MachineSample::parse).toList());
        }
        try (MappingIterator<TimedBackup> lines =
                new ObjectMapper().readerFor(TimedBackup.class).readValues(resultsFile.toFile())) {
            List<TimedBackup> backups = lines.readAll();
            checkInput(!backups.isEmpty(), "%s has no backup", resultsFile);
            System.out.println(TimeBreakdown.formatTables(backups, machines));
        }
        return 0;
    }
}
