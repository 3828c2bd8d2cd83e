package io.schemafence.tools.local;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.testkit.demo.Demo;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import picocli.CommandLine.Command;

/** Runs the {@link Demo}, and cleans up after Ctrl-C too. */
@Command(
        name = "demo",
        description = "Back up a live three-node cluster on this machine, destroy it, restore it and check every row.")
public final class DemoCommand extends Subcommand {
    @Override
    public Integer call() {
        Demo demo = new Demo(getOutput()::printMessage);
        return FailureCleanup.runCommand(demo::close, () -> {
            Demo.Result result = demo.run();
            demo.close();
            getOutput().printResult(result, json -> formatResult(result));
            return ExitCode.SUCCESS;
        });
    }

    private static String formatResult(Demo.Result result) {
        return String.format(
                Locale.ROOT,
                """
                Workload:           %,d writes and %,d schema changes acknowledged
                First backup:       %s
                Incremental backup: %s
                Restore:            all %,d rows of %,d tables are correct in a new cluster""",
                result.writeCount(),
                result.schemaChangeCount(),
                formatBackup(result.firstBackup()),
                formatBackup(result.incrementalBackup()),
                result.checkedRowCount(),
                result.checkedTableCount());
    }

    private static String formatBackup(JsonNode backup) {
        Duration duration = Duration.between(
                Instant.parse(backup.path("started_at").asText()),
                Instant.parse(backup.path("finished_at").asText()));
        return String.format(
                Locale.ROOT,
                "%s in %.2f s, %.1f MB of %.1f MB uploaded, schema at epoch %d",
                backup.path("status").asText(),
                duration.toMillis() / 1e3,
                backup.path("uploaded_bytes").asLong() / 1e6,
                backup.path("total_bytes").asLong() / 1e6,
                backup.path("schema_epoch").asLong());
    }
}
