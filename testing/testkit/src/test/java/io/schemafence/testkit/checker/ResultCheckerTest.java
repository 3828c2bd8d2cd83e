package io.schemafence.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemafence.testkit.cluster.Documents;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResultCheckerTest {
    @Test
    void acceptsBackupThatIsListedUntilItExpires() {
        assertThat(findViolations(
                        createCommand(1, createBackup(), "backup"),
                        createListing(2, createBackup()),
                        createCommand(3, createBackup(), "expire", "first"),
                        createListing(4)))
                .isEmpty();
    }

    @Test
    void reportsBackupThatVanishesOrChangesStatus() {
        CommandRecord backup = createCommand(1, createBackup(), "backup");
        assertThat(findViolations(backup, createListing(2))).containsExactly(Violation.Kind.INCONSISTENT_RESULT);
        assertThat(findViolations(backup, createListing(2, createBackup().put("status", "incomplete"))))
                .containsExactly(Violation.Kind.INCONSISTENT_RESULT);
    }

    @Test
    void reportsSchemaBeforeSnapshotAndSchemaOfDataOnlyBackup() {
        assertThat(findViolations(createListing(1, createBackup().put("schema_epoch", 6))))
                .containsExactly(Violation.Kind.UNPROVEN_SCHEMA);
        assertThat(findViolations(createListing(1, createBackup().put("status", "data_only"))))
                .containsExactly(Violation.Kind.UNPROVEN_SCHEMA);
    }

    @Test
    void reportsWrongExitCodeAndWrongCoverage() {
        assertThat(findViolations(createCommand(1, createBackup().put("status", "incomplete"), "backup")))
                .containsExactly(Violation.Kind.INCONSISTENT_RESULT);
        assertThat(findViolations(createListing(1, createBackup().put("coverage", "insufficient"))))
                .containsExactly(Violation.Kind.INCONSISTENT_RESULT);
    }

    @Test
    void acceptsCoverageAllOnlyIfTheMissingNodeIsJoining() {
        ObjectNode backup = createBackup();
        backup.putArray("missing_nodes").addObject().put("address", "127.0.10.4");
        List<CommandRecord> commands = List.of(createCommand(2, backup, "backup"));
        assertThat(ResultChecker.checkResults(commands, Map.of("127.0.10.4", 25L)))
                .isEmpty();
        assertThat(ResultChecker.checkResults(commands, Map.of("127.0.10.4", 15L)))
                .hasSize(1);
        assertThat(ResultChecker.checkResults(commands, Map.of())).hasSize(1);
    }

    private static ObjectNode createBackup() {
        ObjectNode backup = Documents.JSON
                .createObjectNode()
                .put("id", "first")
                .put("status", "restorable")
                .put("coverage", "all")
                .put("schema_epoch", 7)
                .put("reason", "text")
                .put("reason_code", "code");
        backup.putArray("nodes").addObject().put("snapshot_epoch", 7);
        return backup;
    }

    private static CommandRecord createListing(int index, JsonNode... backups) {
        return createCommand(index, Documents.JSON.createArrayNode().addAll(List.of(backups)), "list");
    }

    private static CommandRecord createCommand(int index, JsonNode output, String... arguments) {
        return new CommandRecord(List.of(arguments), index * 10L, index * 10L + 1, 0, output);
    }

    private static List<Violation.Kind> findViolations(CommandRecord... commands) {
        return ResultChecker.checkResults(List.of(commands), Map.of()).stream()
                .map(Violation::kind)
                .toList();
    }
}
