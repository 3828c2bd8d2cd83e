package io.schemafence.tools.bench;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemafence.testkit.bench.LatencyComparison;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.TimeBreakdown;
import io.schemafence.testkit.bench.TimedBackup;
import io.schemafence.testkit.bench.WallClock;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.scale.Ring;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times backups of a ring under traffic. Their request times are predictable, so that {@code fault} can hit one. */
@Command(name = "backups", description = "Write one stream at a fixed rate, and measure the time to restorable.")
final class RingBackupsCommand implements Callable<Integer> {
    @Mixin
    RingOptions options = new RingOptions();

    @Mixin
    TrafficOptions trafficOptions = new TrafficOptions();

    @Mixin
    BackupRequestOption requestOption = new BackupRequestOption();

    @Option(names = "--runs", paramLabel = "COUNT", description = "Timed backups (default: ${DEFAULT-VALUE}).")
    int runCount = 20;

    @Option(
            names = "--interval-seconds",
            paramLabel = "SECONDS",
            description = "Request each backup at the next multiple of this in Unix time (default: ${DEFAULT-VALUE}).")
    int intervalSeconds = 31;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "SECONDS",
            description = "Traffic before the warm-up backup (default: ${DEFAULT-VALUE}).")
    int warmUpSeconds = 60;

    @Option(
            names = "--points",
            description = "Also report the age of the newest recovery point, and the rows that each must restore.")
    boolean observesPoints;

    @Option(
            names = "--results",
            paramLabel = "FILE",
            description = "Append each timed backup to this file, for 'report' (default: ${DEFAULT-VALUE}).")
    Path resultsFile = Path.of("backups.jsonl");

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkInput(intervalSeconds > 0, "--interval-seconds must be positive, but is %s", intervalSeconds);
        checkInput(runCount > 0, "--runs must be positive, but is %s", runCount);
        PrintWriter stdout = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        Report report = new Report(stdout);
        Ring ring = options.openRing();
        List<TimedBackup> backups = new ArrayList<>();
        try (RowClient client = ring.openClient();
                Traffic traffic = trafficOptions.startTraffic(client, ring.getDataset());
                RecoveryPointObserver observer = new RecoveryPointObserver(
                        BackupRequestOption.createClient(ring.getCli()), traffic, report, stdout)) {
            if (observesPoints) {
                observer.start();
            }
            TimeUnit.SECONDS.sleep(warmUpSeconds);
            BackupTimer timer = requestOption.createTimer(ring.getCli(), traffic, report, stdout);
            timer.measureBackup("warm-up backup");
            for (int run = 0; run < runCount; run++) {
                WallClock.awaitNextPeriod(Duration.ofSeconds(intervalSeconds), Duration.ZERO);
                TimedBackup backup =
                        timer.measureBackup(LatencyComparison.MEASURED_BACKUP).timed();
                backups.add(backup);
                Files.write(resultsFile, List.of(new ObjectMapper().writeValueAsString(backup)), CREATE, APPEND);
            }
            timer.stopTraffic();
        }
        stdout.println(TimeBreakdown.formatTables(backups, List.of()));
        report.summarizeFigures(LatencyComparison.MEASURED_BACKUP + " s").forEach(stdout::println);
        return 0;
    }
}
