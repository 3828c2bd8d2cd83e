package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.ConfigurationException;
import io.schemafence.cli.restore.RestoreText;
import io.schemafence.manager.api.ApiJson;
import io.schemafence.manager.restore.RestoreView;
import io.schemafence.protocol.id.OperationId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.backup.ResolvedSource;
import io.schemafence.repository.backup.SourceName;
import io.schemafence.repository.backup.SourceResolver;
import io.schemafence.repository.catalog.CatalogRefusalException;
import io.schemafence.repository.catalog.CatalogState;
import io.schemafence.repository.catalog.Refusal;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "show", description = "Show one backup with its proof, or one restore.")
final class ShowCommand extends Subcommand {
    @Parameters(
            paramLabel = "ID",
            description = "The ID of a backup, a recovery point or a restore, 'latest' or 'latest-point'.")
    String name = "";

    @Override
    public Integer call() throws InterruptedException {
        if (SourceName.Alias.findAlias(name).isEmpty() && OperationId.parse(name) instanceof RestoreId id) {
            getOutput().printResult(readRestore(id), RestoreText::renderSummary);
        } else {
            ApiCall call = ApiCall.of("GET", "backups", name);
            JsonNode backup = addProgress(queryRepository(this::readBackup, call), call);
            getOutput().printWarnings(backup);
            getOutput().printResult(backup, BackupText::renderDetails);
        }
        return ExitCode.SUCCESS;
    }

    private JsonNode readBackup(Repository repository) {
        CatalogState state = repository.getCatalog().read();
        ResolvedSource resolved = new SourceResolver(repository.getStore(), state).resolveRestorable(name);
        return ApiJson.addWarnings(
                BackupViews.showBackup(repository.getStore(), state, resolved.source()), resolved.warnings());
    }

    /** A read-only restore is not in the catalog: only its manager knows it. */
    private JsonNode readRestore(RestoreId id) throws InterruptedException {
        ApiCall call = ApiCall.getOperation(id);
        return queryRepository(
                repository -> repository
                        .getCatalog()
                        .read()
                        .findRestore(id)
                        .map(entry -> addProgress(ApiJson.toTree(RestoreView.describeEntry(entry)), call))
                        .or(() -> askManagers(call))
                        .orElseThrow(() -> new CatalogRefusalException(
                                Refusal.NOT_FOUND, "Restore " + id + " is neither in the catalog nor on a manager")),
                call);
    }

    /** Progress is not stored, so it is shown only if a manager answers. */
    private JsonNode addProgress(JsonNode operation, ApiCall call) {
        return operation.path("status").asText().equals("running")
                ? askManagers(call).orElse(operation)
                : operation;
    }

    private Optional<JsonNode> askManagers(ApiCall call) {
        try {
            return getClient().findResponse(call);
        } catch (ConfigurationException | IllegalArgumentException e) {
            getOutput().printMessage("Cannot ask a manager for progress: " + e.getMessage());
            return Optional.empty();
        }
    }
}
