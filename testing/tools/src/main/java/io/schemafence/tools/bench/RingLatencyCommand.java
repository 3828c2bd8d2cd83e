package io.schemafence.tools.bench;

import io.schemafence.testkit.bench.LatencyComparison;
import io.schemafence.testkit.bench.PauseSchedule;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.dataset.RowClient;
import io.schemafence.testkit.dataset.SlowRequestLog;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.scale.Ring;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.HdrHistogram.HistogramLogWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes backups of a ring under traffic, and compares client latency during and between them. */
@Command(
        name = "latency",
        description = "Write one stream at a fixed rate, and compare client latency during and between backups.")
final class RingLatencyCommand implements Callable<Integer> {
    private final PrintWriter stdout = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    private final Report report = new Report(stdout);

    @Mixin
    RingOptions options = new RingOptions();

    @Mixin
    TrafficOptions trafficOptions = new TrafficOptions();

    @Mixin
    BackupRequestOption requestOption = new BackupRequestOption();

    @Option(names = "--runs", paramLabel = "COUNT", description = "Timed backups (default: ${DEFAULT-VALUE}).")
    int runCount = 3;

    @Option(
            names = "--window-seconds",
            paramLabel = "SECONDS",
            description = "Traffic before each backup (default: ${DEFAULT-VALUE}).")
    int windowSeconds = 30;

    @Option(
            names = "--histogram-log",
            paramLabel = "FILE",
            description = "Write each window's latencies as an HdrHistogram log, to pool those of several rings.")
    Path histogramLog = Path.of("/dev/null");

    @Option(
            names = "--slow-request-log",
            paramLabel = "FILE",
            description = "Write each request of 5 ms or more, to align it with other events.")
    Path slowRequestLog = Path.of("/dev/null");

    @Option(
            names = "--cycle-seconds",
            paramLabel = "SECONDS",
            description =
                    "Use the pauses of the step 'pause', which must run with the same values, as control windows.")
    int cycleSeconds;

    @Override
    public Integer call() throws IOException {
        Ring ring = options.openRing();

        try (PrintStream log = new PrintStream(histogramLog.toFile(), StandardCharsets.UTF_8);
                SlowRequestLog slowRequests = new SlowRequestLog(slowRequestLog);
                RowClient client = ring.openClient();
                Traffic traffic = trafficOptions.startTraffic(client, ring.getDataset())) {
            traffic.setLatencyListener(slowRequests::recordRequest);
            BackupTimer timer = requestOption.createTimer(ring.getCli(), traffic, report, stdout);
            LatencyComparison comparison =
                    new LatencyComparison(traffic, report, new HistogramLogWriter(log)::outputIntervalHistogram);
            Duration window = Duration.ofSeconds(windowSeconds);
            if (cycleSeconds == 0) {
                comparison.compareWindows(runCount, window, timer::measureBackup);
            } else {
                comparison.compareWithPauses(
                        runCount,
                        window,
                        timer::measureBackup,
                        new PauseSchedule(Duration.ofSeconds(cycleSeconds), window));
            }
            timer.stopTraffic();
        }
        return 0;
    }
}
