package io.schemafence.testkit.checker;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import io.schemafence.testkit.cluster.CqlSessions;
import io.schemafence.testkit.workload.History;
import io.schemafence.testkit.workload.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Checks any restored cluster against the history files of {@code WorkloadMain}. Exits 1 on a violation. */
@Command(name = "checker", mixinStandardHelpOptions = true)
public final class CheckerMain implements Callable<Integer> {
    @Option(names = "--contact-points", required = true, split = ",", description = "HOST or HOST:PORT.")
    List<String> contactPoints = new ArrayList<>();

    @Option(
            names = "--history",
            required = true,
            split = ",",
            description = "The file of every run on the source cluster.")
    List<Path> historyFiles = new ArrayList<>();

    @Option(
            names = "--requested-at",
            required = true,
            description = "A time before the backup's request, on the workload's clock.")
    Instant requestTime = Instant.EPOCH;

    @Option(
            names = "--finished-at",
            required = true,
            description = "A time after the backup's end, on the workload's clock.")
    Instant finishTime = Instant.EPOCH;

    @Option(names = "--consistency", description = "Of the reads. Default: QUORUM.")
    DefaultConsistencyLevel consistency = DefaultConsistencyLevel.QUORUM;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CheckerMain()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        List<Operation> operations = new ArrayList<>();
        for (Path file : historyFiles) {
            operations.addAll(History.readFile(file));
        }
        try (CqlSession session = CqlSessions.openSession(contactPoints)) {
            CheckReport report = new RestoreChecker(session, consistency)
                    .checkRestore(
                            operations,
                            new BackupWindow(
                                    History.convertToMicros(requestTime), History.convertToMicros(finishTime), false));
            System.out.println(report);
            return report.violations().isEmpty() && report.rowCount() > 0 ? 0 : 1;
        }
    }
}
