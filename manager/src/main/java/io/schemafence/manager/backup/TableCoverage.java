package io.schemafence.manager.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.schemafence.manager.coverage.CoverageCheck;
import io.schemafence.manager.coverage.SavedReplica;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.id.HostId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes the coverage of tables toward which some saved nodes do not count, once for each distinct set of nodes. */
final class TableCoverage {
    private record Table(ByteString id, String keyspace) {}

    private final Map<Table, BitSet> excludedNodesByTable = new HashMap<>();
    private final CoverageCheck check;
    private final List<StoredNode> nodes;
    private final Map<HostId, SavedReplica> saved;

    TableCoverage(CoverageCheck check, List<StoredNode> nodes, Map<HostId, SavedReplica> saved) {
        this.check = check;
        this.nodes = nodes;
        this.saved = saved;
    }

    /** {@code nodeIndexes} refer to the constructor's {@code nodes}. */
    void excludeNodes(ByteString tableId, String keyspace, BitSet nodeIndexes) {
        excludedNodesByTable
                .computeIfAbsent(new Table(tableId, keyspace), table -> new BitSet())
                .or(nodeIndexes);
    }

    /** Returns, by table ID, the level of each table that was passed to {@link #excludeNodes}. */
    Map<ByteString, CoverageLevel> computeLevels() {
        Map<BitSet, Multimap<String, ByteString>> groups = new HashMap<>();
        excludedNodesByTable.forEach(
                (table, nodeIndexes) -> groups.computeIfAbsent(nodeIndexes, key -> HashMultimap.create())
                        .put(table.keyspace(), table.id()));
        Map<ByteString, CoverageLevel> levels = new HashMap<>();
        groups.forEach((nodeIndexes, tableIdsByKeyspace) -> {
            Map<HostId, SavedReplica> counted = new HashMap<>(saved);
            nodeIndexes.stream()
                    .forEach(index -> counted.remove(nodes.get(index).getHostId()));
            for (KeyspaceCoverage coverage : check.computeCoverage(tableIdsByKeyspace.keySet(), counted)) {
                for (String keyspace : coverage.getKeyspacesList()) {
                    tableIdsByKeyspace.get(keyspace).forEach(id -> levels.put(id, coverage.getLevel()));
                }
            }
        });
        return levels;
    }
}
