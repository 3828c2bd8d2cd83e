package io.schemafence.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;

/** The figures of one finished {@code schemafence backup}. */
public final class BackupFigures {
    private BackupFigures() {}

    /** Adds the samples of {@code backup}, whose command started at {@code startNanos}, and returns its ID. */
    public static String reportBackup(Report report, String name, long startNanos, JsonNode backup) {
        report.addSample(name + " s", (System.nanoTime() - startNanos) / 1e9);
        Instant startTime = Instant.parse(backup.path("started_at").asText());
        Instant finishTime = Instant.parse(backup.path("finished_at").asText());
        report.addSample(
                name + " in manager s", Duration.between(startTime, finishTime).toMillis() / 1e3);
        report.addSample(name + " uploaded MB", backup.path("uploaded_bytes").asLong() / 1e6);
        report.addSample(name + " total GB", backup.path("total_bytes").asLong() / 1e9);
        report.addSample(name + " missing nodes", backup.path("missing_nodes").size());
        return backup.path("id").asText();
    }
}
