package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TableProblem.Kind;
import io.schemafence.protocol.id.HostId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Derives the result of every per-table check. Its cost follows the number of tables plus the number of findings. */
final class TableProblems {
    /** Nodes that agree on a problem are reported once. */
    private record ProblemKey(ByteString tableId, Kind kind, String detail) {}

    private final Map<ProblemKey, TableProblem> problems = new LinkedHashMap<>();
    private final Map<ByteString, TableDefinition> tablesById;

    private TableProblems(Map<ByteString, TableDefinition> tablesById) {
        this.tablesById = tablesById;
    }

    /**
     * Returns the problems of {@code tables}. A corrupt source file is returned as not preventing a restore, which
     * depends on the coverage of the other replicas.
     */
    static List<TableProblem> findProblems(
            List<TableDefinition> tables, FencedSnapshots fenced, List<StoredNode> nodes) {
        Map<ByteString, TableDefinition> tablesById = new HashMap<>(tables.size() * 2);
        tables.forEach(table -> tablesById.put(table.getId(), table));
        TableProblems found = new TableProblems(tablesById);
        for (StoredNode node : nodes) {
            found.addFindings(node.manifest());
        }
        tables.stream()
                .filter(table -> !table.getFillingRestoreId().isEmpty())
                .forEach(table -> found.addFillingTable(table.getId(), table.getFillingRestoreId()));
        fenced.truncations()
                .mixedTables()
                .forEach(tableId -> found.addProblem(
                        tableId.toBytes(),
                        Kind.TRUNCATED_DURING_SNAPSHOT,
                        "the table was truncated during every round of snapshots",
                        ByteString.EMPTY));
        fenced.metadata().response().getAccordTableIdsList().stream()
                .filter(tablesById::containsKey)
                .forEach(tableId -> found.addProblem(
                        tableId,
                        Kind.ACCORD_TABLE,
                        "Accord manages the table, so its files may lack acknowledged transactions",
                        ByteString.EMPTY));
        return List.copyOf(found.problems.values());
    }

    private void addFindings(NodeManifest manifest) {
        ByteString hostId = manifest.getHostId();
        manifest.getHeaderMismatchesList()
                .forEach(
                        finding -> addProblem(finding.getTableId(), Kind.HEADER_MISMATCH, finding.getDetail(), hostId));
        manifest.getCorruptSstablesList()
                .forEach(finding -> addProblem(
                        finding.getTableId(),
                        Kind.CORRUPT_SOURCE_FILE,
                        "on node " + HostId.fromBytes(hostId) + ", " + finding.getDetail(),
                        hostId));
        manifest.getFillingTablesList().forEach(finding -> addFillingTable(finding.getTableId(), finding.getDetail()));
    }

    private void addFillingTable(ByteString tableId, String restoreId) {
        addProblem(
                tableId,
                Kind.RESTORE_IN_PROGRESS,
                "restore " + restoreId + " had not finished filling the table",
                ByteString.EMPTY);
    }

    private void addProblem(ByteString tableId, Kind kind, String detail, ByteString hostId) {
        TableDefinition table = tablesById.getOrDefault(tableId, TableDefinition.getDefaultInstance());
        problems.computeIfAbsent(
                new ProblemKey(tableId, kind, detail),
                key -> TableProblem.newBuilder()
                        .setTableId(tableId)
                        .setKeyspace(table.getKeyspace())
                        .setTable(table.getName())
                        .setKind(kind)
                        .setDetail(detail)
                        .setHostId(hostId)
                        .setPreventsRestore(kind != Kind.CORRUPT_SOURCE_FILE)
                        .build());
    }
}
