package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.agent.upload.DigestWarmUp;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.MonitoredBackups;
import io.schemafence.repository.backup.SourceName;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Reason;
import io.schemafence.repository.verify.BackupVerifier;
import io.schemafence.repository.verify.VerifyOptions;
import io.schemafence.repository.verify.VerifyReport;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description =
                "Check a backup's manifests and that its objects exist. Marks a damaged backup, except in a copy of the repository.")
final class VerifyCommand extends Subcommand {
    @Parameters(paramLabel = "ID", description = "The ID of a backup or a recovery point, 'latest' or 'latest-point'.")
    String backup = "";

    @Option(names = "--read-data", description = "Also read the data and check its checksums.")
    boolean readData;

    @Option(
            names = "--sample",
            paramLabel = "PERCENT",
            description = "Read a random part of the data. Implies --read-data.")
    @Nullable
    String sample;

    @Option(names = "--node", paramLabel = "HOST_ID", description = "Only this node's files.")
    Optional<HostId> node = Optional.empty();

    /**
     * Marks damage when the repository is opened under another address than the managers use. It is off by default because a
     * record would fork a replica. Turn it on for another path to the original. See journal/catalog-integrity.md.
     */
    @Option(names = "--record", description = "Mark damage even if the repository's address is that of a copy.")
    boolean record;

    @Override
    public Integer call() {
        if (sample != null && !sample.matches("[0-9]*\\.?[0-9]+%?")) {
            throw new InvalidInputException("--sample must be a percentage such as 5 or 0.5, but is '" + sample + "'");
        }
        VerifyOptions options = new VerifyOptions(
                readData || sample != null, sample == null ? 100 : Double.parseDouble(sample.replace("%", "")), node);
        if (options.readData()) {
            DigestWarmUp.startInBackground();
        }
        try (Repository repository = openRepository()) {
            CatalogState state = repository.getCatalog().read();
            List<JsonNode> results = selectBackups(repository, state).stream()
                    .map(entry -> verifyBackup(repository, state, entry, options))
                    .toList();
            // The output is one document, so a damaged backup takes precedence over a newer one.
            JsonNode printed = results.stream()
                    .filter(result -> !isIntact(result))
                    .findFirst()
                    .orElse(results.get(0));
            getOutput().printResult(printed, json -> renderReport(json, options));
            results.stream()
                    .filter(result -> !result.equals(printed))
                    .forEach(result -> getOutput()
                            .printMessage("Backup " + result.path("id").asText() + " of another schedule is "
                                    + (isIntact(result) ? "intact." : "damaged.")));
            return isIntact(printed) ? ExitCode.SUCCESS : ExitCode.FAILURE;
        }
    }

    private List<BackupEntry> selectBackups(Repository repository, CatalogState state) {
        List<BackupEntry> monitored = SourceName.parse(backup) == SourceName.Alias.LATEST
                ? new MonitoredBackups(state).listUsable()
                : List.of();
        return monitored.isEmpty()
                ? List.of(new SourceResolver(repository.getStore(), state).resolveNewest(backup))
                : monitored;
    }

    private JsonNode verifyBackup(Repository repository, CatalogState state, BackupEntry entry, VerifyOptions options) {
        BackupVerifier verifier = new BackupVerifier(repository.getStore(), repository.getCatalog());
        VerifyReport report = record || repository.getCatalog().isOriginal(state)
                ? verifier.verifyBackup("user:" + System.getProperty("user.name"), entry, options)
                : checkCopy(verifier, entry, options);
        // A check that does not read everything can miss damage that an earlier one has recorded.
        BackupEntry verified = new SourceResolver(
                        repository.getStore(), repository.getCatalog().getCachedState())
                .resolveNewest(report.id().value());
        BackupStatus status = verified.getStatus();
        boolean intact = report.intact() && (status != BackupStatus.DAMAGED || report.catalogError() != null);
        if (report.intact() && !intact) {
            getOutput()
                    .printMessage(
                            "An earlier verification found damage. Only 'verify --read-data' of the whole backup can clear it.");
        }
        return ((ObjectNode) ApiJson.toTree(report))
                .put("intact", intact)
                .put("status", status.toString())
                .put("reason", verified.findReason().map(Reason::message).orElse(null));
    }

    private static boolean isIntact(JsonNode result) {
        return result.path("intact").asBoolean();
    }

    private static VerifyReport checkCopy(BackupVerifier verifier, BackupEntry entry, VerifyOptions options) {
        VerifyReport report = verifier.checkBackup(entry, options);
        boolean changesStatus = !report.intact() || (entry.damage() != null && options.readsEverything());
        return changesStatus
                ? report.withCatalogError(
                        "This is a copy of the repository, or its format is 1; --record writes to it anyway")
                : report;
    }

    private static String renderReport(JsonNode report, VerifyOptions options) {
        TextTable table = new TextTable()
                .addRow("Backup", report.path("id"))
                .addRow("Result", isIntact(report) ? "intact" : "damaged")
                .addRow("Status", report.path("status"))
                .addRowIfPresent("Reason", report.path("reason"))
                .addRow("Nodes", report.path("node_count"))
                .addRow("Files", report.path("file_count"))
                .addRow("Objects", report.path("object_count"))
                .addRow(
                        "Data read",
                        options.readData()
                                ? Formats.formatBytes(report.path("read_bytes"))
                                : "none; add --read-data to check checksums")
                .addRowIfPresent("Catalog not updated", report.path("catalog_error"));
        report.path("problems")
                .forEach(problem -> table.addRow(
                        "Problem",
                        problem.path("key").asText() + ": "
                                + problem.path("detail").asText()));
        return table.toString();
    }
}
