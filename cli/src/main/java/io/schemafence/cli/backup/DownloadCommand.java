package io.schemafence.cli.backup;

import static io.schemafence.protocol.input.InvalidInputException.checkInput;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import io.schemafence.agent.download.BackupDownloader;
import io.schemafence.agent.download.DownloadRequest;
import io.schemafence.agent.download.DownloadResult;
import io.schemafence.agent.download.IncompleteDownloadException;
import io.schemafence.agent.restore.worker.SstableWorker;
import io.schemafence.agent.restore.worker.WorkerCommand;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.SelectionOptions;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import io.schemafence.manager.api.ApiException;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.protocol.selection.TableSet;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.OlderTables;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceName;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.BackupEntry;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.manifest.RootManifests;
import io.schemafence.repository.verify.CopyScanner;
import io.schemafence.repository.verify.DamageRecorder;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "download", description = "Write a backup as plain SSTable directories and schema.cql.")
final class DownloadCommand extends Subcommand {
    @Parameters(paramLabel = "ID", description = "The ID of a backup or a recovery point, 'latest' or 'latest-point'.")
    String backup = "";

    @Option(
            names = "--output-directory",
            paramLabel = "DIR",
            required = true,
            description = "A new or empty directory.")
    Path outputDirectory = Path.of("");

    @Mixin
    SelectionOptions selection = new SelectionOptions();

    @Option(names = "--node", paramLabel = "HOST_ID", description = "Only this node's files.")
    Optional<HostId> node = Optional.empty();

    @Override
    public Integer call() throws IOException {
        TableSelection tables = selection.toSelection();
        // The worker starts while this JVM reads the catalog and the schema.
        try (SstableWorker worker = launchWorker();
                Repository repository = openRepository()) {
            CatalogState state = repository.getCatalog().read();
            CopyScanner copy = new CopyScanner(repository.getStore(), state);
            ResolvedSource resolved = new SourceResolver(repository.getStore(), state)
                    .resolveTables(
                            backup,
                            tables,
                            false,
                            source -> !repository.getCatalog().isOriginal(state)
                                    && copy.lacksObjects(source, List.of(TableSet.of(tables))));
            resolved.warnings().forEach(warning -> getOutput().printMessage("warning: " + warning));
            if (SourceName.parse(backup) == SourceName.Alias.LATEST_POINT) {
                nameOlderSources(repository, state, resolved.source(), tables);
            }
            BackupDownloader downloader = new BackupDownloader(repository, worker);
            String actor = "user:" + System.getProperty("user.name");
            DownloadResult result;
            try {
                result = downloader.downloadBackup(
                        new DownloadRequest(resolved.source().id(), outputDirectory, tables, node));
            } catch (IncompleteDownloadException e) {
                findRecorder(repository)
                        .ifPresent(
                                recorder -> recorder.recordKeys(actor, e.getDamagedKeys(), List.of(resolved.source())));
                throw new ApiException(
                        HttpURLConnection.HTTP_CONFLICT, "backup_damaged", String.valueOf(e.getMessage()));
            } catch (IOException | RuntimeException e) {
                findRecorder(repository)
                        .ifPresent(recorder -> recorder.recordCause(actor, e, List.of(resolved.source())));
                throw classifyFailure(e);
            }
            getOutput().printResult(result, DownloadCommand::renderResult);
            if (!result.droppedTables().isEmpty()) {
                getOutput().printMessage("warning: " + BackupDownloader.describeDroppedTables(result.droppedTables()));
            }
        }
        return ExitCode.SUCCESS;
    }

    /** One directory has one schema, so the tables of each earlier source need their own. */
    private void nameOlderSources(Repository repository, CatalogState state, BackupEntry point, TableSelection tables) {
        RootManifest root =
                RootManifests.read(repository.getStore(), point.requireResult().rootManifest());
        OlderTables.findSources(repository.getStore(), state, point, root, tables)
                .groups()
                .forEach(group -> getOutput().printMessage("warning: download separately " + group.describeTime()));
    }

    /** Returns empty for a copy of the repository, in which no damage is recorded. */
    private static Optional<DamageRecorder> findRecorder(Repository repository) {
        Catalog catalog = repository.getCatalog();
        return catalog.isOriginal(catalog.getCachedState())
                ? Optional.of(new DamageRecorder(repository.getStore(), catalog))
                : Optional.empty();
    }

    /** The failure of a table wraps the store's or the disk's, which determines the reason code. */
    private static ApiException classifyFailure(Exception failure) {
        ApiException own = ApiException.from(failure);
        return Throwables.getCausalChain(failure).stream()
                .map(ApiException::from)
                .filter(cause -> !cause.getReasonCode().equals(ApiException.INTERNAL_ERROR))
                .findFirst()
                .map(cause -> new ApiException(cause.getHttpStatus(), cause.getReasonCode(), own.getReason()))
                .orElse(own);
    }

    private static SstableWorker launchWorker() throws IOException {
        Path homeDirectory = Path.of(System.getProperty("schemafence.home"));
        checkInput(
                Files.isDirectory(homeDirectory.resolve("cassandra")),
                "download needs the full package, which has Cassandra's jars, but %s is the node package",
                homeDirectory);
        WorkerCommand command = WorkerCommand.forInstallation(homeDirectory);
        SstableWorker worker = new SstableWorker(Files.createTempDirectory("schemafence"), () -> command);
        worker.launchProcess();
        return worker;
    }

    private static String renderResult(JsonNode result) {
        return new TextTable()
                        .addRow("Backup", result.path("backup_id"))
                        .addRow("Directory", result.path("output_directory"))
                        .addRow("Nodes", result.path("node_count"))
                        .addRow("Tables", result.path("table_count"))
                        .addRow("SSTables", result.path("sstable_count"))
                        .addRow("Size", Formats.formatBytes(result.path("total_bytes")))
                + Formats.formatLines("Omitted dropped table: ", result.path("dropped_tables"))
                + Formats.formatLines("Warning: ", result.path("warnings"));
    }
}
