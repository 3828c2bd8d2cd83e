package io.schemafence.tools.bench;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import io.schemafence.testkit.bench.BackupFigures;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.dataset.Traffic;
import java.io.PrintWriter;
import java.util.function.Supplier;

/** Measures the time to restorable of a ring under traffic. An attempt with another result does not stop the clock. */
record RingBackupTimer(Supplier<JsonNode> requester, Traffic traffic, Report report, PrintWriter stdout) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Reports the figures as {@code name}, and prints the arguments of {@code check} for the backup's restore. */
    void measureBackup(String name) {
        Traffic.ObservedBackup backup = traffic.observeBackup(() -> repeatUntilRestorable(name));
        stdout.println(
                "backup " + backup.id() + " must restore " + Joiner.on(' ').join(backup.expectedRows()));
    }

    /** Stops the traffic, and prints its stream as the {@code --read} option of a later step. */
    void stopTraffic() {
        traffic.close();
        stdout.println("wrote " + traffic.getPrefix());
    }

    private String repeatUntilRestorable(String name) {
        long startNanos = System.nanoTime();
        for (int attemptCount = 1; ; attemptCount++) {
            JsonNode backup = requester.get();
            if (backup.path("status").asText().equals("restorable")) {
                return BackupFigures.reportBackup(report, name, startNanos, backup);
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
