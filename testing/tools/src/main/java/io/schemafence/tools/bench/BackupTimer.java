package io.schemafence.tools.bench;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.schemafence.testkit.bench.BackupFigures;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.bench.TimedBackup;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.dataset.Traffic;
import java.io.PrintWriter;
import java.util.function.Supplier;

/** Measures the time to restorable of a cluster under traffic. An attempt with another result does not stop the clock. */
record BackupTimer(
        Supplier<JsonNode> requester, Traffic traffic, double storeRequestSeconds, Report report, PrintWriter stdout) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    record Result(TimedBackup timed, Traffic.ObservedBackup observed) {}

    /** Reports the figures as {@code name}, and prints the arguments of {@code check} for the backup's restore. */
    @CanIgnoreReturnValue
    Result measureBackup(String name) {
        StreamPrefix initialPrefix = traffic.getPrefix();
        TimedBackup timed = repeatUntilRestorable(name);
        Traffic.ObservedBackup observed =
                new Traffic.ObservedBackup(timed.backup().path("id").asText(), traffic.listExpectedRows(initialPrefix));
        stdout.println(
                "backup " + observed.id() + " must restore " + Joiner.on(' ').join(observed.expectedRows()));
        return new Result(timed, observed);
    }

    /** Stops the traffic, and prints its stream as the {@code --read} option of a later step. */
    void stopTraffic() {
        traffic.close();
        stdout.println("wrote " + traffic.getPrefix());
    }

    private TimedBackup repeatUntilRestorable(String name) {
        long requestUnixMillis = System.currentTimeMillis();
        long startNanos = System.nanoTime();
        for (int attemptCount = 1; ; attemptCount++) {
            JsonNode backup = requester.get();
            if (backup.path("status").asText().equals("restorable")) {
                double seconds = (System.nanoTime() - startNanos) / 1e9;
                BackupFigures.reportBackup(report, name, startNanos, backup);
                return new TimedBackup(requestUnixMillis, seconds, storeRequestSeconds, backup);
            }
            checkState(
                    attemptCount < MAX_ATTEMPT_COUNT,
                    "none of %s attempts is restorable; the last is %s",
                    attemptCount,
                    backup);
            report.addSample(backup.path("status").asText() + " attempt s", (System.nanoTime() - startNanos) / 1e9);
            stdout.println("attempt " + backup.path("id").asText() + ": "
                    + backup.path("reason").asText());
        }
    }
}
