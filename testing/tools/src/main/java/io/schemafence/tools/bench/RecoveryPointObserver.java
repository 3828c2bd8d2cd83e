package io.schemafence.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.common.util.concurrent.AbstractScheduledService;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.testkit.bench.Report;
import io.schemafence.testkit.dataset.StreamPrefix;
import io.schemafence.testkit.dataset.Traffic;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Polls the recovery window, and reports the age that each point had when its successor was first listed. */
final class RecoveryPointObserver extends AbstractScheduledService implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** A point's time is a whole second, so the acknowledged requests are sampled this long before each. */
    private static final long SAMPLE_LEAD_MILLIS = 10;

    private final NavigableMap<Instant, StreamPrefix> prefixesByTime = new TreeMap<>();
    private final ManagerClient client;
    private final Traffic traffic;
    private final Report report;
    private final PrintWriter stdout;
    private @Nullable Instant newestPointTime;

    RecoveryPointObserver(ManagerClient client, Traffic traffic, Report report, PrintWriter stdout) {
        this.client = client;
        this.traffic = traffic;
        this.report = report;
        this.stdout = stdout;
    }

    void start() {
        startAsync().awaitRunning();
    }

    @Override
    protected Scheduler scheduler() {
        long delayMillis = Math.floorMod(-System.currentTimeMillis() - SAMPLE_LEAD_MILLIS, POLL_INTERVAL.toMillis());
        return Scheduler.newFixedRateSchedule(Duration.ofMillis(delayMillis), POLL_INTERVAL);
    }

    @Override
    protected void runOneIteration() {
        StreamPrefix prefix = traffic.getPrefix();
        prefixesByTime.put(Instant.now(), prefix);
        client.findResponse(ApiCall.of("GET", "recovery-window"))
                .map(response -> response.path("recovery_window"))
                .filter(JsonNode::isObject)
                .ifPresent(this::reportNewPoint);
    }

    private void reportNewPoint(JsonNode window) {
        Instant pointTime = Instant.parse(window.path("latest").asText());
        if (pointTime.equals(newestPointTime)) {
            return;
        }
        if (newestPointTime != null) {
            report.addSample(
                    "peak point age s",
                    Duration.between(newestPointTime, Instant.now()).toMillis() / 1e3);
        }
        newestPointTime = pointTime;
        report.addSample("point omitted tables", window.path("omitted_tables").size());
        Map.Entry<Instant, StreamPrefix> sample = prefixesByTime.floorEntry(pointTime);
        if (sample != null) {
            stdout.println("point " + window.path("latest_id").asText() + " must restore "
                    + Joiner.on(' ').join(traffic.listExpectedRows(sample.getValue())));
        }
    }

    @Override
    public void close() {
        stopAsync().awaitTerminated();
    }
}
