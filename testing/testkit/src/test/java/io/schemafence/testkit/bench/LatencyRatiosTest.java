package io.schemafence.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LatencyRatiosTest {
    @Test
    void poolsEachKindOfWindowAndResamplesPairs() {
        StringWriter output = new StringWriter();
        List<Histogram> run = List.of(
                createWindow("warm-up", 1000, 2000),
                createWindow("control", 1000, 100),
                createWindow("catch-up", 1000, 900),
                createWindow("background", 1000, 110),
                createWindow("backup", 1, 300),
                createWindow("control", 1000, 50),
                createWindow("background", 1000, 100),
                createWindow("backup", 1, 100));
        LatencyRatios.reportRatios(
                Stream.concat(run.stream(), run.stream()).toList(), new Report(new PrintWriter(output)));

        assertThat(output.toString().lines())
                .contains(
                        "WRITE pooled p99 ratio: 3.000",
                        "WRITE pooled p99 ratio lower bound: 2.000",
                        "WRITE overall p99 ratio: 1.100",
                        "WRITE overall p99 ratio upper bound: 2.000",
                        "WRITE background p99 ratio: 1.100",
                        "WRITE catch-up p99 ratio: 9.000",
                        "WRITE control-to-control p99 ratio: 0.500")
                .noneMatch(line -> line.startsWith("DDL pooled"));
    }

    private static Histogram createWindow(String name, int requestCount, long latencyNanos) {
        Histogram window = new Histogram(3);
        window.recordValueWithCount(latencyNanos, requestCount);
        window.setTag("WRITE-" + name);
        return window;
    }
}
