package io.schemafence.testkit.dataset;

import io.schemafence.testkit.dataset.Traffic.RequestKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Writes a line for each slow request: its kind, its scheduled Unix time in milliseconds, and its latency in microseconds. */
public final class SlowRequestLog implements AutoCloseable {
    private static final Duration MIN_LATENCY = Duration.ofMillis(5);

    private final PrintWriter writer;

    public SlowRequestLog(Path file) throws IOException {
        writer = new PrintWriter(Files.newBufferedWriter(file));
    }

    /** Records a request that has just ended. */
    public void recordRequest(RequestKind kind, long latencyNanos) {
        if (latencyNanos >= MIN_LATENCY.toNanos()) {
            writer.println(kind + " " + (System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(latencyNanos)) + " "
                    + TimeUnit.NANOSECONDS.toMicros(latencyNanos));
        }
    }

    @Override
    public void close() {
        writer.close();
    }
}
