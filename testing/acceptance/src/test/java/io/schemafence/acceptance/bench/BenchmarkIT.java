package io.schemafence.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.testkit.process.CommandResult;
import io.schemafence.testkit.process.Installation;
import io.schemafence.testkit.process.Polling;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    private static CommandResult runBenchmark(String scenario, Path directory) {
        return runBenchmark(scenario, 20, directory);
    }

    private static CommandResult runBenchmark(String scenario, int tableCount, Path directory) {
        String options = " --tables " + tableCount
                + " --megabytes 2 --changed-tables 5 --changed-megabytes 1 --runs 1 --seed 1 --heap 512m --directory";
        List<String> arguments = new ArrayList<>(List.of(("bench " + scenario + options).split(" ")));
        arguments.add(directory.toString());
        return CommandResult.runCommand(
                        Installation.getCurrent().buildCliCommand(List.of(), arguments), Map.of(), Polling.TIMEOUT)
                .requireSuccess();
    }
}
