package io.schemafence.manager.restore.plan;

import com.google.common.collect.Maps;
import io.schemafence.protocol.format.CoverageLevel;
import io.schemafence.protocol.format.RingNode;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.id.HostId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Pairs each target node with the source node that replicated exactly the same ranges. */
final class OwnFilesMatching {
    private OwnFilesMatching() {}

    private record Rack(String datacenter, String name) {}

    private record RackPair(Rack source, Rack target) {}

    /** Returns the source host ID for each target host ID. */
    static Map<String, String> matchNodes(
            RootManifest root, List<RingNode> targetNodes, Map<String, String> datacenters, Findings findings) {
        if (root.getCoverage() != CoverageLevel.COVERAGE_LEVEL_ALL) {
            findings.addProblem("--own-files needs a backup with coverage all");
        }
        List<RingNode> sourceNodes = root.getNodesList().stream()
                .map(SavedNode::getNode)
                .filter(node -> node.getTokensCount() > 0)
                .toList();
        if (sourceNodes.size() != targetNodes.size()) {
            findings.addProblem(
                    "--own-files needs " + sourceNodes.size() + " nodes, but the target has " + targetNodes.size());
        }
        Map<Set<Long>, RingNode> sourcesByTokens = Maps.newHashMapWithExpectedSize(sourceNodes.size());
        sourceNodes.forEach(node -> sourcesByTokens.put(Set.copyOf(node.getTokensList()), node));
        Map<String, String> matches = new HashMap<>();
        Set<RackPair> rackPairs = new HashSet<>();
        for (RingNode target : targetNodes) {
            RingNode source = sourcesByTokens.get(Set.copyOf(target.getTokensList()));
            if (source == null
                    || !datacenters
                            .getOrDefault(source.getDatacenter(), source.getDatacenter())
                            .equals(target.getDatacenter())) {
                findings.addProblem("--own-files: no source node has the tokens and datacenter of "
                        + target.getAddress() + "; --dry-run prints the source's tokens");
                continue;
            }
            matches.put(
                    HostId.fromBytes(target.getHostId()).toString(),
                    HostId.fromBytes(source.getHostId()).toString());
            rackPairs.add(new RackPair(
                    new Rack(source.getDatacenter(), source.getRack()),
                    new Rack(target.getDatacenter(), target.getRack())));
        }
        if (rackPairs.stream().map(RackPair::source).distinct().count() != rackPairs.size()
                || rackPairs.stream().map(RackPair::target).distinct().count() != rackPairs.size()) {
            findings.addProblem("--own-files needs the nodes to be grouped into racks as in the source");
        }
        return matches;
    }
}
