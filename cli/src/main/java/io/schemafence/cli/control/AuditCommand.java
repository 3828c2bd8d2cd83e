package io.schemafence.cli.control;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemafence.cli.client.ApiCall;
import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.output.Formats;
import io.schemafence.cli.output.TextTable;
import io.schemafence.manager.history.AuditLog;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Show who did what, from the catalog, oldest first.")
final class AuditCommand extends Subcommand {
    /** The details that fit on a line. {@code --json} has all of them. */
    private static final List<String> DETAIL_POINTERS = List.of(
            "/id",
            "/ids",
            "/backup_id",
            "/result/status",
            "/reason/code",
            "/failure/code",
            "/held",
            "/paused",
            "/bytes_per_second",
            "/deleted_object_count");

    @Option(
            names = "--limit",
            paramLabel = "COUNT",
            description = "The number of records (default: the last ${DEFAULT-VALUE}).")
    int limit = AuditLog.DEFAULT_LIMIT;

    @Option(names = "--before", paramLabel = "POSITION", description = "Only the records before this position.")
    @Nullable
    Long beforePosition;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode entries = queryRepository(
                repository -> AuditLog.readEntries(
                        repository.getCatalog(), limit, requireNonNullElse(beforePosition, Long.MAX_VALUE)),
                ApiCall.of("GET", "audit").withParameter("limit", limit).withParameter("before", beforePosition));
        getOutput().printResult(entries, AuditCommand::renderEntries);
        long firstPosition = entries.path(0).path("position").asLong();
        if (firstPosition > 1) {
            getOutput().printMessage("For earlier records, add --before " + firstPosition + " or raise --limit.");
        }
        return ExitCode.SUCCESS;
    }

    private static String renderEntries(JsonNode entries) {
        TextTable table = new TextTable().addRow("POSITION", "TIME", "ACTOR", "ACTION", "DETAILS");
        entries.forEach(entry -> table.addRow(
                entry.path("position"),
                entry.path("time"),
                entry.path("actor"),
                entry.path("action"),
                renderDetails(entry.path("details"))));
        return table.toString();
    }

    private static String renderDetails(JsonNode details) {
        return DETAIL_POINTERS.stream()
                .filter(pointer -> !Formats.isAbsent(details.at(pointer)))
                .map(pointer -> pointer.substring(pointer.lastIndexOf('/') + 1) + "="
                        + Formats.formatValue(details.at(pointer)))
                .collect(Collectors.joining(" "));
    }
}
