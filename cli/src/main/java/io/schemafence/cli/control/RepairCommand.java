package io.schemafence.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.Confirmation;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.TextTable;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.repository.Repository;
import io.schemafence.repository.catalog.ManagerPolicy;
import io.schemafence.repository.repair.RepositoryRepair;
import java.io.IOException;
import java.time.Clock;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "repair",
        description =
                "Rewrite damaged metadata from its copies, and resume after the catalog has lost records. Needs no manager.")
final class RepairCommand extends Subcommand {
    private static final int THREAD_COUNT = 16;

    @Option(names = "--dry-run", description = "Report what is damaged, and write nothing.")
    boolean dryRun;

    /**
     * Frees the space of the backups whose records are lost. It is off by default because their files may hold the only
     * copy of recent rows. Turn it on once a newer backup is restorable. See journal/catalog-integrity.md.
     */
    @Option(
            names = "--discard-unlisted",
            description =
                    "Let 'cleanup --full' delete the objects of backups whose records are lost. Needs a manager of the owner.")
    boolean discardUnlisted;

    @Mixin
    Confirmation confirmation = new Confirmation();

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean discards = discardUnlisted && !dryRun;
        if (discards && confirmation.needsPrompt("--discard-unlisted")) {
            confirmation.askUser(getOutput(), "Let cleanup delete the objects of backups whose records are lost?");
        }
        String actor = "user:" + System.getProperty("user.name");
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try (Repository repository =
                Repository.openForWriting(getConfiguration().getRepositorySettings())) {
            Set<String> descriptorKeys = repository.repairDescriptor(dryRun);
            RepositoryRepair repair = new RepositoryRepair(repository.getStore(), Clock.systemUTC(), executor);
            ObjectNode report = (ObjectNode) ApiJson.toTree(repair.repairRepository(actor, dryRun));
            descriptorKeys.forEach(report.withArrayProperty("rewritten_keys")::add);
            if (discards) {
                // Only a manager can prove that its cluster owns the repository.
                getClient().sendRequest(ApiCall.of("POST", "repository", "discard-unlisted"));
            }
            getOutput().printResult(report, this::renderReport);
            return ExitCode.SUCCESS;
        } finally {
            executor.shutdownNow();
        }
    }

    private String renderReport(JsonNode report) {
        String faultlessText = report.path("lost_positions").isEmpty()
                ? "no record is lost"
                : "only the audit log lacks records; a checkpoint has their effect";
        TextTable table = new TextTable()
                .addRow(
                        "Catalog",
                        report.hasNonNull("fault") ? report.path("fault").asText() : faultlessText);
        report.path("rewritten_keys").forEach(key -> table.addRow(dryRun ? "Would rewrite" : "Rewritten", key));
        report.path("lost_positions").forEach(position -> table.addRow("Lost record", position));
        report.path("damaged_backups").forEach(id -> table.addRow("Damaged backup", id));
        report.path("damaged_points").forEach(id -> table.addRow("Damaged point", id));
        report.path("unlisted_writers")
                .forEach(id -> table.addRow(discardUnlisted && !dryRun ? "Discarded" : "Unlisted, kept", id));
        if (report.hasNonNull("fault") && dryRun) {
            return table
                    + "\nHolds and settings in the lost records cannot be recovered. An unlisted backup returns only if its records are intact.";
        }
        return table
                + (report.hasNonNull("fault")
                        ? "\nBackups and cleanup resume. Holds and settings in the lost records are not in effect, so no policy expires a backup until you have set them again and run `schemafence retention forget "
                                + ManagerPolicy.REPAIR_NAME + "`."
                        : "");
    }
}
