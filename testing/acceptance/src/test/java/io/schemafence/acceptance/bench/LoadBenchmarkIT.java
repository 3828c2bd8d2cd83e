package io.schemafence.acceptance.bench;

import static io.schemafence.acceptance.bench.Benchmarks.runBenchmark;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.process.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scenarios whose clients write during the backups. */
class LoadBenchmarkIT {
    @Test
    void checksTheMixedWorkloadAndComparesWithPausedServices(@TempDir Path directory) {
        assertThat(runBenchmark("loaded --nodes 1 --write-rate 200 --window-seconds 4", directory)
                        .stdout())
                .containsPattern("checked rows: median .*, n=2\\)")
                .contains("WRITE background p99 ratio: median", "WRITE control-to-control p99 ratio: median");
    }

    @Test
    void backsUpGeneratedFilesAndRestoresTheOtherTables(@TempDir Path directory) {
        CommandResult result = runBenchmark(
                "large-node --store directory --files 8000 --write-rate 200 --window-seconds 2", 60, directory);

        assertThat(result.stdout())
                .containsPattern("backup under load total GB: median 3[0-9]\\.")
                .contains("checked rows: median", "agent GC percent: median", "plugin cores: median");
    }

    @Test
    void countsSerialRequestsOfASlowStore(@TempDir Path directory) {
        CommandResult result =
                runBenchmark("slow-store --store s3proxy --nodes 1 --write-rate 200 --window-seconds 2", directory);

        assertThat(result.stdout()).contains("checked rows: median", "serial store requests: median");
    }

    @Test
    void comparesKindsOfTablesAndRestoresAPoint(@TempDir Path directory) {
        CommandResult result = runBenchmark(
                "difficult --store directory --nodes 1 --write-rate 200 --window-seconds 1 --set continuous.window=30s",
                directory);

        assertThat(result.stdout())
                .contains("checked writes: median", "counter backup s: median")
                .containsPattern("\\n(\\d+) of \\1 points restorable; slowest kind .* over plain .*\\n?$");
    }
}
