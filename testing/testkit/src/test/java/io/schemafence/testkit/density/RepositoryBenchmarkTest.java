package io.schemafence.testkit.density;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.bench.Report;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryBenchmarkTest {
    @Test
    void cleanupRequestsDoNotGrowWithTheRetainedBackups(@TempDir Path directory) {
        Map<String, Double> small = runBenchmark(directory.resolve("small"), 12);
        // Both logs end equally far after a checkpoint.
        Map<String, Double> large = runBenchmark(directory.resolve("large"), 62);

        assertThat(large.get("cleanup after the oldest expires requests"))
                .isEqualTo(small.get("cleanup after the oldest expires requests"));
        assertThat(large.get("full cleanup requests")).isGreaterThan(3 * small.get("full cleanup requests"));
        assertThat(large.get("verified files")).isEqualTo(2 * 2_400);
    }

    private static Map<String, Double> runBenchmark(Path directory, int backupCount) {
        Report report = new Report(new PrintWriter(Writer.nullWriter()));
        new RepositoryBenchmark(directory, new RepositoryShape(2, backupCount, 2_400, 300), report).runBenchmark(true);
        return report.summarizeFigures(RepositoryBenchmark.MAIN_FIGURE).stream()
                .collect(Collectors.toMap(Report.Summary::figure, Report.Summary::median));
    }
}
