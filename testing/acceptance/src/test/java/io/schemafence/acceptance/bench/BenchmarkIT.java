package io.schemafence.acceptance.bench;

import static io.schemafence.acceptance.bench.Benchmarks.runBenchmark;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.process.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkIT {
    @Test
    void checksEachBackupAndPrintsTheMainFigureLast(@TempDir Path directory) {
        CommandResult result = runBenchmark("small", directory);

        assertThat(result.stdout()).contains("checked rows: median 3000.000 (2000.000 to 4000.000, n=3)");
        assertThat(result.stdout().lines()).last().asString().startsWith("incremental backup s: median");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void timesEachCommandAndRestoresAfterTheCleanups(@TempDir Path directory) {
        assertThat(runBenchmark("commands --backups 2", directory).stdout())
                .contains("cleanup API s: median", "download CLI s: median", "checked rows: median 4000.000");
    }
}
