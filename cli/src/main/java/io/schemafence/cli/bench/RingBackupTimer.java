package io.schemafence.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import io.schemafence.testkit.bench.BackupFigures;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.dataset.Traffic;
import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.scale.Ring;
import java.io.PrintWriter;

/** Measures the time to restorable of a ring under traffic. An attempt with another result does not stop the clock. */
record RingBackupTimer(Ring ring, Traffic traffic, Report report, PrintWriter stdout) {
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
            CommandResult result = ring.getCli().run("backup", "--json");
            if (result.exitCode() == 0 || attemptCount == MAX_ATTEMPT_COUNT) {
                return BackupFigures.reportBackup(
                        report, name, startNanos, result.requireSuccess().parseJson());
            }
            JsonNode backup = result.parseJson();
            report.addSample(backup.path("status").asText() + " attempt s", (System.nanoTime() - startNanos) / 1e9);
            stdout.println("attempt " + backup.path("id").asText() + ": "
                    + backup.path("reason").asText());
        }
    }
}
