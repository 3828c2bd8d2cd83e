package io.schemafence.manager.coverage;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.schemafence.protocol.format.DataGap;
import io.schemafence.protocol.format.KeyspaceOwnership;
import io.schemafence.protocol.format.NodeRanges;
import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.format.SavedNode;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.format.TokenRanges;
import io.schemafence.repository.catalog.DataLosses;
import io.schemafence.repository.cql.SystemKeyspaces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the nodes of a backup that have lost data in a range of which no other replica is intact. */
public final class LossCheck {
    private static final Set<DataGap.Cause> LOSS_CAUSES = Set.of(
            DataGap.Cause.FILES_LOST,
            DataGap.Cause.DISK_ROLLED_BACK,
            DataGap.Cause.REPLACED_NODE,
            DataGap.Cause.NODE_REMOVED,
            DataGap.Cause.JOINED_WITHOUT_STREAMING,
            DataGap.Cause.REPLICATION_CHANGED,
            DataGap.Cause.INHERITED);

    private LossCheck() {}

    public static DataLosses findLosses(RootManifest root) {
        List<SavedNode> nodes = root.getNodesList().stream()
                .filter(node -> node.getLossId() != 0 || isUnchecked(node))
                .toList();
        if (nodes.isEmpty()) {
            return DataLosses.NONE;
        }
        Map<ByteString, List<String>> keyspacesByHost = indexUnprotectedKeyspaces(root);
        Map<String, List<String>> keyspacesByLossId = new TreeMap<>();
        boolean unchecked = false;
        for (SavedNode node : nodes) {
            List<String> keyspaces = keyspacesByHost.getOrDefault(node.getNode().getHostId(), List.of());
            unchecked |= isUnchecked(node) && !keyspaces.isEmpty();
            if (node.getLossId() != 0) {
                keyspacesByLossId.put(HexFormat.of().toHexDigits(node.getLossId()), keyspaces);
            }
        }
        return new DataLosses(keyspacesByLossId, unchecked);
    }

    private static boolean isUnchecked(SavedNode node) {
        return node.getDataGapsList().stream().anyMatch(gap -> gap.getCause() == DataGap.Cause.UNCHECKED);
    }

    /** Returns, by host ID, the keyspaces of users or of roles in use in which one of the node's ranges has no other intact replica. */
    private static Map<ByteString, List<String>> indexUnprotectedKeyspaces(RootManifest root) {
        Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace = indexGaps(root);
        boolean usesRoles = root.getNodesList().stream().anyMatch(SavedNode::getRequiresAuthentication);
        Map<ByteString, List<String>> keyspacesByHost = new HashMap<>();
        for (KeyspaceOwnership ownership : root.getOwnershipList()) {
            Map<Map<ByteString, List<TokenRange>>, Set<ByteString>> hostsByGaps = new HashMap<>();
            for (String keyspace : ownership.getKeyspacesList()) {
                if (!SystemKeyspaces.contains(keyspace) || (usesRoles && keyspace.equals(SystemKeyspaces.AUTH))) {
                    hostsByGaps
                            .computeIfAbsent(
                                    gapsByKeyspace.getOrDefault(keyspace, Map.of()),
                                    gaps -> findUnprotectedHosts(ownership, gaps))
                            .forEach(host -> keyspacesByHost
                                    .computeIfAbsent(host, key -> new ArrayList<>())
                                    .add(keyspace));
                }
            }
        }
        return keyspacesByHost;
    }

    private static Map<String, Map<ByteString, List<TokenRange>>> indexGaps(RootManifest root) {
        Map<String, Map<ByteString, List<TokenRange>>> gapsByKeyspace = new HashMap<>();
        for (SavedNode node : root.getNodesList()) {
            node.getDataGapsList().stream()
                    .filter(gap -> LOSS_CAUSES.contains(gap.getCause()))
                    .forEach(gap -> gap.getKeyspacesList()
                            .forEach(keyspace -> gapsByKeyspace
                                    .computeIfAbsent(keyspace, key -> new HashMap<>())
                                    .computeIfAbsent(node.getNode().getHostId(), key -> new ArrayList<>())
                                    .addAll(gap.getRangesList())));
        }
        return gapsByKeyspace;
    }

    private static Set<ByteString> findUnprotectedHosts(
            KeyspaceOwnership ownership, Map<ByteString, List<TokenRange>> gapsByHost) {
        Map<ByteString, ImmutableRangeSet<Long>> intactByHost = new HashMap<>();
        RangeSet<Long> withOneReplica = TreeRangeSet.create();
        RangeSet<Long> withTwoReplicas = TreeRangeSet.create();
        for (NodeRanges node : ownership.getNodesList()) {
            ImmutableRangeSet<Long> intact = TokenRanges.toRangeSet(node.getRangesList())
                    .difference(TokenRanges.toRangeSet(gapsByHost.getOrDefault(node.getHostId(), List.of())));
            intactByHost.put(node.getHostId(), intact);
            intact.asRanges().forEach(range -> withTwoReplicas.addAll(withOneReplica.subRangeSet(range)));
            withOneReplica.addAll(intact);
        }
        return ownership.getNodesList().stream()
                .filter(node -> !withTwoReplicas.enclosesAll(
                                intactByHost.getOrDefault(node.getHostId(), ImmutableRangeSet.of()))
                        || !withOneReplica.enclosesAll(TokenRanges.toRangeSet(node.getRangesList())))
                .map(NodeRanges::getHostId)
                .collect(Collectors.toSet());
    }
}
