package io.schemafence.cli.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.restore.RestoreText;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.OperationId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Stop a backup or a restore.")
final class CancelCommand extends Subcommand {
    @Parameters(paramLabel = "ID", description = "The ID of a running backup or restore.")
    @Nullable
    OperationId id;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode operation = getClient().sendRequest(ApiCall.cancelOperation(requireNonNull(id)));
        getOutput()
                .printResult(
                        operation, id instanceof BackupId ? BackupText::renderSummary : CancelCommand::renderRestore);
        return ExitCode.SUCCESS;
    }

    private static String renderRestore(JsonNode restore) {
        return restore.has("step")
                ? "Stopped planning " + restore.get("id").asText() + ". Nothing was changed."
                : RestoreText.renderSummary(restore);
    }
}
