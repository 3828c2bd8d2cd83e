package io.schemafence.repository.coverage;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.KeyspaceCoverage;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.TableProblem;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Calls {@link SavedCoverage}, which walks the ring, once for all tables with the same replicas and problems. Thread-safe. */
public final class SavedCoverageCache {
    private record ProblemNodes(ByteString hostId, ByteString nodeBitmap) {}

    private record Query(List<Integer> groupIndexes, Set<ProblemNodes> problems, Set<HostId> excludedNodes) {}

    private final Map<Query, ImmutableRangeSet<Long>> results = new ConcurrentHashMap<>();
    private final RootManifest root;
    private final ListMultimap<ByteString, TableProblem> problemsByTable;
    private final ListMultimap<String, Integer> groupIndexesByKeyspace;

    public SavedCoverageCache(RootManifest root) {
        this.root = root;
        problemsByTable = Multimaps.index(root.getTableProblemsList(), TableProblem::getTableId);
        List<List<String>> groups = Stream.<List<String>>concat(
                        root.getOwnershipList().stream().map(KeyspaceOwnership::getKeyspacesList),
                        root.getKeyspaceCoverageList().stream().map(KeyspaceCoverage::getKeyspacesList))
                .toList();
        ImmutableListMultimap.Builder<Integer, String> keyspacesByIndex = ImmutableListMultimap.builder();
        for (int index = 0; index < groups.size(); index++) {
            keyspacesByIndex.putAll(index, groups.get(index));
        }
        groupIndexesByKeyspace = keyspacesByIndex.build().inverse();
    }

    /** See {@link SavedCoverage#findRangesAtRisk}. */
    public ImmutableRangeSet<Long> findRangesAtRisk(String keyspace, TableId table, Set<HostId> excludedNodes) {
        Set<ProblemNodes> problems = problemsByTable.get(table.toBytes()).stream()
                .map(problem -> new ProblemNodes(problem.getHostId(), problem.getNodeBitmap()))
                .collect(Collectors.toSet());
        return results.computeIfAbsent(
                new Query(groupIndexesByKeyspace.get(keyspace), problems, Set.copyOf(excludedNodes)),
                query -> TokenRanges.toRangeSet(SavedCoverage.findRangesAtRisk(root, keyspace, table, excludedNodes)));
    }
}
