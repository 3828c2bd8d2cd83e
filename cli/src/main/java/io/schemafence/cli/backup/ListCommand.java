package io.schemafence.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.manager.api.SchemaHistory;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.repository.Repository;
import io.schemafence.repository.backup.BackupViews;
import io.schemafence.repository.backup.RecoveryWindow;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the backups, oldest first.")
final class ListCommand extends Subcommand {
    @Option(
            names = "--table",
            paramLabel = "KEYSPACE.TABLE",
            description =
                    "Only the backups that hold this table, and the last recovery point before each of its changes.")
    @Nullable
    String table;

    @Option(names = "--recovery-window", description = "List the recovery points and their gaps instead.")
    boolean recoveryWindow;

    @Override
    public Integer call() throws InterruptedException {
        if (recoveryWindow) {
            if (table != null) {
                throw new InvalidInputException("--recovery-window cannot be combined with --table " + table);
            }
            getOutput()
                    .printResult(
                            queryRepository(
                                    repository -> RecoveryWindow.readListingWithDamage(
                                            repository.getStore(), repository.getCatalog()),
                                    ApiCall.of("GET", "recovery-window")),
                            RecoveryWindowText::renderListing);
            return ExitCode.SUCCESS;
        }
        JsonNode backups =
                queryRepository(this::listBackups, ApiCall.of("GET", "backups").withParameter("table", table));
        getOutput().printResult(backups, table == null ? BackupText::renderList : BackupText::renderTableHistory);
        return ExitCode.SUCCESS;
    }

    private List<?> listBackups(Repository repository) {
        return table == null
                ? BackupViews.listBackups(repository.getCatalog().read())
                : new SchemaHistory(repository).listSourcesOfTable(table);
    }
}
