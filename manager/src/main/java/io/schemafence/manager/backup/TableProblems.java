package io.schemafence.manager.backup;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.NodeManifest;
import io.schemafence.protocol.format.RootManifestOrBuilder;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TableProblem.Kind;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the result of every per-table check. Its cost follows the number of findings. */
final class TableProblems {
    /** With one of these, only the reporting node does not count toward the table's coverage. */
    static final Set<Kind> REPLICA_KINDS =
            Set.of(Kind.CORRUPT_SOURCE_FILE, Kind.ACCORD_TABLE, Kind.UNFINISHED_TRANSACTIONS, Kind.OMITTED_FROM_POINT);

    /** Nodes that agree on a problem are reported once. */
    private record ProblemKey(ByteString tableId, Kind kind, String detail) {}

    private final Map<ProblemKey, TableProblem> problems = new LinkedHashMap<>();
    private final BackupTables tables;

    private TableProblems(BackupTables tables) {
        this.tables = tables;
    }

    /**
     * Returns the problems of {@code tables}. One of {@link #REPLICA_KINDS} is returned as not preventing a restore, which
     * depends on the coverage of the other replicas.
     */
    static List<TableProblem> findProblems(
            BackupId id, BackupTables tables, FencedSnapshots fenced, List<StoredNode> nodes) {
        TableProblems found = new TableProblems(tables);
        for (StoredNode node : nodes) {
            found.addFindings(node.manifest());
        }
        tables.streamFillingTables()
                .forEach(table -> found.addFillingTable(table.getId(), table.getFillingRestoreId()));
        found.addOmissions(nodes, id.isPoint());
        fenced.restoreIdsByTable().forEach(found::addFillingTable);
        fenced.tablesDroppedByRestores().stream()
                .map(DroppedByRestore::toProblem)
                .forEach(problem -> found.problems.put(
                        new ProblemKey(problem.getTableId(), problem.getKind(), problem.getDetail()), problem));
        fenced.truncations()
                .mixedTables()
                .forEach(tableId -> found.addProblem(
                        tableId.toBytes(),
                        Kind.TRUNCATED_DURING_SNAPSHOT,
                        "the table was truncated during every round of snapshots",
                        ByteString.EMPTY));
        return Stream.concat(
                        found.problems.values().stream(),
                        new TransactionProblems(tables, fenced, nodes).findProblems().stream())
                .toList();
    }

    /** Returns the tables that lack a quorum because of problems of their replicas, such as an omission from a point. */
    static Set<TableId> findUncoveredTableIds(RootManifestOrBuilder root) {
        return root.getTableProblemsList().stream()
                .filter(problem -> REPLICA_KINDS.contains(problem.getKind()) && problem.getPreventsRestore())
                .map(problem -> TableId.fromBytes(problem.getTableId()))
                .collect(Collectors.toSet());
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

    /** A table that was dropped before the capture, and that no node saved, has no definition and is not part of the point. */
    private void addOmissions(List<StoredNode> nodes, boolean isPoint) {
        Map<TableId, BitSet> nodeIndexesByTable = new TreeMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            for (ByteString id : nodes.get(index).manifest().getUnsavedTableIdsList()) {
                nodeIndexesByTable
                        .computeIfAbsent(TableId.fromBytes(id), unused -> new BitSet())
                        .set(index);
            }
        }
        nodeIndexesByTable.forEach((id, nodeIndexes) -> {
            TableDefinition table = tables.findTable(id.toBytes()).orElse(null);
            if (table != null) {
                String detail = (isPoint ? "the recovery point" : "the backup") + " omits it on "
                        + nodeIndexes.cardinality() + " of " + nodes.size()
                        + (isPoint ? " nodes, where it has no base" : " nodes, which had begun to drop it");
                problems.put(
                        new ProblemKey(table.getId(), Kind.OMITTED_FROM_POINT, detail),
                        TableProblem.newBuilder()
                                .setTableId(table.getId())
                                .setKeyspace(table.getKeyspace())
                                .setTable(table.getName())
                                .setKind(Kind.OMITTED_FROM_POINT)
                                .setDetail(detail)
                                .setHostId(nodes.get(nodeIndexes.nextSetBit(0))
                                        .manifest()
                                        .getHostId())
                                .setNodeBitmap(ByteString.copyFrom(nodeIndexes.toByteArray()))
                                .build());
            }
        });
    }

    private void addFillingTable(ByteString tableId, String restoreId) {
        addProblem(
                tableId,
                Kind.RESTORE_IN_PROGRESS,
                "restore " + restoreId + " had not finished filling the table",
                ByteString.EMPTY);
    }

    private void addProblem(ByteString tableId, Kind kind, String detail, ByteString hostId) {
        TableDefinition table = tables.findTable(tableId).orElse(TableDefinition.getDefaultInstance());
        problems.computeIfAbsent(
                new ProblemKey(tableId, kind, detail),
                key -> TableProblem.newBuilder()
                        .setTableId(tableId)
                        .setKeyspace(table.getKeyspace())
                        .setTable(table.getName())
                        .setKind(kind)
                        .setDetail(detail)
                        .setHostId(hostId)
                        .setPreventsRestore(!REPLICA_KINDS.contains(kind))
                        .build());
    }
}
