package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.client.ManagerClient;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.JsonTrees;
import io.schemafence.cli.output.ProgressLine;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "cleanup", description = "Delete the objects that nothing references.")
final class CleanupCommand extends Subcommand {
    @Option(names = "--dry-run", description = "Count the objects that would be deleted.")
    boolean dryRun;

    /** {@link io.schemafence.repository.cleanup.CleanupOptions} says what this gains and why it is off. */
    @Option(names = "--full", description = "Examine every object, not only those of the backups that changed.")
    boolean full;

    @Override
    public Integer call() throws InterruptedException {
        ManagerClient client = getClient();
        ApiCall call = ApiCall.of("PUT", "cleanups", UUID.randomUUID().toString())
                .withBody(JsonTrees.createObject().put("dry_run", dryRun).put("full", full));
        JsonNode report = client.awaitOperation(
                client.sendRequest(call), call, new ProgressLine(getOutput(), cleanup -> "Cleanup is running"));
        getOutput().printResult(report, this::renderReport);
        return ExitCode.SUCCESS;
    }

    private String renderReport(JsonNode report) {
        long unknownCount = report.path("unknown_object_count").asLong();
        long seriesCount = report.path("expired_series_count").asLong();
        return (dryRun ? "Would delete " : "Deleted ")
                + report.path("deleted_object_count").asLong() + " objects ("
                + (report.path("unmeasured_object_count").asLong() > 0 ? "at least " : "")
                + Formats.formatBytes(report.path("deleted_bytes")) + ")."
                + (unknownCount > 0
                        ? "\nKept " + unknownCount + " objects whose writer the catalog does not know."
                        : "")
                + (seriesCount > 0
                        ? "\n" + (dryRun ? "Would expire up to " : "Expired ") + seriesCount
                                + " series of recovery points, because the repository is full."
                        : "")
                + (report.path("store_full").asBoolean() && !dryRun
                        ? "\nThe repository is still full. A bucket or a quota can take minutes to notice a deletion."
                                + " If it stays full, add space, or expire backups or shorten continuous.window and repeat the command."
                        : "");
    }
}
